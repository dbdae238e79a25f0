//! Group commits, and all that must wait for one (P1).

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use rille_bulk::LoggedProbes;
use rille_log::{Commit, Committed};
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::{Class, ms};

use super::Node;
use super::write::Accepted;
use crate::{Coders, Notice};

/// How long changes may wait that a restart would simply make again.
pub const LAZY: Duration = Duration::from_secs(5);

/// How long received bytes may wait. Each commit wears the flash, and on a rover one usually comes sooner anyway.
fn delay(class: Class) -> Duration {
    match class {
        Class::Claims => Duration::ZERO,
        Class::MissionCritical => ms(100),
        Class::Key => ms(250),
    }
}

const LONGEST_REST: Duration = ms(100);

/// How long received bytes leave the disk alone after a commit: not at all if it was quick, and soon a pose's period,
/// so that they ride in the next pose's commit. That takes a fifth of the commits off a disk that is overloaded.
fn rest_after(took: Duration) -> Duration {
    (took.saturating_sub(ms(6)) * 20).min(LONGEST_REST)
}

#[derive(Default)]
pub struct Commits {
    due: Option<Time>,
    rested_at: Time,
    /// News that must not be told before what is staged now is durable.
    notices: Vec<Notice>,
    /// The claims that are answered then, unless their callers have left, each with its fencing number.
    grants: Vec<(u64, u64)>,
    /// The neighbours that have [prompted](super::prompts) for it.
    prompters: NodeSet,
    running: Option<Running>,
}

struct Running {
    started: Time,
    ranges: rille_store::Staged,
    urgent: rille_urgent::AfterCommit,
    writes: Vec<Accepted>,
    notices: Vec<Notice>,
    grants: Vec<(u64, u64)>,
    prompters: NodeSet,
    probes: LoggedProbes,
}

impl Commits {
    pub fn due(&self) -> Time {
        self.due.filter(|_| self.running.is_none()).unwrap_or(Time::NEVER)
    }

    /// Has a commit start within `delay`, or as soon after that as the running one ends.
    pub fn within(&mut self, now: Time, delay: Duration) {
        self.due = Some(self.due.unwrap_or(Time::NEVER).min(now + delay));
    }

    /// Has a commit start in time for staged bytes of a class, which no application here waits for.
    pub fn in_time_for(&mut self, now: Time, class: Class) {
        // The end of a running commit sets the rest, and asks again.
        let rest = if self.running.is_some() { LONGEST_REST } else { self.rested_at - now };
        self.within(now, delay(class).max(rest));
    }

    /// Has a commit start as soon as for a claim, after which `node` is told what this one has.
    pub fn take_prompt(&mut self, now: Time, node: NodeId) {
        self.prompters.insert(node);
        self.in_time_for(now, Class::Claims);
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// The writes in the running commit.
    pub fn writes(&self) -> impl Iterator<Item = &Accepted> {
        self.running.iter().flat_map(|running| &running.writes)
    }

    pub fn hand_over_after(&mut self, now: Time, call: u64, fence: u64) {
        self.grants.push((call, fence));
        self.within(now, Duration::ZERO);
    }

    pub fn tell_after(&mut self, now: Time, notice: Notice) {
        self.notices.push(notice);
        self.within(now, Duration::ZERO);
    }
}

impl Node {
    /// The commit to run now, if any. `wall_ms` is the Unix time, which no promise rests on.
    pub fn poll_commit(&mut self, now: Time, wall_ms: u64) -> Option<Commit> {
        if self.commits.due() > now {
            return None;
        }
        self.store.run_clock(now, wall_ms);
        self.note_subscribed();
        self.stamp_roster();
        self.begin_commands_commit(now);
        let writes = self.writer.stage(&mut self.store, self.urgent.is_active(now, &self.links));
        writes.iter().for_each(|write| write.note_urgent(now, &mut self.store, &mut self.urgent));
        self.commits.due = self.writer.has_backlog().then_some(now);
        self.commits.running = Some(Running {
            started: now,
            ranges: self.store.take_staged(),
            urgent: self.urgent.begin_commit(now, &mut self.store),
            writes,
            notices: std::mem::take(&mut self.commits.notices),
            grants: std::mem::take(&mut self.commits.grants),
            prompters: std::mem::take(&mut self.commits.prompters),
            probes: self.bulk.probes.take_logged(),
        });
        self.counters.commits += 1;
        Some(self.store.begin_commit(wall_ms))
    }

    /// Has the next commit start at once, and save what would otherwise wait. The driver calls this before it stops.
    pub fn flush(&mut self, now: Time) {
        self.give_up_claims(now);
        self.store.save_acks();
        self.store.save_known_ends(self.store.teammates());
        self.note_clean_stop();
        if self.urgent.prepare_to_stop() || self.store.has_uncommitted() {
            self.commits.within(now, Duration::ZERO);
        }
    }

    /// The coding that the running commit's time-sensitive records need. What is left when it ends is done on this thread.
    pub fn coders(&self) -> Coders {
        self.commits.writes().flat_map(Accepted::coders).collect()
    }

    /// After an error, fail every open call, drop the node and open it again as a new boot.
    pub fn handle_commit(&mut self, now: Time, outcome: Committed) -> io::Result<()> {
        self.store.finish_commit(outcome)?;
        let Running { started, ranges, urgent, writes, notices, grants, prompters, probes } =
            self.commits.running.take().expect("a running commit");
        self.commits.rested_at = now + rest_after(now - started);
        self.store.ceiling.note_commit(now, now - started);
        self.store.note_living(now, &ranges);
        let mut grown = self.store.settle(ranges);
        // The commit may have freed the room that their values wait for.
        let freed = self.store.values.finish_commit().chain(self.store.enterable());
        grown.extend(freed.filter(|no| !grown.contains(no)).collect::<BTreeSet<_>>());
        self.urgent.settle(now, urgent);
        for write in writes {
            self.finish_write(now, write);
        }
        self.notices.extend(notices);
        grants.into_iter().for_each(|(call, fence)| self.hand_over_grant(now, call, fence));
        self.finish_commands_commit(now);
        self.runs_grew(now, &grown);
        self.check_waits(&grown);
        let (bulk, cx) = self.bulk(now);
        bulk.answer_logged(&cx, probes);
        for node in prompters.iter().filter(|node| self.bulk.tell_at_once(now, &self.store, *node)) {
            self.prompts.unanswered.insert(node);
        }
        if self.store.wants_upkeep() {
            self.commits.within(now, Duration::ZERO);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn received_claims_wait_only_after_a_slow_commit_and_never_hold_up_a_write() {
        for (took, wait) in [(5, 0), (8, 40), (30, 100)] {
            let mut commits = Commits { rested_at: Time::ZERO + rest_after(ms(took)), ..Commits::default() };
            commits.in_time_for(Time::ZERO, Class::Claims);
            assert_eq!(commits.due(), Time::ZERO + ms(wait));
            commits.within(Time::ZERO, Duration::ZERO);
            assert_eq!(commits.due(), Time::ZERO);
        }
    }
}
