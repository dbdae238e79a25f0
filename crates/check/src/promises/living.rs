//! A time-sensitive record is owed like any other for as long as it lives, and somebody can prove that it does.
//!
//! Its origin can while its clock has run on, through restarts too. After a power cut it needs a *witness*: a teammate
//! that it had met before the write, and whose clock has run on since. A teammate can for its own copy, until it restarts.
//!
//! Nodes know only an upper bound of an age, so only a record with much of its life left is held to this.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};

use super::hops;
use crate::NodeChange;
use crate::facts::Facts;
use crate::history::Entry;
use crate::world::Moment;

/// More than a node can overestimate an age by, once a power cut has left only teammates' clocks to tell it.
const DOUBT_AFTER_REBOOT: Duration = Duration::from_secs(240);
/// The same while its origin's clock runs on, beside what held frames add.
const LEAST_DOUBT: Duration = Duration::from_secs(2);
/// Time enough for relays to pass a record on.
const RELAYING: Duration = Duration::from_secs(20);
/// Time enough for neighbours to read each other's clocks, if few frames are lost.
const MEETING: Duration = Duration::from_secs(5);

/// Whether `node` can know at `at` that a record lives, if all that it knows is that it is from after `since`.
pub fn surely_lives(facts: &Facts, entry: &Entry, node: NodeId, since: Time, at: Time) -> bool {
    let age = at - since;
    let bound = match first_reboot(facts, entry) {
        Some(_) => age * 2 + DOUBT_AFTER_REBOOT,
        // A write that has waited in its client counts as an eighth older.
        None => age + age / 8 + LEAST_DOUBT + facts.setup.age_doubt,
    };
    facts.life(entry.kind, NodeSet::of(entry.origin) | NodeSet::of(node), entry.write.called, at)
        >= Some(bound)
}

/// Whether the record lives, and its origin has said that it is saved and still has that disk.
fn is_kept(facts: &Facts, entry: &Entry, node: NodeId, at: Time) -> bool {
    surely_lives(facts, entry, node, entry.write.called, at)
        && entry.write.saved() != Time::NEVER
        && facts.world.last_loss(entry.origin) < Some(entry.write.called)
        && !may_have_noticed_fault(facts, entry, at)
}

/// A node may find damage, or a silent restore, long after it happened. Its next boot then takes the disk for behind.
fn may_have_noticed_fault(facts: &Facts, entry: &Entry, at: Time) -> bool {
    let is_hidden = |change| matches!(change, NodeChange::Damage | NodeChange::Rollback(_));
    facts.world.changes.iter().any(|&(_, node, change)| node == entry.origin && is_hidden(change))
        && last_stop(facts, entry.origin, at) >= Some(entry.write.called)
}

fn first_reboot(facts: &Facts, entry: &Entry) -> Option<Time> {
    let mut reboots = facts.world.reboots.iter();
    reboots.find(|&&(at, node)| node == entry.origin && at >= entry.write.called).map(|&(at, _)| at)
}

/// When the boot that `node` had at `at` began, at the earliest.
fn last_stop(facts: &Facts, node: NodeId, at: Time) -> Option<Time> {
    let mut changes = facts.world.changes.iter();
    changes
        .rfind(|change| change.0 <= at && (change.1, change.2) == (node, NodeChange::PowerOff))
        .map(|it| it.0)
}

/// When the clock that `node` has at `at` began. After a disk fault, when its boot did.
fn last_break(facts: &Facts, node: NodeId, at: Time) -> Option<Time> {
    let reboot = facts.world.reboots.iter().rfind(|reboot| reboot.0 <= at && reboot.1 == node);
    match facts.world.last_loss(node) {
        Some(_) => last_stop(facts, node, at),
        None => reboot.map(|reboot| reboot.0),
    }
}

/// `since` says from when on a teammate's meetings count.
fn witnesses(
    facts: &Facts,
    entry: &Entry,
    at: Time,
    since: fn(&Facts, NodeId, Time) -> Option<Time>,
) -> NodeSet {
    let (Facts { setup, world, .. }, origin, called) = (facts, entry.origin, entry.write.called);
    let meeting = MEETING.mul_f64(setup.tries);
    let is_witness = |&node: &NodeId| {
        let since = last_stop(facts, origin, called).max(since(facts, node, at)).unwrap_or(Time::ZERO);
        let spans = world.spans(called, |moment| moment.places[origin.index()].neighbours.contains(node));
        spans.into_iter().any(|(from, until)| {
            from.max(since) + meeting <= until
                && surely_lives(facts, entry, node, until - meeting, at)
                && world.acquaintances(&setup.team, origin, until - meeting).contains(node)
        })
    };
    setup.team.everyone().iter().filter(is_witness).collect()
}

/// Whether the nodes of `group`, which are connected at `at`, must get the record to `node`, unless that has passed it.
pub fn is_owed(facts: &Facts, entry: &Entry, (node, group): (NodeId, NodeSet), at: Time) -> bool {
    let has_copy = |node| last_stop(facts, node, at) < Some(entry.write.called);
    let in_range = || hops::in_range(facts, (entry.origin, entry.kind), at, at);
    is_kept(facts, entry, node, at)
        && facts.agree(entry.kind, group, at - RELAYING, at)
        && in_range().contains(node)
        && ((entry.write.given & group & in_range()).iter().any(has_copy)
            || group.contains(entry.origin)
                && (first_reboot(facts, entry).is_none()
                    || !(witnesses(facts, entry, at, last_break) & group).is_empty()))
}

/// Whether a record has had the time to reach every node that is connected with a holder.
pub fn has_had_time(entry: &Entry, at: Time) -> bool {
    entry.write.called + RELAYING <= at
}

/// Whether the origin could send the record ahead of all that it has sent `node` since, so that no gap may stand for it.
pub fn comes_first(facts: &Facts, entry: &Entry, node: NodeId, at: Time) -> bool {
    let has_met_only_witnesses = |reboot| {
        // One that has restarted must first be asked, and new records do not wait for that.
        let witnesses = witnesses(facts, entry, at, last_stop);
        let is_among_them = |moment: &Moment| witnesses.covers(moment.places[entry.origin.index()].reaches);
        node != entry.origin && facts.world.during(reboot, at).iter().all(is_among_them)
    };
    is_kept(facts, entry, node, at) && first_reboot(facts, entry).is_none_or(has_met_only_witnesses)
}

/// What to add to the evidence for a record that is missing.
pub fn why(facts: &Facts, entry: &Entry, at: Time) -> String {
    match (
        facts.expiry(entry.kind),
        first_reboot(facts, entry).and(witnesses(facts, entry, at, last_break).iter().next()),
    ) {
        (Some(_), Some(witness)) => format!(", which {}'s clock could date", facts.name(witness)),
        _ => String::new(),
    }
}
