//! Who keeps a run, and who only carries it.
//!
//! An `all` type is owed to its recipients and to each run's origin, of which the voters and members are its *keepers*. Any
//! other node is a *carrier*, as a relay is for every such type. It holds bytes only until the keepers and the observers in
//! reach have acknowledged them, and shows none to its applications. An observer is one for what it has [declined](Store::decline).
//!
//! Invariants:
//! - A carrier counts what it has let go as done, so that it asks for none of it. That is never saved, and ends when a
//!   keeper turns out to lack the bytes again.
//! - So a carrier's acknowledgement does not vouch for what it has let go. Team files may differ, so it is marked. What
//!   a node knows of a recipient's acknowledgement, that has said as one: it ignores a marked word, and voids what it has of a new recipient.
//! - What a node held as a keeper stays when it becomes a carrier, and is given to its subscribers, until pruning
//!   would take it. The file may be wrong, and a role may change back.
//! - What it may have held as either is *disputed*. That stays too, and is given to nobody until an operator has said which.

use std::ops::Range;

use rille_log::RunNo;
use rille_types::{NodeId, NodeSet, Policy, Role, Time, TypeId};
use rille_wire::RunName;

use crate::{Store, table};

/// The note of a type whose `to` at the last start is not known. No team file can name these.
pub(crate) const UNKNOWN_RECIPIENTS: NodeSet = NodeSet::EMPTY;

impl Store {
    /// The unretired nodes that are owed a run, with its origin.
    pub fn owed_to(&self, no: RunNo) -> NodeSet {
        let name = self[no].name;
        let recipients = self.addressees(no).unwrap_or(self.schema.team.everyone());
        // Relays read claim messages too, for the roster.
        let readers = if name.kind == self.schema.claims { NodeSet::ANYBODY } else { self.roles().readers() };
        ((recipients | NodeSet::of(name.origin)) & readers) - self.retired
    }

    /// Whether some nodes may be only carriers of a run. Every node keeps `latest` values, which take bounded room.
    pub fn has_carriers(&self, no: RunNo) -> bool {
        let (kind, schema) = (self[no].name.kind, &self.schema);
        let is_for_some = self.addressees(no).is_some() || self.has_guests() && kind != schema.claims;
        is_for_some && schema[kind].policy == Policy::All && schema.is_bulk(kind)
    }

    /// The teammates whose acknowledgements of a run count.
    pub fn keepers(&self, no: RunNo) -> NodeSet {
        self.keeping_teammates() & if self.has_carriers(no) { self.owed_to(no) } else { NodeSet::ANYBODY }
    }

    /// The teammates whose acknowledgements of a run are passed on: its keepers, its origin, and the observers that read it.
    pub fn followed(&self, no: RunNo) -> NodeSet {
        let RunName { kind, origin, .. } = self[no].name;
        let others =
            if kind == self.schema.claims { NodeSet::EMPTY } else { self.owed_to(no) | NodeSet::of(origin) };
        self.keepers(no) | (others & self.teammates())
    }

    /// The teammates for whose sake carriers take a run.
    pub fn targets(&self, no: RunNo) -> NodeSet {
        let nodes = self.owed_to(no) | NodeSet::of(self[no].name.origin);
        (nodes & self.teammates()) - (self.roles().guests() & self.out_of_reach())
    }

    /// Whether this node's team file has `node` keep a run, if its role allows.
    pub fn is_recipient(&self, no: RunNo, node: NodeId) -> bool {
        let RunName { kind, origin, .. } = self[no].name;
        node == origin || !self.has_records(no) || self.schema[kind].to.is_none_or(|to| to.contains(node))
    }

    /// Whether this node is only a carrier of a run.
    pub fn is_carried(&self, no: RunNo) -> bool {
        let name = self[no].name;
        self.has_carriers(no)
            && name.origin != self.me
            && (self.role() == Role::Relay || self.addressees(no).is_some_and(|to| !to.contains(self.me)))
    }

    /// Follows the changes that the team file has made to the types' recipients. Format 1 had none. Format 2 did not note
    /// them, so any `to` may have changed, and what a carrier holds is disputed.
    pub(crate) fn load_recipients(&mut self, stored_format: u32) {
        let kinds =
            self.schema.ids().filter(|kind| self.schema.is_bulk(*kind) && *kind != self.schema.claims);
        for kind in kinds.collect::<Vec<_>>() {
            let (key, def) = (self.type_key(table::RECIPIENTS, kind), &self.schema[kind]);
            let noted = table::load::<NodeSet>(&self.log, &key);
            let is_unknown = stored_format == 2 || noted == Some(UNKNOWN_RECIPIENTS);
            let (before, to) = (noted.filter(|to| *to != UNKNOWN_RECIPIENTS), def.to);
            if def.policy != Policy::All || before == to && !is_unknown {
                continue;
            }
            match to {
                Some(to) => table::save(&mut self.log, &key, &to),
                None => self.log.delete(&key),
            }
            let runs = self.runs.by_kind[kind.index()].clone();
            let was_keeper = match before {
                None if is_unknown => runs.iter().any(|no| self.holds_delivered(*no)),
                _ => before.is_none_or(|to| to.contains(self.me)),
            };
            let is_disputed = is_unknown && !was_keeper;
            let recipients = |to: Option<NodeSet>| to.unwrap_or(NodeSet::ANYBODY);
            let former_carriers =
                if is_unknown { NodeSet::ANYBODY } else { recipients(to) - recipients(before) };
            for no in runs {
                self.presume_delivered(no, is_unknown);
                self.forget_acks(no, former_carriers);
                if (was_keeper || is_disputed) && self.is_carried(no) && self[no].rooted {
                    let readable = self.last_boundary(no);
                    table::save(&mut self.log, &kept_key(no), &readable);
                    match is_disputed && readable > 0 {
                        true => self.log.put(&disputed_key(no), &[]),
                        false => self.log.delete(&disputed_key(no)),
                    }
                }
            }
        }
        for no in self.runs().map(|(no, _)| no).collect::<Vec<_>>() {
            if let Some(presumed) = self.presumed_by_all(no).filter(|_| self.is_carried(no)) {
                self.learn_end(no, presumed);
                self.follow_keepers(Time::ZERO, no);
            }
        }
    }

    /// Keeps what this node, which has become a relay, holds of a run as one of its recipients.
    pub(crate) fn keep_for_readers(&mut self, no: RunNo) {
        if self.is_recipient(no, self.me) && self.is_carried(no) && self[no].rooted {
            let readable = self.last_boundary(no).max(self.kept(no));
            table::save(&mut self.log, &kept_key(no), &readable);
        }
    }

    /// Whether this node holds bytes of a carried run that a carrier would have let go.
    fn holds_delivered(&self, no: RunNo) -> bool {
        self.is_carried(no) && self.held(no).first().is_some_and(|held| held.start < self.acked_by_all(no))
    }

    /// Notes what the keepers have, if the `to` is `likely` to be the same. Otherwise carriers would be sent all of it again.
    fn presume_delivered(&mut self, no: RunNo, likely: bool) {
        let delivered = self.acked_by_all(no).min(self.runs.furthest_said(no));
        let delivered = if self.holds_delivered(no) { 0 } else { delivered };
        match likely && self.has_carriers(no) {
            true => table::save(&mut self.log, &presumed_key(no), &delivered),
            false => self.log.delete(&presumed_key(no)),
        }
    }

    /// That note, as long as nothing has been heard of what a keeper has.
    pub fn presumed(&self, no: RunNo, node: NodeId) -> Option<u64> {
        let is_unheard = self[no].ack(node).to == 0;
        is_unheard.then(|| self.presumption(no))?.filter(|_| self.setbacks(no, node) == 0)
    }

    fn presumption(&self, no: RunNo) -> Option<u64> {
        self.has_carriers(no).then(|| table::load(&self.log, &presumed_key(no)))?
    }

    /// How much of a run all keepers have, if that rests on such a note. No carrier needs it.
    pub fn presumed_by_all(&self, no: RunNo) -> Option<u64> {
        // Hardly any run has one, and each frame asks about many.
        self.presumption(no)?;
        let has = |node| self.presumed(no, node).unwrap_or(self[no].ack(node).to);
        let mut keepers = self.keepers(no).iter();
        keepers
            .any(|node| self.presumed(no, node).is_some())
            .then(|| self.keepers(no).iter().map(has).min())?
    }

    fn is_disputed(&self, no: RunNo) -> bool {
        self.is_carried(no) && self.log.get(&disputed_key(no)).is_some()
    }

    /// The runs of a type that have disputed records.
    pub fn disputed(&self, kind: TypeId) -> impl Iterator<Item = RunNo> {
        self.runs_of(kind).map(|(no, _)| no).filter(|no| self.is_disputed(*no))
    }

    /// Shows a run's disputed records, or lets them go.
    pub fn settle_dispute(&mut self, no: RunNo, was_recipient: bool) {
        if was_recipient { self.log.delete(&disputed_key(no)) } else { self.drop_kept(no) }
    }

    /// How much of a carried run this node held as a keeper, and still keeps.
    pub(crate) fn kept(&self, no: RunNo) -> u64 {
        table::load(&self.log, &kept_key(no)).unwrap_or(0)
    }

    /// How much of a run is for this node's applications.
    pub fn shown_end(&self, no: RunNo) -> u64 {
        match () {
            () if !self.is_carried(no) => u64::MAX,
            () if self.is_disputed(no) => 0,
            () => self.kept(no),
        }
    }

    /// Lets go of what is kept, if its readers and keepers have `passed` it. Returns whether there was any.
    pub(crate) fn prune_kept(&mut self, no: RunNo, passed: u64) -> bool {
        let may_go = (1..=passed).contains(&self.kept(no));
        if may_go {
            self.drop_kept(no);
        }
        may_go
    }

    fn drop_kept(&mut self, no: RunNo) {
        self.log.delete(&kept_key(no));
        self.log.delete(&disputed_key(no));
        self.log.discard(no, 0..self[no].delivered);
    }

    /// Counts what a carrier has let go as missing again.
    pub fn forget_delivered(&mut self, no: RunNo) {
        self.set_delivered(no, 0);
    }

    /// Of the bytes that this node only carries, lets go of what the keepers have, and needs again what they have lost.
    pub fn follow_keepers(&mut self, now: Time, no: RunNo) {
        let delivered = if self.is_carried(no) {
            let by_all =
                self.presumed_by_all(no).unwrap_or(self.acked_by(no, self.targets(no))).min(self[no].end);
            if self.knows_keepers(no) {
                self.let_go(no, 0..by_all);
            }
            self.pass_on(now, no).unwrap_or(0).max(by_all)
        } else if self[no].declined.is_empty() {
            // It may have been a relay until now.
            0
        } else {
            let by_all = self.acked_by(no, self.targets(no) - self.out_of_reach()).min(self.needless_end(no));
            for bytes in self[no].needless() {
                self.let_go(no, bytes.start..bytes.end.min(by_all));
            }
            by_all
        };
        self.set_delivered(no, delivered);
    }

    fn set_delivered(&mut self, no: RunNo, delivered: u64) {
        let before = std::mem::replace(&mut self.runs.get_mut(no).delivered, delivered);
        if delivered > before {
            self.runs.get_mut(no).done.insert(0..delivered);
            self.runs.get_mut(no).settled.insert(0..delivered);
            self.update_rooted(no);
        } else if delivered < before {
            self.recount(no);
        }
    }

    pub(crate) fn let_go(&mut self, no: RunNo, bytes: Range<u64>) {
        let bytes = bytes.start.max(self.kept(no))..bytes.end;
        if !bytes.is_empty() && self.held(no).overlaps(&bytes) {
            let is_needed_again = bytes.end > self[no].delivered;
            self.log.discard(no, bytes);
            if is_needed_again {
                self.recount(no);
            }
        }
    }
}

pub(crate) fn kept_key(no: RunNo) -> Vec<u8> {
    table::key(table::KEPT, &no.to_be_bytes())
}

fn presumed_key(no: RunNo) -> Vec<u8> {
    [kept_key(no), vec![0]].concat()
}

fn disputed_key(no: RunNo) -> Vec<u8> {
    [kept_key(no), vec![1]].concat()
}
