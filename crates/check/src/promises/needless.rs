//! A negative answer needs a reason. A node that always said "expired" or "catching up" would break no other promise.
//!
//! No promise bounds these times, so the limits here are far above what a healthy team takes. They are those of a calm
//! scenario, and [`Facts::allow`] stretches them for a slower one.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{Keep, NodeId, NodeSet, Policy, Time, TypeId};

use super::p6_deadline;
use super::p7_claims::Call;
use crate::facts::Facts;
use crate::history::Entry;
use crate::violation::{Violations, seconds};
use crate::world::Moment;
use crate::{NodeChange, Promise};

/// Time enough for a record to reach a neighbour, and for several questions whether it is saved there.
const CONFIRMATION_TIME: Duration = Duration::from_millis(1500);
/// A node allows for a slow clock, so it may take a record for expired at this share of its lifetime.
const LEAST_LIFE: f64 = 0.99;
/// It adds this part of the time that a write has waited in its client, whose clock may have been slewed.
const WAIT_DIVISOR: u32 = 8;
/// Time enough for a team that is together to decide a claim, although a lost disk costs it up to 10 s.
pub(super) const CLAIM_TIME: Duration = Duration::from_secs(20);
/// Time enough for it to acknowledge and prune a record.
const PRUNING_TIME: Duration = Duration::from_secs(10);
/// Time enough for a newcomer to save that it has caught up with every type. Until then a restart makes it begin again.
const SAVING_TIME: Duration = Duration::from_secs(10);
const COUNT_GAP: Duration = Duration::from_secs(1);
/// A budget also holds reserves and partly used segments. With less than this share in records, it is not full.
const SPARE_BUDGET_DIVISOR: u64 = 4;
/// About what a record takes on a disk beside its payload.
const RECORD_OVERHEAD_BYTES: u64 = 64;

/// The refusals that may yet turn out to be needless.
#[derive(Default)]
pub struct Refusals {
    /// For each type that a running node refuses to read, since when.
    catching_up: BTreeMap<(NodeId, TypeId), Time>,
    /// When each node first read each type without refusing, since its last disk fault. It may catch up until then.
    answered: BTreeMap<(NodeId, TypeId), Time>,
    /// The nodes that a client has given cause to think that they are behind.
    misled: NodeSet,
    /// The nodes with such a cause or a disk fault that need not show at once.
    may_notice_later: NodeSet,
    /// When a bulk `all` record was last handed over, if it was older than [`PRUNING_TIME`] by then.
    backlog_moved: Time,
    /// Adding up the records is slow, so refusals for room are judged only now and then.
    next_count: Time,
}

/// A wait for a time-sensitive record ended in "expired".
pub fn expired(facts: &Facts, violations: &mut Violations, at: Time, entry: &Entry, acquaintances: NodeSet) {
    let (origin, called) = (entry.origin, entry.write.called);
    let Some(expiry) = facts.life(entry.kind, NodeSet::of(origin), called, at) else { return };
    if facts.world.last(origin, NodeChange::PowerOff) >= Some(called) {
        return;
    }
    let life = facts.world.during(called, called + expiry);
    let could_confirm = |node: &NodeId| {
        let ends = NodeSet::of(origin) | NodeSet::of(*node);
        life.iter().all(|moment| facts.near(moment, entry.kind, origin).contains(*node))
            && p6_deadline::is_promised(facts, entry.kind, ends, called, called + expiry)
            && facts.setup.spells.have_room(ends, called, called + expiry)
    };
    let at_hand = (acquaintances & facts.setup.cast.keepers).iter().find(could_confirm);
    let has_waited = !life[0].awake.contains(origin);
    let padding =
        if has_waited { (entry.write.saved().min(at) - called) / WAIT_DIVISOR } else { Duration::ZERO };
    let objection = match at_hand {
        _ if at + padding < called + expiry.mul_f64(LEAST_LIFE) => "it is still alive".to_owned(),
        Some(node) if expiry >= facts.allow(CONFIRMATION_TIME) => {
            format!("{} was a neighbour all its life", facts.name(node))
        }
        _ => return,
    };
    violations.add(Promise::Service, at, origin, || {
        format!("was told that {} has expired unreplicated, but {objection}", facts.describe(entry))
    });
}

/// Objects to the calls about tasks that stayed open while the whole team was together.
pub fn slow_claims(facts: &Facts, violations: &mut Violations, calls: &[Call], end: Time) {
    let (team, limit) = (facts.setup.team.everyone(), facts.allow(CLAIM_TIME));
    let spans: Vec<_> = team.iter().map(|node| spans_together(facts, node, end)).collect();
    // One that is never answered breaks P7.
    for call in calls.iter().filter(|call| call.ended != Time::NEVER) {
        let mut overlaps = spans[call.node.index()]
            .iter()
            .map(|&(from, until)| (from.max(call.called), until.min(call.ended)));
        if let Some((from, until)) = overlaps.find(|&(from, until)| until > from + limit) {
            violations.add(Promise::Service, until, call.node, || {
                let (request, from) = (&call.request, seconds(from));
                format!("has had no answer to {request:?} since {from:.3} s, though the team was together")
            });
        }
    }
}

/// The stretches before `end` in which the team [is together](is_together) with `node`, and its disks have room.
pub(super) fn spans_together(facts: &Facts, node: NodeId, end: Time) -> Vec<(Time, Time)> {
    // A newcomer has no team until that has added it.
    let is_founder = node.index() < facts.setup.team.founders().len();
    let joined = if is_founder { Time::ZERO } else { facts.world.first_listed(node) };
    let spans = facts.world.spans(end, |moment| is_together(facts, moment, node));
    let spans = facts.setup.spells.with_room(facts.setup.team.everyone(), spans).into_iter();
    spans.filter(|(_, until)| *until > joined).map(|(from, until)| (from.max(joined), until)).collect()
}

/// Whether no teammate can have news of a lost disk any more at `at`: all have been together since the last disk fault.
pub(super) fn knows_lost_disks(facts: &Facts, node: NodeId, at: Time) -> bool {
    let since = facts.world.losses.last().map_or(Time::ZERO, |loss| loss.at);
    let is_long = |&(from, until): &(Time, Time)| until > from.max(since) + facts.allow(CLAIM_TIME);
    facts.setup.cast.guests.is_empty() && spans_together(facts, node, at).iter().any(is_long)
}

/// Whether all but the guests and the retired are awake and each other's neighbours on the first radio, with `node` among them.
pub(super) fn is_together(facts: &Facts, moment: &Moment, node: NodeId) -> bool {
    let Facts { setup, world, .. } = facts;
    let is_gone = |node: &NodeId| world.last(*node, NodeChange::Retire) <= Some(moment.since);
    let gone: NodeSet = world.retired.iter().filter(is_gone).collect();
    let team = (setup.team.everyone() - setup.cast.guests - gone) | NodeSet::of(node);
    let hears_all = |node: NodeId| moment.neighbours_on(0, node).covers(team - NodeSet::of(node));
    moment.awake.covers(team) && team.iter().all(hears_all)
}

impl Refusals {
    /// A read was refused with "catching up".
    pub fn catching_up(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        (node, kind): (NodeId, TypeId),
        for_floors: bool,
    ) {
        let has_had_cause = facts.history.life(node) > 0 || self.misled.contains(node);
        let is_new = node.index() >= facts.setup.team.founders().len();
        let has_answered = self.answered.contains_key(&(node, kind));
        let name = &facts.def(kind).name;
        if !has_had_cause && (!is_new || has_answered) {
            let evidence = || format!("is catching up on {name}, though its disk is intact");
            violations.add(Promise::Service, at, node, evidence);
        } else if has_answered
            && !for_floors
            && !self.may_notice_later.contains(node)
            && knows_lost_disks(facts, node, at)
        {
            let evidence =
                || format!("is catching up on {name} again, though the team has met since its fault");
            violations.add(Promise::Service, at, node, evidence);
        } else if for_floors {
            self.caught_up(at, node, kind);
        } else {
            self.catching_up.entry((node, kind)).or_insert(at);
        }
    }

    pub fn misled(&mut self, node: NodeId) {
        self.misled.insert(node);
        self.may_notice_later.insert(node);
    }

    pub fn is_misled(&self, node: NodeId) -> bool {
        self.misled.contains(node)
    }

    pub fn disk_fault(&mut self, node: NodeId, fault: NodeChange) {
        self.answered.retain(|(other, _), _| *other != node);
        if !matches!(fault, NodeChange::Wipe | NodeChange::Restore(_)) {
            self.may_notice_later.insert(node);
        }
    }

    pub fn caught_up(&mut self, at: Time, node: NodeId, kind: TypeId) {
        self.answered.entry((node, kind)).or_insert(at);
        self.catching_up.remove(&(node, kind));
    }

    /// Its next boot may never read that type.
    pub fn power_off(&mut self, facts: &Facts, at: Time, node: NodeId) {
        let is_lasting =
            |kind: &TypeId| facts.def(*kind).policy == Policy::Latest && facts.expiry(*kind).is_none();
        let is_saved =
            |kind| self.answered.get(&(node, kind)).is_some_and(|since| *since + SAVING_TIME <= at);
        if !facts.setup.team.type_ids().filter(is_lasting).all(is_saved) {
            self.answered.retain(|(other, _), _| *other != node);
        }
        self.catching_up.retain(|(refuser, _), _| *refuser != node);
    }

    pub fn delivered(&mut self, facts: &Facts, at: Time, entry: &Entry) {
        if is_pruned_when_delivered(facts, entry.kind) && at > entry.write.called + PRUNING_TIME {
            self.backlog_moved = at;
        }
    }

    /// A write that is still open is being refused for want of room.
    pub fn no_room(&mut self, facts: &Facts, violations: &mut Violations, at: Time, node: NodeId) {
        let Some(budget) = facts.budget(node) else { return };
        let pruning = facts.allow(PRUNING_TIME);
        if at < self.next_count.max(self.backlog_moved + pruning)
            || !facts.setup.spells.have_room(facts.setup.team.everyone(), at - pruning, at)
            || !facts.world.during(at - pruning, at).iter().all(|moment| is_together(facts, moment, node))
        {
            return;
        }
        self.next_count = at + COUNT_GAP;
        let may_be_held = |entry: &Entry| {
            !is_pruned_when_delivered(facts, entry.kind)
                || facts.def(entry.kind).retention.of(node) == Some(Keep::Always)
                || !entry
                    .write
                    .given
                    .covers(facts.def(entry.kind).to.unwrap_or(NodeSet::EMPTY) - facts.world.retired)
                || at < entry.write.called + pruning * 2
                || !entry.write.given.covers(facts.keepers(entry.origin, entry.kind))
        };
        if let Some(bytes) = far_within(facts, budget, may_be_held) {
            violations.add(Promise::Service, at, node, || {
                format!("refused a write for want of room, though it needs at most {bytes} of {budget} bytes")
            });
        }
    }

    pub fn is_settled(&self) -> bool {
        self.catching_up.is_empty()
    }

    /// The time to settle is over.
    pub fn demand_all(&self, facts: &Facts, violations: &mut Violations, end: Time) {
        for (&(node, kind), &since) in &self.catching_up {
            violations.add(Promise::Service, end, node, || {
                format!("has been catching up on {} since {:.3} s", facts.def(kind).name, seconds(since))
            });
        }
    }
}

/// The room that the open writes and those that `may_be_held` take, if that is too little to fill `budget`.
pub(super) fn far_within(facts: &Facts, budget: u64, may_be_held: impl Fn(&Entry) -> bool) -> Option<u64> {
    let held = facts.history.streams.iter().flat_map(|stream| stream.entries()).filter(may_be_held);
    let writes = held.map(|entry| entry.write).chain(facts.history.open.values().map(|call| call.write));
    writes
        .map(|write| u64::from(write.bytes) + RECORD_OVERHEAD_BYTES)
        .try_fold(0, |sum, bytes| Some(sum + bytes).filter(|sum| *sum < budget / SPARE_BUDGET_DIVISOR))
}

fn is_pruned_when_delivered(facts: &Facts, kind: TypeId) -> bool {
    facts.def(kind).policy == Policy::All && facts.expiry(kind).is_none()
}
