//! Spreads each node's list of wants through the team.
//!
//! A node that gets a new edition says so, and sends it to the neighbours that do not hear its sender. It asks every
//! neighbour that has not said so, at doubling gaps, and one that lacks pieces asks one holder for them.
//!
//! Lists are kept in memory alone, so they need no room on a full disk. A node that has restarted learns its own last list like any
//! other, and then replaces it.
//!
//! Invariant: two neighbours tell each other until they have the same edition, and then fall silent.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::{Draft, Edition, Item, ListPart, MOST_PIECES, PIECE_BYTES, WantList, Wanted};

use crate::Context;

/// For how long a list counts without a way to its asker: about a rover's drive there and back.
const LIFETIME: Duration = Duration::from_secs(30 * 60);
/// The gap between questions starts at two beacons, and doubles this often.
const MOST_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct Lists(BTreeMap<NodeId, List>);

#[derive(Default)]
struct List {
    edition: Edition,
    /// Empty until their number is known.
    pieces: Vec<Option<Vec<u8>>>,
    /// Of the last edition that was whole.
    wanted: Vec<Wanted>,
    until: Time,
    /// The nodes that are known to have it whole.
    holders: NodeSet,
    /// For each piece, the nodes that are to be sent it.
    unsent: BTreeMap<u8, NodeSet>,
    /// The nodes that are to be told what this node lacks, and those that are to be asked for something.
    untold: NodeSet,
    asked: NodeSet,
    /// When the last round of questions was, and how many there have been.
    round: (Time, u32),
}

pub fn encode_wants(wanted: &[Wanted]) -> Vec<u8> {
    postcard::to_stdvec(wanted).expect("plain data always encodes")
}

impl List {
    /// The pieces that this node lacks.
    fn lacking(&self) -> u64 {
        let lacks =
            |index: &u8| self.pieces.get(usize::from(*index)).map_or(self.pieces.is_empty(), Option::is_none);
        (0..MOST_PIECES).filter(lacks).map(|index| 1 << index).sum()
    }

    fn send(&mut self, pieces: u64, to: NodeSet) {
        for index in (0..self.pieces.len() as u8).filter(|index| pieces >> index & 1 == 1) {
            *self.unsent.entry(index).or_default() |= to;
        }
    }

    fn ask(&mut self, nodes: NodeSet) {
        (self.untold, self.asked) = (self.untold | nodes, nodes);
    }

    fn begin(&mut self, now: Time, edition: Edition, life: Duration) {
        let wanted = std::mem::take(&mut self.wanted);
        *self = Self { edition, wanted, until: now + life.min(LIFETIME), round: (now, 0), ..Self::default() };
    }
}

impl Lists {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each node that wants something, with its wants.
    pub fn open(&self) -> impl Iterator<Item = (NodeId, &[Wanted])> {
        self.0.iter().map(|(node, list)| (*node, &list.wanted[..])).filter(|(_, wanted)| !wanted.is_empty())
    }

    /// The nodes that are known to have the newest list of `asker`.
    pub(super) fn holders(&self, asker: NodeId) -> NodeSet {
        self.0.get(&asker).map_or(NodeSet::EMPTY, |list| list.holders)
    }

    /// The checksum of a node's newest list, if it has had one.
    pub fn checksum(&self, asker: NodeId) -> Option<u32> {
        self.0.get(&asker).map(|list| list.edition.checksum)
    }

    /// The number of that, or zero.
    pub fn number(&self, asker: NodeId) -> u64 {
        self.0.get(&asker).map_or(0, |list| list.edition.number)
    }

    /// Replaces this node's own list.
    pub(super) fn publish(&mut self, cx: &Context, number: u64, wanted: Vec<Wanted>) {
        let (bytes, list) = (encode_wants(&wanted), self.0.entry(cx.store.me).or_default());
        let edition = Edition { number, checksum: crc32fast::hash(&bytes) };
        list.begin(cx.now, edition, LIFETIME);
        (list.pieces, list.wanted) = (bytes.chunks(PIECE_BYTES).map(|it| Some(it.into())).collect(), wanted);
        list.send(u64::MAX, cx.links.neighbours);
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        for list in self.0.values_mut() {
            list.holders.remove(node);
            list.round.1 = 0;
        }
    }

    pub(crate) fn take(&mut self, cx: &Context, from: NodeId, item: &WantList) {
        if item.asker.index() >= cx.store.schema.team.nodes.len() {
            return;
        }
        let (list, sender) = (self.0.entry(item.asker).or_default(), NodeSet::of(from));
        if item.edition < list.edition {
            return list.holders.remove(from);
        } else if item.edition > list.edition {
            list.begin(cx.now, item.edition, Duration::from_secs(item.seconds));
        }
        let was_whole = list.lacking() == 0;
        match item.part {
            ListPart::Piece { .. } if was_whole => list.holders.insert(from),
            ListPart::Piece { index, count, bytes } => {
                list.holders.insert(from);
                list.pieces.resize(count.into(), None);
                list.pieces[usize::from(index)] = Some(bytes.into());
                list.round = (cx.now, 0);
                if list.lacking() == 0 {
                    let bytes: Vec<u8> = list.pieces.iter().flatten().flatten().copied().collect();
                    list.wanted = postcard::from_bytes(&bytes).unwrap_or_default();
                    (list.untold, list.asked) = (cx.links.neighbours, NodeSet::EMPTY);
                    list.send(u64::MAX, cx.links.neighbours - cx.links.session(from).hears);
                }
            }
            ListPart::Lacking { pieces: 0, asked } => {
                list.holders.insert(from);
                if !was_whole && (asked.contains(cx.store.me) || list.holders == sender) {
                    list.ask(sender);
                } else if asked.contains(cx.store.me) {
                    list.untold.insert(from);
                }
            }
            ListPart::Lacking { pieces, asked } => {
                list.holders.remove(from);
                if was_whole && asked.contains(cx.store.me) {
                    list.send(pieces, sender);
                }
            }
        }
    }

    /// Drops old lists, and asks about the others where that is due. Returns whether any has yet to reach a neighbour.
    pub(super) fn tend(&mut self, cx: &Context, beacon: Duration) -> bool {
        let mut is_busy = false;
        self.0.retain(|&asker, list| {
            if !list.wanted.is_empty()
                && (asker == cx.store.me || cx.links.nearer_to(cx.now, asker).is_some())
            {
                list.until = cx.now + LIFETIME;
            }
            let lacking = cx.links.neighbours - list.holders;
            list.unsent.retain(|_, nodes| !(*nodes & lacking).is_empty());
            let delivery = |node: &NodeId| cx.links.delivery(*node, cx.store.me);
            let holders = (cx.links.neighbours & list.holders).iter();
            let asked = match list.lacking() {
                0 => lacking,
                _ => holders.max_by(|a, b| delivery(a).total_cmp(&delivery(b))).into_iter().collect(),
            };
            let (at, rounds) = list.round;
            if asked.is_empty() {
                list.round.1 = 0;
            } else if !list.unsent.is_empty() {
                list.round.0 = cx.now;
            } else if at + beacon * (2 << rounds) <= cx.now {
                list.round = (cx.now, MOST_DOUBLINGS.min(rounds + 1));
                list.ask(asked);
            }
            is_busy |= !asked.is_empty() && cx.now < list.until;
            cx.now < list.until
        });
        is_busy
    }

    /// The nodes for which an item is due.
    pub(super) fn untold(&self) -> NodeSet {
        self.0.values().fold(self.unsent(), |all, list| all | list.untold)
    }

    /// Those that are to be sent a piece.
    pub(super) fn unsent(&self) -> NodeSet {
        let lacking =
            self.0.values().flat_map(|list| list.unsent.values().map(|nodes| *nodes - list.holders));
        lacking.fold(NodeSet::EMPTY, |all, nodes| all | nodes)
    }

    pub(super) fn fill(&mut self, now: Time, listeners: NodeSet, draft: &mut Draft) {
        for (&asker, list) in &mut self.0 {
            let (edition, seconds) = (list.edition, (list.until - now).as_secs());
            let mut push = |part| draft.push(&Item::WantList(WantList { asker, edition, seconds, part }));
            let lacking = ListPart::Lacking { pieces: list.lacking(), asked: list.asked & listeners };
            if !(list.untold & listeners).is_empty() && push(lacking) {
                (list.untold, list.asked) = (list.untold - listeners, list.asked - listeners);
            }
            for (&index, nodes) in &mut list.unsent {
                let bytes = list.pieces[usize::from(index)].as_deref().expect("only a whole list is sent");
                let piece = ListPart::Piece { index, count: list.pieces.len() as u8, bytes };
                if !((*nodes & listeners) - list.holders).is_empty() && push(piece) {
                    *nodes -= listeners;
                }
            }
        }
    }
}
