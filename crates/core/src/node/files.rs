//! What the core knows of files, which lie outside the log and share its disk.

use std::collections::BTreeMap;

use rille_store::Stage;
use rille_types::{NodeId, NodeSet, Time, TypeId};

use super::Node;

impl Node {
    /// Has history pruned until the disk has so many bytes free, as for a write that was refused.
    pub fn want_free_space(&mut self, bytes: u64) {
        self.store.want_free_space(bytes);
    }

    /// The disk's free bytes now, and the most that pruning could make of them.
    pub fn free_space(&mut self) -> std::ops::Range<u64> {
        self.store.refresh_room();
        self.store.free_space()
    }

    /// Whether a teammate may have become a voter or member by a change that this disk has lost.
    pub fn may_have_old_roles(&self) -> bool {
        self.store.may_be_promoted(self.store.teammates())
    }

    /// The team's epoch, unless this disk may lack some of its node's past. After a fault it comes back only as a higher one, or once
    /// the node has all that any teammate has.
    pub fn settled_epoch(&self) -> Option<u64> {
        let is_known = matches!(self.store.hold_stage(), None | Some(Stage::Start))
            && !self.store.is_behind()
            && !self.store.is_past_bounded();
        is_known.then(|| self.store.versions.standing().epoch)
    }

    /// Whether this node knows of more records of a bulk stream than it is past.
    pub fn awaits_records(&self, origin: NodeId, kind: TypeId) -> bool {
        let mut runs = self.store.runs_of(kind).filter(|(_, run)| run.name.origin == origin);
        runs.any(|(no, run)| run.prefix() < self.store.known_end(no))
    }

    /// Whether it holds records of that stream which a recipient is not known to have.
    pub fn carries_records(&self, origin: NodeId, kind: TypeId) -> bool {
        let mut runs = self.store.runs_of(kind).filter(|(_, run)| run.name.origin == origin);
        runs.any(|(no, run)| {
            let recipients = self.store.keepers(no).iter().filter(|node| *node != origin);
            let mut unacked = recipients.map(|node| run.ack(node).to..run.end);
            unacked.any(|range| !range.is_empty() && self.store.held(no).overlaps(&range))
        })
    }

    /// The teammates to which no way is known.
    pub fn out_of_reach(&self, now: Time) -> NodeSet {
        self.links.out_of_reach(now, self.store.teammates())
    }

    /// Says which nodes ask for offered files, by lane and origin. From now on those lanes are owed to no others.
    pub fn set_askers(&mut self, now: Time, askers: BTreeMap<(TypeId, NodeId), NodeSet>) {
        let changed = self.store.set_askers(now, askers);
        let (bulk, cx) = self.bulk(now);
        bulk.addressees_changed(&cx, &changed);
        self.wake_subscriptions(&changed);
    }

    /// Says how many bytes of each type have yet to be written for each recipient, so that status counts them as owed.
    pub fn set_unwritten(&mut self, unwritten: Vec<(TypeId, NodeId, u64)>) {
        self.bulk.unwritten = unwritten;
    }
}
