//! P4: within the [`Conditions`](crate::history::Conditions) and with right clocks, the last write wins, or reads report it.
//!
//! That is judged by the true times of the calls: at each read against all that its node has shown, and in the end against all that survives.

use std::time::Duration;

use rille_types::{NodeId, Time, TypeId, prefix_in};
use rustc_hash::FxHashMap;

use super::may_be_lost;
use super::p4_prefixes::is_over;
use crate::facts::Facts;
use crate::history::{Entry, Slot};
use crate::violation::Violations;
use crate::{Phase, Promise};

/// A key that is written very often may be ahead of the clock by 32 ms.
const LEAD: Duration = Duration::from_millis(50);

/// What a read has given of one key: the winner, and what it has reported beside that.
pub struct Answer {
    key: (TypeId, String),
    winner: Entry,
    conflict: Option<Entry>,
}

impl Answer {
    /// `values` come with their versions.
    pub fn new(
        facts: &Facts,
        (kind, key): (TypeId, &str),
        values: &[(Entry, u64)],
        conflict: Option<Entry>,
    ) -> Option<Self> {
        let rank =
            |(entry, version): &&(Entry, u64)| (*version, !facts.history.is_deletion(entry), entry.origin);
        Some(Self { key: (kind, key.to_owned()), winner: values.iter().max_by_key(rank)?.0, conflict })
    }

    fn lacks(&self, later: &Entry) -> bool {
        let is_earlier = |entry: &Entry| {
            entry.write.saved() != Time::NEVER && entry.write.saved() + LEAD < later.write.called
        };
        later.write.phase != Phase::History && [self.winner].iter().chain(&self.conflict).all(is_earlier)
    }

    fn object(&self, facts: &Facts, violations: &mut Violations, at: Time, node: NodeId, later: &Entry) {
        violations.add(Promise::P4, at, node, || {
            let (winner, later) = (facts.describe(&self.winner), facts.describe(later));
            format!("read {winner}, and did not report the later {later}")
        });
    }
}

#[derive(Default)]
pub struct LastWrites {
    /// For each node and slot, the last write that it has shown since it could have forgotten any, and when it first did.
    shown: FxHashMap<(NodeId, usize), (Entry, Time)>,
    /// What each node has answered when it was last asked for all of its values, by the winner's slot.
    held: FxHashMap<NodeId, Vec<Answer>>,
}

fn is_promised(facts: &Facts) -> bool {
    facts.setup.clocks_are_right && facts.history.conditions.are_met()
}

fn key_of<'a>(facts: &'a Facts, entry: &Entry) -> (TypeId, &'a str) {
    let Slot { kind, key, .. } = &facts.history.slots[entry.write.slot as usize];
    (*kind, key)
}

/// The slots of the prefixes that have been deleted over a key.
fn prefix_slots<'a>(facts: &'a Facts, (kind, key): (TypeId, &'a str)) -> impl Iterator<Item = usize> {
    let is_over = move |slot: &usize| {
        facts.history.slots[*slot].kind == kind && is_over(&facts.history.slots[*slot].key, key)
    };
    facts.history.prefix_slots.iter().copied().filter(is_over)
}

/// Whether a prefix of a write's key may have been deleted after it. That can remove the write, and itself be hidden.
fn may_be_swept(facts: &Facts, entry: &Entry) -> bool {
    let mut deletions =
        prefix_slots(facts, key_of(facts, entry)).flat_map(|slot| facts.history.writes_of(slot));
    deletions.any(|it| it.write.saved() == Time::NEVER || it.write.saved() + LEAD >= entry.write.called)
}

impl LastWrites {
    pub fn shown(&mut self, facts: &Facts, at: Time, node: NodeId, entry: &Entry) {
        if is_promised(facts) {
            let last = self.shown.entry((node, entry.write.slot as usize)).or_insert((*entry, at));
            if last.0.write.called < entry.write.called {
                *last = (*entry, at);
            }
        }
    }

    /// A node has lost its memory, and with it its teammates' time-sensitive values.
    pub fn power_off(&mut self, facts: &Facts, node: NodeId) {
        self.shown.retain(|(of, _), (entry, _)| *of != node || facts.expiry(entry.kind).is_none());
    }

    pub fn disk_fault(&mut self, node: NodeId) {
        self.shown.retain(|(of, _), _| *of != node);
    }

    /// Judges a read that was `called` then.
    pub fn read(
        &self,
        facts: &Facts,
        violations: &mut Violations,
        (called, at): (Time, Time),
        node: NodeId,
        answer: &Answer,
    ) {
        let (kind, key) = (answer.key.0, answer.key.1.as_str());
        let is_deleted = facts.history.is_deletion(&answer.winner);
        // A node's estimate of an age is cautious.
        let lives = |entry: &Entry| facts.expiry(kind).is_none_or(|life| at < entry.write.called + life / 2);
        let slots =
            facts.history.slots_of(kind, key).chain(prefix_slots(facts, (kind, key)).filter(|_| !is_deleted));
        let mut shown = slots.filter_map(|slot| self.shown.get(&(node, slot)));
        let lacked = shown.find(|(later, since)| {
            *since <= called
                && lives(later)
                && answer.lacks(later)
                && !(is_deleted && may_be_swept(facts, later))
        });
        if let Some((later, _)) = lacked.filter(|_| is_promised(facts)) {
            answer.object(facts, violations, at, node, later);
        }
    }

    /// Takes every origin's `values` on a node, with their versions, and its `conflicts`.
    pub fn holds(&mut self, facts: &Facts, node: NodeId, values: &[(Entry, u64)], conflicts: &[Entry]) {
        let mut keys = std::collections::BTreeMap::<_, (Vec<_>, _)>::new();
        for value in values.iter().filter(|_| is_promised(facts)) {
            keys.entry(key_of(facts, &value.0)).or_default().0.push(*value);
        }
        for conflict in conflicts {
            keys.entry(key_of(facts, conflict)).or_default().1 = Some(*conflict);
        }
        for (name, (deletions, _)) in
            keys.extract_if(.., |(_, key), _| prefix_in(key).is_some()).collect::<Vec<_>>()
        {
            let slots = facts
                .history
                .slots
                .iter()
                .filter(|slot| slot.kind == name.0 && prefix_in(&slot.key).is_none());
            for slot in slots.filter(|slot| is_over(name.1, &slot.key)) {
                keys.entry((slot.kind, &slot.key)).or_default().0.extend(&deletions);
            }
        }
        let answers = keys
            .into_iter()
            .filter_map(|(key, (values, conflict))| Answer::new(facts, key, &values, conflict));
        self.held.insert(node, answers.collect());
    }

    /// Each node and answer that lacks a surviving write, with that.
    fn silent_losses<'a>(&'a self, facts: &'a Facts) -> impl Iterator<Item = (NodeId, &'a Answer, Entry)> {
        let mut lasts = FxHashMap::<(TypeId, &str), Entry>::default();
        let is_judged = |kind| is_promised(facts) && facts.def(kind).policy == rille_types::Policy::Latest;
        let streams =
            facts.history.streams.iter().filter(|it| is_judged(it.kind) && facts.expiry(it.kind).is_none());
        for entry in streams.flat_map(|stream| stream.entries()).filter(|entry| !may_be_lost(facts, entry)) {
            let last = lasts.entry(key_of(facts, &entry)).or_insert(entry);
            if last.write.called < entry.write.called {
                *last = entry;
            }
        }
        let nodes = facts.setup.team.everyone().iter();
        let answers =
            nodes.flat_map(|node| self.held.get(&node).into_iter().flatten().map(move |it| (node, it)));
        answers.filter_map(move |(node, answer)| {
            let last = *lasts.get(&(answer.key.0, answer.key.1.as_str()))?;
            (facts.audience(last.origin, last.kind).contains(node)
                && answer.lacks(&last)
                && !may_be_swept(facts, &last))
            .then_some((node, answer, last))
        })
    }

    pub fn is_settled(&self, facts: &Facts) -> bool {
        self.silent_losses(facts).next().is_none()
    }

    /// The time to settle is over.
    pub fn demand_all(&self, facts: &Facts, violations: &mut Violations, end: Time) {
        for (node, answer, last) in self.silent_losses(facts) {
            answer.object(facts, violations, end, node, &last);
        }
    }
}
