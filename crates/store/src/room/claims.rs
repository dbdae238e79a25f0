//! Keeps claim messages from using up the room that claims need.
//!
//! A snapshot makes up for any of them, so a node keeps only the newest for absent teammates. And
//! one without room takes them in step with its neighbours, so that each stretch can be pruned before the next comes.
//!
//! Invariant: rounds never take the last room of a disk, in which the node starts and frees their messages. They wait instead.

use rille_claims::{Capacity, SNAPSHOT_SPACING, USUAL_ENTRY_BYTES};
use rille_log::{Log, RunNo};
use rille_types::{NodeId, NodeSet};
use rille_wire::intervals::Class;

use crate::{Run, Section, Store, table};

/// Teammates are told of a disk with less than this many bytes. More hold millions of names, which fill the memory first.
const SMALL_DISK: u64 = 4 << 30;

/// A commit of teammates' messages leads to at most so many times their size in votes and entries.
const ECHO_FACTOR: u64 = 4;
/// A batch of rounds may have this part of the reserve. A step of both lanes then fits in the room that rounds leave.
const BATCHES_IN_RESERVE: u64 = 128;
/// The room for several starts.
const ROOM_TO_START: u64 = 16 << 10;
/// About two frames.
const LEAST_INTAKE: u64 = 2 << 10;

/// The bytes of rounds that a node with this capacity can answer at once. A budget can be passed, and a disk cannot.
pub fn largest_batch(Capacity { budget, disk, .. }: Capacity) -> u64 {
    disk.map_or(u64::MAX, |_| Log::reserve_for(budget.unwrap_or(u64::MAX)) / BATCHES_IN_RESERVE)
}

/// The room of task names at which a node with this capacity can take no more.
fn most_room_of_tasks(Capacity { budget, disk, .. }: Capacity) -> u64 {
    // Most of an entry's room is used only while the checkpoints are rewritten, so claims stop at about twice the budget. A disk
    // cannot be passed as a budget can, so there names stop while the checkpoints can still be rewritten.
    let in_budget = budget.map_or(u64::MAX, |budget| budget.saturating_add(budget / 2));
    in_budget.min(disk.map_or(u64::MAX, |disk| disk / 4 * 3))
}

/// What the entries of the claims take, with their copies in the checkpoints.
pub fn count_room_of_tasks(log: &Log) -> u64 {
    table::tagged(log, table::CLAIMS).map(|(key, value)| room_of_entry(key, value)).sum()
}

/// A task is charged at once for what its renewal and its ending will add.
fn room_of_entry(key: &[u8], value: &[u8]) -> u64 {
    Log::room_for_entry(key.len() + value.len().max(USUAL_ENTRY_BYTES))
}

impl Store {
    /// What to tell teammates, who were last told `said`. A disk's figure has a margin, so that it seldom changes.
    pub fn capacity(&self, said: Capacity) -> Capacity {
        // It counts while this node is away, so it leaves out the records, which stop nobody else.
        let bytes = self.disk_for_names(0);
        let is_close = |said: &u64| (*said..=said + said / 2).contains(&bytes);
        let fresh = || Some(bytes / 64 * 63).filter(|_| bytes < SMALL_DISK);
        let disk = said.disk.filter(is_close).or_else(fresh).filter(|_| self.log.is_disk_the_limit());
        Capacity {
            budget: self.schema.team.disk_budget,
            disk,
            is_filled: disk.is_some() && self.do_names_fill_disk(),
        }
    }

    /// Whether a teammate with this capacity has room for one more name. Its records stop the others only while it is in reach.
    pub fn has_room_for_name(&self, node: NodeId, capacity: Capacity) -> bool {
        self.room.of_tasks <= most_room_of_tasks(capacity)
            && (!capacity.is_filled || self.out_of_reach().contains(node))
    }

    fn do_names_fill_disk(&self) -> bool {
        let fill = |lasting| {
            self.room.of_tasks
                > most_room_of_tasks(Capacity {
                    disk: Some(self.disk_for_names(lasting)),
                    ..Capacity::default()
                })
        };
        // Adding up the lasting bytes takes long.
        self.log.is_disk_the_limit()
            && (fill(0) || self.is_tight(0) && fill(self.log.used()) && fill(self.lasting_bytes()))
    }

    /// Their checkpoints must be rewritten without the part of the reserve that is only for commits. Between rewrites they take half
    /// as much, beside the whole reserve and the tail's room, or no segment is sealed. A few names fit in any case.
    fn disk_for_names(&self, lasting: u64) -> u64 {
        let (disk, kept) = (self.log.share_of_disk().saturating_sub(lasting), self.log.kept_reserve());
        disk.saturating_sub(kept).min(disk.saturating_sub(3 * kept).saturating_mul(2).max(kept)).max(disk / 8)
    }

    /// What the log has, and may still take.
    pub(super) fn disk_bytes(&self) -> u64 {
        self.log.room().saturating_add(self.log.used())
    }

    /// How much of a run nobody needs any more, once it has been read here.
    pub(super) fn unowed_end(&self, no: RunNo) -> u64 {
        if !self.may_drop(no) {
            return 0;
        }
        // An entry's room is five times its size, so this much has a snapshot.
        let enough = SNAPSHOT_SPACING * 3 / 2 + self.room.of_tasks;
        let old = (self[no].name.kind == self.schema.claims).then(|| {
            let kept = if self.has_room(Class::MissionCritical) { enough } else { self.claims_window() };
            self.acked_in_range(no).min(self[no].durable().saturating_sub(kept))
        });
        self.acked_by_all(no).max(old.unwrap_or(0)).max(self.passed_by_observer(no))
    }

    /// The offset from which received claim messages are refused for want of room, if there is one.
    pub(super) fn claims_limit(&self, no: RunNo) -> Option<u64> {
        let run = &self[no];
        let in_step =
            || self.acked_in_range(no).clamp(run.pruned, run.prefix().max(run.pruned)) + self.claims_window();
        match () {
            () if !self.is_full(Class::MissionCritical) => None,
            // A window may pass any budget, since it has the votes that free it.
            () if !self.log.is_disk_the_limit() => Some(in_step()),
            () if self.lacks_room_for_rounds() => Some(run.prefix()),
            // A disk cannot be passed, so no window comes before the last is pruned. That paces this node's rounds too.
            () => {
                let windows = run.pruned + 2 * (self.claims_window() + SNAPSHOT_SPACING);
                let part = self.sure_room_for_rounds() / ECHO_FACTOR / self.schema.team.nodes.len() as u64;
                Some(in_step().min(windows).min(run.durable().max(run.pruned) + part.max(LEAST_INTAKE)))
            }
        }
    }

    /// Whether the disk is so full that this node starts no round, and takes no teammate's.
    pub fn lacks_room_for_rounds(&self) -> bool {
        self.log.is_disk_the_limit() && self.sure_room_for_rounds() == 0
    }

    fn sure_room_for_rounds(&self) -> u64 {
        self.room_for_rounds().min(self.log.sure_room().saturating_sub(ROOM_TO_START))
    }

    fn room_for_rounds(&self) -> u64 {
        self.log.room().saturating_sub(self.room_kept_from_urgent() / 2)
    }

    /// A commit must fit in the disk's free space, or else in the reserve, and leave some to rounds. A budget can be passed.
    pub fn largest_claims_message(&self) -> u64 {
        let free = self.log.free_space();
        let fitting = free.max(self.log.room().saturating_sub(free)).min(self.room_for_rounds() / 2);
        if self.log.is_disk_the_limit() { fitting } else { u64::MAX }
    }

    /// Sets or removes an entry of the claims.
    pub fn save_claims(&mut self, key: &[u8], value: Option<&[u8]>) {
        let room = |value: Option<&[u8]>| value.map_or(0, |value| room_of_entry(key, value));
        let before = room(self.log.get(&table::key(table::CLAIMS, key)));
        match value {
            Some(value) => self.save_bytes(Section::Claims, key, value),
            None => self.delete(Section::Claims, key),
        }
        self.room.of_tasks = self.room.of_tasks + room(value) - before;
        self.charge_claims(before, room(value));
    }

    /// Whether a task with a new name must be refused. Its entry would stay for good, and take the room in which the
    /// team retires a node or hands tasks back. Messages alone never cause this, since they can be pruned.
    pub fn are_tasks_too_many(&self) -> bool {
        let table = self.room.of_tasks;
        if self.do_names_fill_disk() {
            return true;
        }
        let is_spent = self.is_overdrawn() || self.is_full(Class::Claims);
        let Some(budget) = self.schema.team.disk_budget.filter(|_| is_spent) else {
            return false;
        };
        table > budget / 4
            && table + self.lasting_bytes()
                > most_room_of_tasks(Capacity { budget: Some(budget), ..Capacity::default() })
    }

    /// The bytes of records that are owed, and of values.
    fn lasting_bytes(&self) -> u64 {
        let lasting = |(no, run): (RunNo, &Run)| {
            let from = if self.schema.is_tabled(run.name.kind) { 0 } else { self.acked_by_all(no) };
            self.log.held(no).iter().map(|held| held.end.saturating_sub(held.start.max(from))).sum::<u64>()
        };
        self.runs().filter(|(_, run)| run.name.kind != self.schema.claims).map(lasting).sum()
    }

    /// Takes the `disk_budget` that each teammate has said it has.
    pub fn set_budgets(&mut self, budgets: impl Iterator<Item = (NodeId, u64)>) {
        self.room.budgets = budgets.collect();
    }

    /// The least of those and this node's.
    pub(crate) fn least_budget_in_team(&self) -> Option<u64> {
        self.schema.team.disk_budget.into_iter().chain(self.room.budgets.values().copied()).min()
    }

    /// Says which nodes are neighbours now.
    pub fn set_in_range(&mut self, nodes: NodeSet) {
        self.room.in_range = nodes;
    }

    fn acked_in_range(&self, no: RunNo) -> u64 {
        self.acked_by(no, self.teammates() & self.room.in_range)
    }

    fn claims_window(&self) -> u64 {
        let of_disk = if self.log.is_disk_the_limit() { self.disk_bytes() / 8 } else { u64::MAX };
        self.largest_record().min(of_disk) / 4 / self.schema.team.nodes.len() as u64
    }
}
