//! Who keeps an `all` type's records for the observers in its `to`.
//!
//! Its writers and its other recipients do, unless they are told not to. A *custodian* relieves the others, by saying in its
//! acknowledgement what it has in [`Custody`].
//!
//! Invariant: settings say only who may be keeping a record, since they differ between nodes and change. That a teammate holds
//! it, or does not, takes that teammate's word.
//!
//! Invariant: a word relieves no node that has later settings. So no two nodes prune by each other's words, however old those are.

use rille_log::RunNo;
use rille_types::{Keep, NodeId, NodeSet, TypeId};
use rille_wire::{Ack, Custody};

use crate::runs::carry::kept_key;
use crate::{Store, table};

impl Store {
    /// The observers that a run is addressed to by name, if it is kept as history.
    pub fn named_observers(&self, no: RunNo) -> NodeSet {
        let kind = self[no].name.kind;
        let named = self.schema[kind].to.filter(|_| self.keeps_history(kind)).unwrap_or(NodeSet::EMPTY);
        (named & self.roles().observers()) - self.retired
    }

    /// Whether `node` keeps a run for those, by this node's settings.
    fn waits_for_observers(&self, no: RunNo, node: NodeId) -> bool {
        match self.keep_of(self[no].name.kind, node) {
            Some(Keep::WhileRoom) => false,
            Some(Keep::Delivered | Keep::Always) => true,
            Some(Keep::For(_)) | None => {
                self.roles().keepers().contains(node) || node == self[no].name.origin
            }
        }
    }

    /// The observers for which this node keeps a run.
    pub fn awaited_observers(&self, no: RunNo) -> NodeSet {
        let observers = self.named_observers(no) & self.teammates();
        if !observers.is_empty() && self.waits_for_observers(no, self.me) {
            observers
        } else {
            NodeSet::EMPTY
        }
    }

    /// The teammates that may hold a run for an observer, whatever their roles are now. A former custodian may be the only one that does.
    pub fn keeping_for_observers(&self, no: RunNo) -> NodeSet {
        let name = self[no].name;
        let recipients = self.schema[name.kind].to.unwrap_or(NodeSet::EMPTY) | NodeSet::of(name.origin);
        (recipients & self.teammates()).iter().filter(|node| self.waits_for_observers(no, *node)).collect()
    }

    /// Those that wait for this node, as an observer.
    pub fn keeping_for_me(&self, no: RunNo) -> NodeSet {
        if self.named_observers(no).contains(self.me) {
            self.keeping_for_observers(no)
        } else {
            NodeSet::EMPTY
        }
    }

    /// Whether an observer in reach will recall what it lacks of a run.
    pub fn is_kept_for_observer(&self, no: RunNo) -> bool {
        !(self.named_observers(no) & self.targets(no)).is_empty()
    }

    /// The voters and members that this node's settings make a run's custodians.
    pub fn custodians(&self, no: RunNo) -> NodeSet {
        (self.schema[self[no].name.kind].custodians() & self.roles().keepers()) - self.retired
    }

    /// Whether this node is a custodian, and an observer lacks some of the run.
    pub fn keeps_for_observers(&self, no: RunNo) -> bool {
        self.acked_by(no, self.awaited_observers(no)) < self[no].end && self.custodians(no).contains(self.me)
    }

    /// This node's word, if it is a custodian and has fsynced what it has fetched for that.
    pub fn custody(&self, no: RunNo) -> Option<Custody> {
        let observers = self.awaited_observers(no);
        (!observers.is_empty() && self.custodians(no).contains(self.me) && !self.has_unsynced(no)).then(
            || {
                let unheld = self.unheld(no, self.acked_by(no, observers)..self[no].prefix());
                Custody {
                    revision: self.room.revision,
                    observers,
                    start: unheld.last().map_or(0, |bytes| bytes.end),
                }
            },
        )
    }

    /// Says which revision this boot runs on.
    pub fn set_revision(&mut self, revision: u32) {
        self.room.revision = revision;
    }

    /// Forgets the word of a node that is no custodian here. Edits of the team file have no number, and may make it one again.
    pub(crate) fn without_void_custody(&self, kind: TypeId, node: NodeId, ack: Ack) -> Ack {
        Ack { custody: ack.custody.filter(|_| self.schema[kind].custodians().contains(node)), ..ack }
    }

    /// Where the custody of `node` starts, if its word holds under this node's settings.
    fn custody_start(&self, no: RunNo, node: NodeId) -> Option<u64> {
        let Custody { revision, observers, start } = self[no].ack(node).custody?;
        (revision >= self.room.revision && observers.covers(self.awaited_observers(no))).then_some(start)
    }

    /// The custodians in reach that have not said that they are, if this node keeps some of a run for that.
    pub fn unheard_custodians(&self, no: RunNo) -> NodeSet {
        let others = (self.custodians(no) & self.teammates()) - self.out_of_reach();
        let unheard: NodeSet = others.iter().filter(|node| self.custody_start(no, *node).is_none()).collect();
        let is_kept = || {
            let end = if self.is_carried(no) { self.kept(no) } else { self[no].end };
            !self.custodians(no).contains(self.me) && self.observed_end(no).max(self[no].pruned) < end
        };
        if !unheard.is_empty() && is_kept() { unheard } else { NodeSet::EMPTY }
    }

    /// Notes how much of a run the observers have had, before some is pruned. Their disks may forget that.
    pub(crate) fn note_observed(&mut self, no: RunNo) {
        let observers = self.named_observers(no) & self.teammates();
        let end = self.acked_by(no, observers).min(self[no].end);
        if observers.iter().any(|observer| self.once_observed(no, observer) < end) {
            table::save(&mut self.log, &observed_key(no), &(observers, end));
        }
    }

    /// How much of a run `node` is known not to keep for `observer`: that has had it, or it has reached the age of that node's `keep`.
    /// An archive may have it all the same.
    pub fn unkept_end(&self, no: RunNo, observer: NodeId, node: NodeId) -> u64 {
        let retention = &self.schema[self[no].name.kind].retention;
        let has_aged = retention.age(node).is_some_and(|age| Some(age) <= retention.age(self.me));
        self.once_observed(no, observer).max(if has_aged { self.aged_end(no) } else { 0 })
    }

    fn once_observed(&self, no: RunNo, observer: NodeId) -> u64 {
        let note = table::load::<(NodeSet, u64)>(&self.log, &observed_key(no));
        note.filter(|(observers, _)| observers.contains(observer)).map_or(0, |(_, end)| end)
    }

    /// How much of a run no observer needs from this node: it has that, or a custodian has said that it keeps it.
    pub(super) fn observed_end(&self, no: RunNo) -> u64 {
        let observed = self.acked_by(no, self.awaited_observers(no));
        let keep = self.keep_of(self[no].name.kind, self.me);
        if observed == u64::MAX || matches!(keep, Some(Keep::Delivered | Keep::Always)) {
            return observed;
        }
        let has_all = |start: u64| start <= observed || !self.held(no).overlaps(&(observed..start));
        let keeps = |node: &NodeId| self.custody_start(no, *node).is_some_and(has_all);
        let custodians = (self.custodians(no) & self.teammates()).iter().filter(keeps);
        custodians.map(|node| self[no].ack(node).to).fold(observed, u64::max)
    }
}

fn observed_key(no: RunNo) -> Vec<u8> {
    [kept_key(no), vec![4]].concat()
}
