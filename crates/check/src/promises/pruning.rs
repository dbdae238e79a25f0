//! Nothing owed is dropped: a node prunes only what every voter and member has acknowledged and its named cursors have passed.
//!
//! The checker sees neither disks nor acknowledgements. It knows that a node had a record if its application was given
//! it, and that an application which reads is given whatever its node has in order. So a node that prunes too early is
//! found out by the gap that it, or the teammate that it did not wait for, has to tell of.

use rille_types::{NodeId, NodeSet, Time};

use super::retention;
use crate::Phase;
use crate::facts::Facts;
use crate::history::Entry;

/// Where the team's applications stand with one record.
pub struct Progress {
    /// Those that have been given some record of its run.
    pub begun: NodeSet,
    /// Those that have had it, or a gap that was judged in its turn.
    pub passed: NodeSet,
}

/// Whether `node`'s application may be told at `at` that `entry` has been pruned.
pub fn may_be_pruned(facts: &Facts, at: Time, node: NodeId, entry: &Entry, progress: Progress) -> bool {
    let Facts { setup, world, .. } = facts;
    if !setup.may_prune && !retention::may_be_too_old(facts, at, entry) {
        return false;
    }
    // Only voters' and members' budgets limit a record's size, so a guest may have no room for one.
    let is_too_large = |budget| u64::from(entry.write.bytes) > budget / 4;
    if setup.cast.guests.contains(node) && facts.budget(node).is_some_and(is_too_large) {
        return true;
    }
    let written = entry.write.called;
    let had_by = |holder: NodeId, until| world.informed(entry.origin, written, until).contains(holder);
    let held_unread = |holder: NodeId| {
        // A record waits behind a run that is incomplete, and behind one that a damaged disk has lost.
        let may_wait = !progress.begun.contains(holder) && world.has_restarted(entry.origin)
            || world.last_loss(holder).is_some();
        let until =
            if setup.applications_may_lag || may_wait { Some(at) } else { world.last_unread(holder, at) };
        until.is_some_and(|until| until >= written && had_by(holder, until))
    };
    let newcomers = setup.team.everyone() - NodeSet::all(setup.team.founders().len());
    let added_later: NodeSet = newcomers.iter().filter(|node| world.added[node.index()] >= written).collect();
    let teammates =
        facts.keepers(entry.origin, entry.kind) - added_later - world.retiring - NodeSet::of(entry.origin);
    let acknowledged = (teammates - entry.write.given - progress.passed).iter().all(held_unread);
    let pruned_here = !setup.named_cursors.contains(node)
        && retention::may_prune(facts, at, node, entry)
        && held_unread(node);
    let pruned_before_run =
        entry.write.phase == Phase::Backlog && node == entry.origin && facts.has_age(entry.kind);
    let pruned_by_peers = world.last_loss(node).is_some_and(|lost| lost >= written && had_by(node, lost));
    acknowledged
        && (pruned_here
            || pruned_before_run
            || pruned_by_peers
            || added_later.contains(node)
            || !world.keepers.is_owed(node, entry.origin, written)
                && !retention::is_kept_for(facts, at, node, entry))
}
