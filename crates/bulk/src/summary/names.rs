//! Short names for runs on the wire.
//!
//! A run's name and ancestry take up to 25 bytes, too many for every segment. Each boot numbers the runs that it
//! speaks of, anew when one gains a boot, and spells a number out until every listener has had two chances to hear it.
//! One that missed both asks.

use rille_link::Session;
use rille_log::RunNo;
use rille_store::Store;
use rille_types::{NodeId, NodeSet};
use rille_wire::{Ancestry, Draft, GivenUp, Item, Label, Meaning, RunName};

/// Bounds the memory that a peer's aliases take. A boot that speaks of more runs than this is not understood.
const MAX_ALIASES: u32 = 1 << 20;

pub struct Names {
    /// For each run that this boot has spoken of, its alias and the start of the span that this names.
    aliases: Vec<Option<(u32, u64)>>,
    /// For each alias, the listeners that have been told it once, and twice.
    told: Vec<[NodeSet; 2]>,
    /// For each peer, what its aliases mean.
    theirs: Vec<Vec<Alias>>,
    unknown: Vec<(NodeId, u32)>,
}

#[derive(Clone, Copy)]
enum Alias {
    Unknown,
    /// A run of a type that this node does not have.
    Foreign,
    /// With this node's number for the type.
    Known(Meaning),
}

impl Names {
    pub fn new(team_size: usize) -> Self {
        Self {
            aliases: Vec::new(),
            told: Vec::new(),
            theirs: vec![Vec::new(); team_size],
            unknown: Vec::new(),
        }
    }

    /// How to name a run to `listeners`. Call [`told`](Self::told) if the label is sent.
    pub fn label(&mut self, store: &Store, no: RunNo, listeners: NodeSet) -> Label {
        let span = store[no].last_span();
        self.aliases.resize(store.run_count(), None);
        let alias = match self.aliases[no as usize] {
            Some((alias, start)) if start == span.start => alias,
            _ => {
                self.told.push([NodeSet::EMPTY; 2]);
                self.told.len() as u32 - 1
            }
        };
        self.aliases[no as usize] = Some((alias, span.start));
        let is_spelled = !self.told[alias as usize][1].covers(listeners)
            || matches!(store[no].ancestry, Ancestry::Unknown | Ancestry::Lost) && span.start == 0;
        let meaning = is_spelled.then(|| Meaning {
            name: span.name,
            ancestry: store.ancestries(span.name).next().expect("a known boot"),
            shift: span.start as i64 - span.offset as i64,
        });
        Label { alias, meaning }
    }

    /// Whether this boot has spoken of a run.
    pub fn has_alias(&self, no: RunNo) -> bool {
        self.aliases.get(no as usize).is_some_and(Option::is_some)
    }

    pub fn told(&mut self, label: &Label, listeners: NodeSet) {
        if label.meaning.is_some_and(|meaning| meaning.ancestry != Ancestry::Unknown) {
            let [once, twice] = &mut self.told[label.alias as usize];
            *twice |= *once & listeners;
            *once |= listeners;
        }
    }

    /// Adds an item about a run to `draft`, if it fits. What is lost of the run goes ahead of it.
    pub fn push<'a>(
        &mut self,
        store: &Store,
        no: RunNo,
        listeners: NodeSet,
        draft: &mut Draft,
        item: impl FnOnce(Label) -> Item<'a>,
    ) -> bool {
        let (label, given_up) = (self.label(store, no, listeners), store.given_up(no));
        let fits = match given_up == GivenUp::default() {
            true => draft.push(&item(label)),
            false => {
                draft.push(&Item::GivenUp { run: label, given_up })
                    && draft.push(&item(Label { meaning: None, ..label }))
            }
        };
        if fits {
            self.told(&label, listeners);
        }
        fits
    }

    /// Spells `alias` out again for `node`.
    pub fn retell(&mut self, node: NodeId, alias: u32) {
        if let Some(told) = self.told.get_mut(alias as usize) {
            told.iter_mut().for_each(|nodes| nodes.remove(node));
        }
    }

    /// The same, by run.
    pub fn retell_run(&mut self, node: NodeId, no: RunNo) {
        if let Some(&Some((alias, _))) = self.aliases.get(no as usize) {
            self.retell(node, alias);
        }
    }

    /// Starts afresh with a new boot of `node`.
    pub fn forget(&mut self, node: NodeId) {
        self.theirs[node.index()].clear();
        self.told.iter_mut().flatten().for_each(|nodes| nodes.remove(node));
        self.unknown.retain(|(owner, _)| *owner != node);
    }

    /// What `from` means by `label`.
    pub fn meaning(
        &mut self,
        store: &Store,
        from: NodeId,
        session: &Session,
        label: &Label,
    ) -> Option<Meaning> {
        if label.alias >= MAX_ALIASES || !session.kinds.is_known() {
            return None;
        }
        let (theirs, index) = (&mut self.theirs[from.index()], label.alias as usize);
        if let Some(meaning) = label.meaning {
            theirs.resize(theirs.len().max(index + 1), Alias::Unknown);
            theirs[index] = our_name(store, session, meaning.name)
                .map_or(Alias::Foreign, |name| Alias::Known(Meaning { name, ..meaning }));
        }
        match theirs.get(index) {
            Some(Alias::Known(meaning)) => return Some(*meaning),
            Some(Alias::Foreign) => {}
            _ if self.unknown.len() < 64 && !self.unknown.contains(&(from, label.alias)) => {
                self.unknown.push((from, label.alias));
            }
            _ => {}
        }
        None
    }

    /// Asks the nodes of `audience` about their aliases that were not understood.
    pub fn fill(&mut self, audience: NodeSet, draft: &mut Draft) {
        self.unknown
            .retain(|&(node, alias)| !audience.contains(node) || !draft.push(&Item::Unknown { node, alias }));
    }
}

/// A name that a peer has given, with this node's number for its type, if the two share that stream.
pub fn our_name(store: &Store, session: &Session, name: RunName) -> Option<RunName> {
    let kind = session.kinds.ours(&store.schema, name.kind).filter(|kind| store.schema.is_bulk(*kind))?;
    (name.origin.index() < store.schema.team.nodes.len()).then_some(RunName { kind, ..name })
}
