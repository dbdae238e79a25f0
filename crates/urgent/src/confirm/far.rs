//! Replication of a time-sensitive record whose origin has only relays and observers for neighbours.
//!
//! Their disks do not count, so the origin sends the nearest voter or member a [probe](rille_wire::Probe). So it does to a far node
//! that a wait names.
//!
//! Invariant: that node says yes only after a commit with all that it would log for a neighbour's question.

use std::cmp::Reverse;
use std::time::Duration;

use rille_store::Store;
use rille_types::{NodeId, NodeSet, Policy, Time};
use rille_wire::{CallId, Notice, Probe, ShortKey, Subject};

use super::{ANSWER_TIME, Wait};
use crate::Urgent;

/// The time between two probes for one wait doubles from the first to the second of these. Relays take one that comes
/// within 3 s for the same.
const FIRST_GAP: Duration = Duration::from_secs(4);
const LONGEST_GAP: Duration = Duration::from_secs(16);
/// A probe and its answer take this long together for each hop between idle nodes.
const HOP_TIME: Duration = Duration::from_secs(2);

/// The last probe for a wait.
#[derive(Default)]
pub(super) struct FarQuestion {
    subject: Option<Subject>,
    due: Time,
    gap: Duration,
}

impl Urgent {
    pub fn has_waits(&self) -> bool {
        !self.confirmations.waits.is_empty()
    }

    /// At most `most` probes that are due. `keeper` is the node to ask, if no neighbour will do.
    /// `far` has the nodes that only relays reach, and `hops` their distances.
    pub fn far_probes(
        &mut self,
        now: Time,
        most: usize,
        far: NodeSet,
        keeper: Option<NodeId>,
        hops: impl Fn(NodeId) -> u8,
    ) -> Vec<Probe> {
        let is_due = |(_, wait): &(&CallId, &Wait)| {
            wait.named.is_none_or(|node| far.contains(node)) && (wait.far.due..wait.ends).contains(&now)
        };
        // With more waits than probes, the oldest records would all expire before their answers came.
        let mut due: Vec<_> = (self.confirmations.waits.iter().filter(is_due))
            .filter_map(|(call, wait)| Some((wait.far.due, Reverse(*call), wait.named.or(keeper)?)))
            .collect();
        due.sort_unstable();
        due.into_iter()
            .take(most)
            .filter_map(|(_, Reverse(call), node)| self.far_probe(now, call, node, hops(node)))
            .collect()
    }

    fn far_probe(&mut self, now: Time, call: CallId, node: NodeId, hops: u8) -> Option<Probe> {
        let (receipt, boot) = (&self.confirmations.waits[&call].receipt, self.boot);
        let (kind, first) = (receipt.id.kind, self.stand_in(now, receipt)?);
        // Only some versions of a busy key are relayed, so any later one must do.
        let subject = match self.schema[kind].policy {
            Policy::Latest => {
                Subject::Living { boot, key: ShortKey::of(&receipt.key), number: receipt.version }
            }
            _ => Subject::Living { boot, key: ShortKey::of(""), number: first },
        };
        // A node beyond the type's limit gets no record, and gives no answer.
        let hops =
            u32::from(hops.min(self.limits(kind).hops.unwrap_or(self.schema.team.nodes.len() as u8 - 1)));
        let Wait { far, answered_by, .. } = self.confirmations.waits.get_mut(&call)?;

        *answered_by = (now + ANSWER_TIME.max(HOP_TIME * hops)).max(*answered_by);
        let gap = (far.gap * 2).clamp(FIRST_GAP, LONGEST_GAP);
        *far = FarQuestion { subject: Some(subject.clone()), due: now + gap, gap };
        Some(Probe {
            origin: self.me,
            nodes: NodeSet::of(node),
            kind,
            subject,
            answer: None,
            is_to_guest: false,
            following: None,
            never_had: false,
        })
    }

    /// Logs the record that a probe asks about. Returns false if that is not here yet.
    pub fn log_probed(&mut self, now: Time, store: &mut Store, probe: &Probe) -> bool {
        let Subject::Living { boot, ref key, number } = probe.subject else { return false };
        let Ok(index) = self.find_feed(probe.kind, probe.origin, boot) else {
            return self.confirmations.lapsed.log(store, probe);
        };
        let first = match &self.feeds[index] {
            feed if feed.is_latest => {
                let newest = feed.newest_named(key).filter(|(version, _)| *version >= number);
                newest.map(|(_, first)| first).filter(|first| feed.record_at(*first).is_some())
            }
            feed => Some(number).filter(|_| feed.position(number + 1) > 0),
        };
        match first {
            Some(first) => self.log_asked(now, store, index, first),
            None => self.confirmations.lapsed.log(store, probe),
        }
    }

    /// Takes a node's yes. It counts for a wait that names no node if that `is_keeper`.
    pub fn take_far_answer(&mut self, answer: &Probe, is_keeper: bool, mut notify: impl FnMut(Notice)) {
        let is_answered = |_: &CallId, wait: &mut Wait| {
            wait.receipt.id.kind == answer.kind
                && wait.far.subject.as_ref() == Some(&answer.subject)
                && wait.named.map_or(is_keeper, |node| answer.nodes == NodeSet::of(node))
        };
        self.confirmations
            .waits
            .extract_if(.., is_answered)
            .for_each(|(call, _)| notify(Notice::Replicated(call)));
    }
}
