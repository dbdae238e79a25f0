//! Asks teammates whether they hold a record, where their acknowledgements do not show that (P2).
//!
//! A node may have skipped the records before the start of its acknowledgement, and only it knows which.
//! A probe for a node out of range spreads as acknowledgements do: each node keeps it, across sleeps
//! too, and passes it on to those that it meets. The answer takes its place and comes back in the same way. The origin
//! asks again until it has one, so any of them may be dropped.
//!
//! One about a time-sensitive record is kept only for seconds, in memory, by the nodes on its way.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rille_store::{Section, Stage, Store};
use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};
use rille_wire::{Draft, Item, Probe, RecordId, Subject};

use super::gossip::LIFETIME;
use crate::summary::relayed_acks::{faint, is_nearer};
use crate::{Bulk, Context};

/// The most probes that a node keeps. The oldest give way, and those about time-sensitive records first.
const MOST_PROBES: usize = 128;
/// How long a node tries to send one for a neighbour.
const DIRECT_LIFETIME: Duration = Duration::from_secs(5);
/// How long one about a time-sensitive record lives with its answer. That allows a second for each of 15 hops, both ways.
const LIVING_LIFETIME: Duration = Duration::from_secs(30);
/// Probes whose lifetimes differ by no more than this were sent at one time.
const SAME_AGE: Duration = Duration::from_secs(3);
/// The unit of a lifetime in a frame, in which [`LIFETIME`] takes three bytes. Each hop rounds down by up to this.
const TICK_MS: u64 = 16;

#[derive(Default)]
pub struct Probes {
    kept: VecDeque<Kept>,
    is_loaded: bool,
    /// Whether those that are carried have changed since they were saved.
    is_unsaved: bool,
    /// What teammates have answered this node.
    answers: Vec<Probe>,
    /// The questions to this node about time-sensitive records that it has yet to log. They may overtake those.
    unlogged: Vec<Kept>,
    /// The others, which wait for a commit.
    logged: LoggedProbes,
    /// The neighbours whose last frame had no room for one about a time-sensitive record.
    pub(crate) left_out: NodeSet,
}

#[derive(Default)]
pub struct LoggedProbes(Vec<Kept>);

struct Kept {
    probe: Probe,
    /// Whether other nodes are to pass it on.
    is_carried: bool,
    until: Time,
    /// The nodes that have been sent it once, and those that have been sent it twice or need it no more.
    told: [NodeSet; 2],
    /// When it was last sent.
    told_at: Time,
}

impl Kept {
    fn new(now: Time, probe: Probe, life: Duration) -> Self {
        let is_carried = !life.is_zero();
        Self {
            probe,
            is_carried,
            until: now + if is_carried { life } else { DIRECT_LIFETIME },
            told: [NodeSet::EMPTY; 2],
            told_at: Time::ZERO,
        }
    }

    fn is_saved(&self) -> bool {
        self.is_carried && !self.probe.is_living()
    }

    /// The neighbours that it has yet to be sent to. Where the targets are in range, no other needs it.
    fn untold(&self, cx: &Context) -> NodeSet {
        let sharing = cx.links.answering(self.probe.kind);
        let is_direct =
            !self.is_carried || ((sharing | self.told[1]) - faint(cx)).covers(self.probe.targets());
        (if is_direct { sharing & self.probe.targets() } else { sharing })
            - self.told[usize::from(self.is_carried)]
    }

    /// Whether it is news to a node that has `old`, which is about the same record and nodes. It has come `from` a neighbour.
    fn replaces(&self, old: &Self, from: Option<NodeId>) -> bool {
        let is_final = |kept: &Self| kept.probe.answer == Some(true);
        match (old.probe.answer, self.probe.answer) {
            _ if !(self.is_carried && old.is_carried) => true,
            _ if is_final(self) != is_final(old) => is_final(self),
            // The origin asks again sooner than a carrier can bring its answer.
            (None, Some(_)) => true,
            (Some(_), None) if from.is_some_and(|from| !old.told[1].contains(from)) => false,
            _ => old.until + SAME_AGE < self.until,
        }
    }
}

impl Probes {
    fn load(&mut self, store: &Store, now: Time) {
        let (saved, to_guests): (Vec<(u16, Probe, u64)>, Vec<bool>) =
            store.load_extended(Section::Probes, &[]).unwrap_or_default();
        self.kept.extend(saved.into_iter().enumerate().filter_map(
            |(index, (type_number, probe, seconds))| {
                let is_to_guest = to_guests.get(index) == Some(&true);
                Some(Kept::new(
                    now,
                    Probe { kind: store.kind_of(type_number)?, is_to_guest, ..probe },
                    Duration::from_secs(seconds),
                ))
            },
        ));
    }

    /// Notes that a neighbour has gone, and may have missed what was sent after `heard_at`.
    pub(crate) fn left(&mut self, node: NodeId, heard_at: Time) {
        for kept in self.kept.iter_mut().filter(|kept| kept.told_at >= heard_at) {
            kept.told.iter_mut().for_each(|told| told.remove(node));
        }
    }

    pub fn take_answers(&mut self) -> Vec<Probe> {
        std::mem::take(&mut self.answers)
    }

    /// Offers `log` each open question about a time-sensitive record. Returns whether it has taken any.
    pub fn log_living(&mut self, mut log: impl FnMut(&Probe) -> bool) -> bool {
        let before = self.logged.0.len();
        self.logged.0.extend(self.unlogged.extract_if(.., |kept| log(&kept.probe)));
        self.logged.0.len() > before
    }

    /// The questions that the commit which begins now will answer.
    pub fn take_logged(&mut self) -> LoggedProbes {
        std::mem::take(&mut self.logged)
    }

    /// Drops those that have had their day, and saves those that are carried.
    pub(crate) fn tend(&mut self, cx: &mut Context) {
        if !std::mem::replace(&mut self.is_loaded, true) {
            self.load(cx.store, cx.now);
        }
        for expired in self.kept.iter().filter(|kept| kept.until <= cx.now) {
            self.is_unsaved |= expired.is_saved();
        }
        self.kept.retain(|kept| cx.now < kept.until);
        self.unlogged.retain(|kept| cx.now < kept.until);
        if std::mem::take(&mut self.is_unsaved) {
            let entry = |kept: &Kept| {
                (
                    cx.store.type_numbers[kept.probe.kind.index()],
                    kept.probe.clone(),
                    (kept.until - cx.now).as_secs(),
                )
            };
            let carried = self.kept.iter().filter(|kept| kept.is_saved());
            let carried: (Vec<_>, Vec<_>) = carried.map(|kept| (entry(kept), kept.probe.is_to_guest)).unzip();
            cx.store.save(Section::Probes, &[], &carried);
        }
    }

    pub(crate) fn fill(&mut self, cx: &Context, listeners: NodeSet, draft: &mut Draft) {
        self.left_out -= listeners;
        for kept in self.kept.iter_mut().filter(|kept| !(kept.untold(cx) & listeners).is_empty()) {
            let life_ticks =
                if kept.is_carried { (kept.until - cx.now).as_millis() as u64 / TICK_MS } else { 0 };
            if draft.push(&Item::Probe { probe: kept.probe.clone(), life_ticks }) {
                kept.told = [kept.told[0] | listeners, kept.told[1] | (kept.told[0] & listeners)];
                kept.told_at = cx.now;
            } else if kept.probe.is_living() {
                self.left_out |= kept.untold(cx) & listeners;
            }
        }
    }
}

impl Bulk {
    /// Plans to send a question of this node's own.
    pub fn send_probe(&mut self, cx: &Context, probe: Probe) {
        let life = match () {
            () if (cx.links.neighbours - faint(cx)).covers(probe.nodes) => Duration::ZERO,
            () if probe.is_living() => LIVING_LIFETIME,
            () => LIFETIME,
        };
        self.keep_probe(cx, Kept::new(cx.now, probe, life), None);
    }

    /// Says yes to the questions whose commit has ended.
    pub fn answer_logged(&mut self, cx: &Context, LoggedProbes(questions): LoggedProbes) {
        for Kept { probe, until, .. } in questions {
            self.send_answer(cx, Probe { answer: Some(true), ..probe }, until - cx.now);
        }
    }

    fn send_answer(&mut self, cx: &Context, answer: Probe, life: Duration) {
        let answer = Probe { nodes: NodeSet::of(cx.store.me), ..answer };
        // Whoever asks again has not had the last answer.
        self.probes.kept.retain(|kept| !kept.probe.is_like(&answer));
        self.keep_probe(cx, Kept::new(cx.now, answer, life), None);
    }

    fn keep_probe(&mut self, cx: &Context, mut new: Kept, from: Option<NodeId>) {
        let Probes { kept, is_unsaved, .. } = &mut self.probes;
        if let Some(place) = kept.iter().position(|old| old.probe.is_like(&new.probe)) {
            if !new.replaces(&kept[place], from) {
                // The sender of a question has yet to hear this answer. So may its origin, whatever that was sent.
                let (old, origin) = (&mut kept[place], NodeSet::of(new.probe.origin));
                for told in &mut old.told {
                    let sender = from.into_iter().collect();
                    *told = if old.probe.answer == new.probe.answer {
                        *told | sender
                    } else {
                        *told - sender - origin
                    };
                }
                return;
            }
            kept.remove(place);
        }
        new.told = [from.into_iter().collect(); 2];
        self.teller.hasten(cx.now, new.untold(cx));
        *is_unsaved |= new.is_saved();
        if kept.len() >= MOST_PROBES {
            kept.remove(kept.iter().position(|old| old.probe.is_living()).unwrap_or(0));
        }
        kept.push_back(new);
    }

    /// `life_ticks`: for how long it is to be carried.
    pub(crate) fn take_probe(&mut self, cx: &mut Context, from: NodeId, probe: &Probe, life_ticks: u64) {
        let (me, schema) = (cx.store.me, &cx.store.schema);
        let fits =
            |kind: &TypeId| if probe.is_living() { schema.is_urgent(*kind) } else { schema.is_bulk(*kind) };
        let kind = cx.links.session(from).kinds.ours(schema, probe.kind).filter(fits);
        let is_of_team = schema.team.everyone().covers(probe.nodes | NodeSet::of(probe.origin));
        let Some(kind) = kind.filter(|_| is_of_team) else { return };
        let (probe, life) = (
            Probe { kind, ..probe.clone() },
            LIFETIME.min(Duration::from_millis(life_ticks.saturating_mul(TICK_MS))),
        );
        match probe.answer {
            Some(_) if probe.origin == me => {
                // Its question need not spread any further.
                self.probes.kept.retain(|kept| !kept.probe.is_like(&probe));
                self.probes.is_unsaved |= life_ticks > 0 && !probe.is_living();
                self.probes.answers.push(probe);
            }
            None if probe.nodes.contains(me) && probe.is_living() => {
                let unlogged = &mut self.probes.unlogged;
                unlogged.retain(|kept| !kept.probe.is_like(&probe));
                unlogged.push(Kept::new(cx.now, probe, life));
                unlogged.drain(..unlogged.len().saturating_sub(MOST_PROBES));
            }
            None if probe.nodes.contains(me) && (probe.is_to_guest || !cx.store.is_guest()) => {
                if let answer @ Some(_) = holds(cx, &probe) {
                    let following = following(cx.store, &probe).filter(|_| answer == Some(true));
                    let never_had = answer == Some(false)
                        && matches!(probe.subject, Subject::Record { .. })
                        && cx.store.incarnation() == 0
                        && !matches!(cx.store.hold_stage(), Some(Stage::NewLog | Stage::Behind));
                    self.send_answer(cx, Probe { answer, following, never_had, ..probe }, life);
                }
            }
            _ if probe.is_living() && !may_be_on_way(cx, &probe, from) => {}
            _ if life_ticks > 0 && probe.origin != me => {
                self.keep_probe(cx, Kept::new(cx.now, probe, life), Some(from))
            }
            _ => {}
        }
    }
}

/// Whether this node may bring a probe nearer. Distances are wrong for long after a move, so it may if it reaches anybody else.
fn may_be_on_way(cx: &Context, probe: &Probe, from: NodeId) -> bool {
    probe.targets().iter().any(|node| is_nearer(cx, node, from))
        || cx.links.neighbours.iter().any(|node| node != from && !cx.links.are_linked(from, node))
}

/// `None` if this node cannot tell yet.
fn holds(cx: &mut Context, &Probe { origin, kind, ref subject, .. }: &Probe) -> Option<bool> {
    match *subject {
        Subject::Record { boot, seq } => {
            let (no, end) = cx.store.locate(RecordId { kind, origin, boot, seq })?;
            // An `all` record counts only with everything before it.
            cx.store[no].rooted.then(|| cx.store.has_record(no, end))?
        }
        Subject::Value { ref key, is_tombstone, version } => {
            Some(cx.store.has_version(kind, key, (origin, is_tombstone), version))
        }
        Subject::Living { .. } => None,
    }
}

/// The records after the origin's value of a key that this node holds and has entered, without a break.
fn following(
    store: &Store,
    &Probe { origin, kind, ref subject, .. }: &Probe,
) -> Option<(BootId, Range<u64>)> {
    let Subject::Value { key, is_tombstone: false, .. } = subject else { return None };
    let value = store.current(kind, store.key_named(key)?, origin)?;
    let (run, held) = (&store[value.run], store.held(value.run).get(&value.start)?);
    let span = run.span_at(value.start);
    let end = held.end.min(run.applied).min(span.end);
    (end > value.end).then(|| (span.name.boot, span.offset_at(value.end)..span.offset_at(end)))
}
