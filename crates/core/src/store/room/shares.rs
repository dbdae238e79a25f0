//! Shares out the last of the disk. Bulk stops first, so that poses, warnings and claims go on.
//!
//! From the top down, the room is for: own records; teammates' records in step; the [`Transit`](crate::store::Transit), which
//! lets full nodes drain; time-sensitive records; claims. Nothing takes room from a part below its own.
//! A large segment raises the log's reserve after its write was accepted, so only key records allow for that. Mission-critical
//! writes also reach into the second part, so that teammates' key records cannot stop them.

use std::collections::BTreeMap;

use rille_log::{Log, RunNo};
use rille_types::{MAX_RECORD_BYTES, NodeId, NodeSet, TypeId};

use crate::intervals::Class;
use crate::store::Store;
use crate::wire::RunName;

/// Pruning starts when a quarter of a budget is left, or this much, so that writes seldom have to wait for it.
const MOST_HEADROOM: u64 = 256 << 20;

/// What a value's table entry takes beside its key. A checksum and a long run add a few, which the margin of a
/// record's own charge covers.
const ENTRY_BYTES: usize = 26;

/// Own values are entered whatever the room, if so few bytes of them are left.
const FEW_BYTES: u64 = 16 << 10;

/// What kept the last pruning from freeing more.
#[derive(Default)]
pub struct Obstacles {
    /// For each teammate, the bytes that it has yet to acknowledge.
    pub owed: BTreeMap<NodeId, u64>,
    /// For each type, the bytes that nobody is owed, but that a named cursor or a subscriber has yet to pass.
    pub unread: BTreeMap<TypeId, u64>,
    /// Where such a reader was last found to stand before a whole record.
    pub readable_at: BTreeMap<RunNo, u64>,
    /// For each run, the bytes that were last found to stay only for an open [window](Store::is_window_passed).
    pub in_windows: BTreeMap<RunNo, u64>,
}

impl Store {
    /// The room that writes of a class must leave.
    pub fn room_kept_from(&self, class: Class) -> u64 {
        match class {
            Class::Claims => 0,
            Class::MissionCritical => self.least_room() + self.transit_room() + self.step_room() / 2,
            Class::Key => {
                self.log.reserve() + self.log.least_reserve() / 4 + self.transit_room() + self.step_room()
            }
        }
    }

    /// The room that time-sensitive records must leave, for claims.
    pub fn room_kept_from_urgent(&self) -> u64 {
        self.log.least_reserve() / 8
    }

    /// The room that a deletion must leave. It frees some only once upkeep has followed, and poses go on meanwhile.
    pub fn room_kept_from_deletion(&self) -> u64 {
        2 * self.room_kept_from_urgent()
    }

    /// The same for a copy of a held value, which frees its original. Of a full disk, other programs may take that room.
    pub fn room_kept_from_copies(&self) -> u64 {
        if self.log.is_disk_the_limit() { self.least_room() } else { self.room_kept_from_deletion() }
    }

    /// The largest payload that a full teammate with a disk like this one can still take.
    ///
    /// Without a budget nobody has agreed to set much room aside, so a small disk keeps half as much.
    pub fn largest_record(&self) -> u64 {
        let of_disk = || self.disk_bytes() / 8;
        self.schema.team.disk_budget.map_or_else(of_disk, |budget| budget / 4).min(MAX_RECORD_BYTES as u64)
    }

    /// Whether records of a class may be written.
    pub fn has_room(&self, class: Class) -> bool {
        self.log.room() > self.room_kept_from(class)
    }

    /// Whether key records will still fit when pruning has had a few more turns.
    pub fn has_room_to_spare(&self) -> bool {
        self.log.room() > self.room_kept_from(Class::Key) + self.headroom() / 4
    }

    /// Whether no records of a class may be received, not even in transit.
    pub fn is_full(&self, class: Class) -> bool {
        self.log.room() <= if class == Class::Claims { 0 } else { self.least_room() }
    }

    /// Has compaction work for the room that writes need, and returns whether to prune too. `refused`: the largest write
    /// that has just been refused.
    ///
    /// Without a budget, history is kept until it is in the way.
    pub fn make_room(&mut self, refused: u64) -> bool {
        self.repay_overdraft();
        self.log.want_room(self.room_kept_from(Class::Key) + refused);
        self.log.room() < self.room_kept_from(Class::Key) + self.headroom().max(refused)
    }

    /// How long before key records would be refused pruning starts, in bytes.
    fn headroom(&self) -> u64 {
        let budget = self.schema.team.disk_budget;
        budget.map_or(self.log.least_reserve(), |budget| (budget / 4).min(MOST_HEADROOM))
    }

    /// The offset from which received bytes of a run are refused for want of room, if there is one.
    pub fn limit(&self, no: RunNo) -> Option<u64> {
        let class = Class::of(&self.schema, self[no].name.kind);
        if class == Class::Claims {
            return self.claims_limit(no);
        } else if self.has_room(class) {
            return None;
        }
        // The holes before any byte that is taken must still fit.
        let fitting = self[no].prefix() + self.log.room().saturating_sub(self.least_room());
        Some(self.intake_end(no, class).min(fitting))
    }

    /// The room that the table entry of a value takes, with its copies in the checkpoints.
    pub fn room_for_key(key: &str) -> u64 {
        Log::room_for_entry(key.len() + ENTRY_BYTES)
    }

    /// Whether a run's next value must wait to be entered, because its key is new and the table cannot grow. Only this
    /// boot's writes have paid for their entries.
    pub(in crate::store) fn must_wait_for_room(&mut self, no: RunNo, key: &str) -> bool {
        let (run, RunName { kind, origin, .. }) = (&self[no], self[no].name);
        let must_wait = self.is_table_full()
            && !self.is_of_this_boot(no, run.applied + 1)
            && (origin != self.me || run.durable() - run.applied > FEW_BYTES)
            && self.current(kind, key, origin).is_none()
            && self.values_of_deleted(kind, key).is_empty();
        self.waiting_for_room.extend(must_wait.then_some(no));
        must_wait
    }

    fn is_table_full(&self) -> bool {
        self.log.room() <= self.log.least_reserve() / 2 + self.log.room_for_checkpoints()
    }

    /// The runs of a type whose values wait for room in the table.
    pub fn unentered(&self, kind: TypeId) -> impl Iterator<Item = RunNo> {
        self.waiting_for_room.iter().copied().filter(move |no| self[*no].name.kind == kind)
    }

    /// Whether an application may know of such a value: as its writer, or from a boot whose last entries a crash has taken.
    pub fn may_have_shown_unentered(&self, kind: TypeId) -> bool {
        self.unentered(kind).any(|no| {
            self[no].name.origin == self.me
                || self.unentered_at_start.get(&no).is_some_and(|end| self[no].applied < *end)
        })
    }

    /// Whether held writes of a type are among them.
    pub(in crate::store) fn has_unentered_held(&self, kind: TypeId) -> bool {
        self.unentered(kind).any(|no| self.held_from(no) < u64::MAX)
    }

    /// The runs whose values have waited for room, if there is some now.
    pub fn enterable(&self) -> impl Iterator<Item = RunNo> {
        self.waiting_for_room.iter().copied().filter(|_| !self.is_table_full())
    }

    /// The bytes that the last pruning has left only for readers.
    pub fn unread_bytes(&self) -> u64 {
        self.obstacles.unread.values().sum()
    }

    /// In words, what takes the room and what would free it. This node or a neighbour hears the `reachable` teammates.
    pub fn why_full(&self, reachable: NodeSet) -> String {
        let (owed, team, unread) = (&self.obstacles.owed, &self.schema.team, self.unread_bytes());
        // Those that are owed far less than another hold nothing up.
        let most = owed.values().copied().max().unwrap_or(0);
        let creditors: NodeSet = owed.keys().copied().filter(|node| owed[node] > most / 2).collect();
        let debt = |nodes: NodeSet| {
            let bytes = nodes.iter().map(|node| owed[&node]).max()?;
            Some(format!("{bytes} bytes are owed to {}", self.schema.names(nodes)))
        };
        let budget = team.disk_budget.filter(|_| !self.log.is_disk_the_limit());
        let causes = [
            debt(creditors - reachable).map(|debt| {
                format!("{debt}, out of range: bring them into range, and retire only those that are gone for good.")
            }),
            debt(creditors & reachable).map(|debt| format!("{debt}, in range, and are freed as they arrive there.")),
            (unread > 0)
                .then(|| format!("{unread} bytes are unread: delete named cursors that nobody reads.")),
            Some(match budget {
                _ if self.log.lacks_files() => "The disk has no inodes left: delete other files.".into(),
                Some(budget) => {
                    format!("Rille takes {} bytes of a `disk_budget` of {budget}, and keeps room for more urgent records and for draining.", self.log.used())
                }
                None => {
                    format!("Rille takes {} bytes, and other files the rest of the disk.", self.log.used())
                }
            }),
        ];
        let left_out = self.left_out_bytes().into_iter().map(|(name, bytes)| {
            format!(
                "{bytes} bytes are records of the type {name:?}, which the team file no longer has: put it back until \
                 they are delivered, read or deleted."
            )
        });
        left_out.chain(causes.into_iter().flatten()).collect::<Vec<_>>().join(" ")
    }

    /// An eighth more than the largest record covers the log's framing of the smallest frames' bytes.
    pub(super) fn transit_room(&self) -> u64 {
        self.largest_record() * 9 / 8
    }

    /// The room that not even a transit may take.
    pub(super) fn least_room(&self) -> u64 {
        self.log.least_reserve() + self.log.room_for_checkpoints()
    }

    /// The room in which a node takes a little more of each run than everybody has. Small records then flow from all
    /// origins at once, which mixes better than one transit. Parts of large ones can jam it, and the transit clears that.
    pub(super) fn step_room(&self) -> u64 {
        self.largest_record() / 4
    }
}
