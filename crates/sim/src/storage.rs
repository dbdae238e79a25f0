//! A machine's disk, and what the scenario does to it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use rille_log::{Archive, Commit, Disk, RETRY_PAUSE, SimDisk};
use rille_scenario::Scenario;
use rille_types::{NodeId, Time};

/// A node looks at the free space only now and then, so it may take this long to notice that there is room again.
const NOTICE_ROOM_WITHIN: Duration = Duration::from_secs(5);
/// A node without a budget may count a disk with so many free bytes as nearly full.
const LITTLE_ROOM: u64 = 2 << 20;
/// A few blocks that fail for 10 s count as damaged, so a spell that is longer than this takes whole files.
const LONGEST_FAILURE_OF_BLOCKS: Duration = Duration::from_secs(8);

pub struct Storage {
    disk: SimDisk,
    archive: Archive,
    /// Copies for later rollbacks, and when each was taken.
    snapshots: BTreeMap<usize, (Time, SimDisk)>,
    /// The usual time of an fsync, then those of the slow spells that are going on.
    sync_times: Vec<Duration>,
    /// Whether a budget gives cause to refuse writes.
    has_budget: bool,
    /// What its files may take. A budget that is lowered counts only once the node has had time to drain.
    most_bytes: u64,
    reads_fail_until: Time,
    full_spells: u32,
    unwritable_spells: u32,
    seems_full_until: Time,
    /// Whether an fsync is set to fail, and no failure has been put down to that yet.
    sync_will_fail: bool,
    counted_bytes: u64,
    rng: Pcg64Mcg,
}

impl Storage {
    pub fn new(scenario: &Scenario, me: NodeId, archive: &Archive) -> Self {
        let mut rng = scenario.rng("disk", me.0.into());
        Self {
            disk: SimDisk::sharing(rng.random(), archive),
            archive: archive.clone(),
            snapshots: BTreeMap::new(),
            sync_times: vec![scenario.sync],
            has_budget: scenario.nodes[me.index()].disk_budget.is_some(),
            most_bytes: scenario.nodes[me.index()].disk_budget.unwrap_or(u64::MAX),
            reads_fail_until: Time::ZERO,
            full_spells: 0,
            unwritable_spells: 0,
            seems_full_until: Time::ZERO,
            sync_will_fail: false,
            counted_bytes: 0,
            rng,
        }
    }

    pub fn disk(&self) -> Arc<dyn Disk> {
        Arc::new(self.disk.clone())
    }

    /// A copy of the disk as it is now.
    pub fn copy(&self) -> Arc<dyn Disk> {
        Arc::new(self.disk.snapshot())
    }

    pub fn sync_time(&self) -> Duration {
        self.sync_times.iter().copied().max().unwrap_or_default()
    }

    /// The bytes written to the device since the last call.
    pub fn take_written_bytes(&mut self) -> u64 {
        let total = self.disk.device_bytes();
        total - std::mem::replace(&mut self.counted_bytes, total)
    }

    /// A commit in flight gets some of the way, and all that is not synced is then kept, lost or torn.
    pub fn cut_power(&mut self, in_flight: Option<Commit>) {
        if let Some(commit) = in_flight {
            // Most commits are one write and one fsync. Those that start a segment take several more steps.
            let most_steps = if self.rng.random_bool(0.7) { 2 } else { 12 };
            self.disk.halt_after(self.rng.random_range(0..=most_steps));
            commit.run();
        }
        self.disk.crash(self.rng.random());
        self.sync_will_fail = false;
    }

    /// The process of a commit in flight is killed just before it, or just after.
    pub fn kill_during(&mut self, in_flight: Option<Commit>) {
        if let Some(commit) = in_flight.filter(|_| self.rng.random()) {
            commit.run();
        }
    }

    pub fn wipe(&mut self) {
        let empty = SimDisk::sharing(self.rng.random(), &self.archive);
        self.replace(empty);
    }

    pub fn snapshot(&mut self, number: usize, now: Time) {
        self.snapshots.insert(number, (now, self.disk.snapshot()));
    }

    /// Returns when the copy was taken.
    pub fn roll_back(&mut self, number: usize, file_by_file: bool) -> Time {
        let (taken, copy) =
            self.snapshots.remove(&number).expect("the timeline takes each copy before it is used");
        self.replace(if file_by_file { copy.copy_files() } else { copy });
        taken
    }

    fn replace(&mut self, disk: SimDisk) {
        disk.set_capacity(None);
        (self.counted_bytes, self.disk) = (disk.device_bytes(), disk);
    }

    pub fn slow_down(&mut self, sync: Duration) {
        self.sync_times.push(sync);
    }

    pub fn speed_up(&mut self, sync: Duration) {
        let index =
            self.sync_times.iter().rposition(|&time| time == sync).expect("a spell ends after it starts");
        self.sync_times.remove(index);
    }

    pub fn fail_next_sync(&mut self) {
        self.disk.fail_next_sync();
        self.sync_will_fail = true;
    }

    /// Starts or ends a spell in which all writes fail.
    pub fn fail_writes(&mut self, starts: bool) {
        self.unwritable_spells = if starts { self.unwritable_spells + 1 } else { self.unwritable_spells - 1 };
        self.disk.set_failing_writes(self.fails_writes());
    }

    pub fn fails_writes(&self) -> bool {
        self.unwritable_spells > 0
    }

    pub fn chown(&mut self) {
        self.disk.touch();
    }

    /// Makes reads fail: of all its files, or of some stretches of them. A start that waits for them uses up `length`.
    pub fn fail_reads(&mut self, length: Duration) {
        self.reads_fail_until = Time::NEVER;
        let is_patchy = length < LONGEST_FAILURE_OF_BLOCKS && self.rng.random_bool(0.7);
        let share = if self.rng.random() { 1.0 } else { 0.5 };
        for name in self.disk.list().unwrap_or_default() {
            let size = self.disk.open(&name).and_then(|file| file.size()).unwrap_or(0);
            let start = if is_patchy { self.rng.random_range(0..=size) } else { 0 };
            let end = if is_patchy && self.rng.random() { start + 1 } else { u64::MAX };
            if self.rng.random_bool(share) {
                self.disk.fail_reads(&name, start..end, length).expect("the file was listed");
            }
        }
        self.disk.fail_opens(if self.rng.random_bool(0.2) { self.rng.random_range(1..=20) } else { 0 });
    }

    pub fn mend_reads(&mut self, now: Time) {
        self.reads_fail_until = now + 3 * RETRY_PAUSE;
        self.disk.mend_reads();
    }

    /// Whether other files fill the disk, or its budget has been lowered to about what its own take, or less.
    pub fn is_cramped(&self, now: Time, budget: Option<u64>) -> bool {
        let little = || (self.disk.used() / 3).max(budget.map_or(LITTLE_ROOM, |budget| budget / 16));
        let has_room = self.full_spells > 0 && self.disk.free_space().is_ok_and(|free| free > little());
        now < self.seems_full_until && !has_room
            || budget.is_some_and(|budget| budget < self.most_bytes && self.disk.used() > budget / 4 * 3)
    }

    /// Whether reads fail, or have so lately that the node has yet to try them again.
    pub fn may_fail_reads(&self, now: Time) -> bool {
        now < self.reads_fail_until
    }

    pub fn allow(&mut self, budget: u64) {
        self.most_bytes = self.most_bytes.max(budget);
    }

    pub fn demand_room(&mut self, budget: Option<u64>) {
        (self.has_budget, self.most_bytes) = (false, budget.unwrap_or(u64::MAX));
    }

    /// What its files take and what they may, the first time that they take more.
    pub fn take_excess(&mut self) -> Option<(u64, u64)> {
        let used = (self.most_bytes < u64::MAX).then(|| self.disk.used())?;
        (used > self.most_bytes).then(|| (used, std::mem::replace(&mut self.most_bytes, u64::MAX)))
    }

    pub fn skip_syncs(&mut self) {
        self.disk.set_lying_sync(true);
    }

    pub fn damage(&mut self) {
        let place = self.disk.damage(self.rng.random());
        tracing::debug!("damaged {place:?}");
    }

    pub fn fill(&mut self, free: u64) {
        self.full_spells += 1;
        self.seems_full_until = Time::NEVER;
        self.disk.set_capacity(Some(self.disk.used() + free));
    }

    pub fn make_room(&mut self, now: Time) {
        self.full_spells -= 1;
        if self.full_spells == 0 {
            self.seems_full_until = now + NOTICE_ROOM_WITHIN;
            self.disk.set_capacity(None);
        }
    }

    /// Whether the node has cause to refuse a write for want of room.
    pub fn may_be_full(&self, now: Time) -> bool {
        self.has_budget || now < self.seems_full_until
    }

    /// Whether the scenario is to blame for the disk error that has just happened.
    pub fn explains_failure(&mut self) -> bool {
        self.full_spells > 0
            || self.fails_writes()
            || self.reads_fail_until == Time::NEVER
            || std::mem::take(&mut self.sync_will_fail)
    }
}
