//! Commands are handed over at most once, to their addressee, and in time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rille_commands::{Appetite, Inbox, Next, command_key};
use rille_core::{CallId, Node, Notice, SentCommand};
use rille_log::SimDisk;
use rille_types::{BootId, NodeId, Policy, Time, TypeId};

use crate::false_alarms::{chown, copy_over};
use crate::team::Script;

const EXPIRY: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
enum Fault {
    Kill,
    PowerCut,
    Emptied,
    NewLog,
    Copied,
    Announced,
    Unnoticed,
    /// A kill and `chown -R`.
    Chown,
    /// `cp -a` of the backup over the files, which leaves the same signs.
    CopiedOver,
}

const DISK_FAULTS: [Fault; 4] = [Fault::Emptied, Fault::NewLog, Fault::Copied, Fault::Announced];

/// A team in which every node serves, as its daemon would. Each step asserts the promises.
struct Serving {
    team: Script,
    kind: TypeId,
    inboxes: BTreeMap<usize, Inbox>,
    expiry: Duration,
    /// How long a program works on a command, and until when each node's is busy.
    work: Duration,
    busy_until: Vec<Time>,
    /// The percentage of the frames that are lost.
    loss: u64,
    backups: Vec<SimDisk>,
    /// The caller, the addressee and the deadline of each command. Its payload is its place here.
    sent: Vec<(usize, usize, Time)>,
    last_call: Option<(usize, CallId)>,
    /// By their places: the commands that have yet to be saved, and those whose callers wait.
    unsaved: BTreeMap<usize, (CallId, BootId)>,
    awaited: BTreeMap<usize, SentCommand>,
    handed: Vec<usize>,
    /// Those that were marked as perhaps having run.
    marked: Vec<usize>,
    /// Only then may one come twice.
    may_repeat_marked: bool,
    /// How far the wall clocks are ahead.
    clock_lead_ms: u64,
}

impl Serving {
    fn new(size: usize, expiry: Duration) -> Self {
        Self::of(Script::new(size, None), expiry)
    }

    /// Its files have birth times.
    fn with_file_times(size: usize) -> Self {
        let mut team = Script::new(size, None);
        team.disks.iter().for_each(SimDisk::keep_times);
        (0..size).for_each(|node| team.restart(node));
        Self::of(team, EXPIRY)
    }

    fn of(mut team: Script, expiry: Duration) -> Self {
        let size = team.nodes.len();
        let kind = team.add_urgent_type(Policy::All, expiry);
        team.slow_commits = true;
        team.run(2);
        let backups = team.disks.iter().map(SimDisk::snapshot).collect();
        Self {
            team,
            kind,
            inboxes: BTreeMap::new(),
            expiry,
            work: Duration::ZERO,
            busy_until: vec![Time::ZERO; size],
            loss: 0,
            backups,
            sent: Vec::new(),
            last_call: None,
            unsaved: BTreeMap::new(),
            awaited: BTreeMap::new(),
            handed: Vec::new(),
            marked: Vec::new(),
            may_repeat_marked: false,
            clock_lead_ms: 0,
        }
    }

    fn call(&mut self, from: usize, to: usize, timeout: Duration) {
        let (key, payload) = (command_key(&self.team.team.nodes[to], timeout), self.sent.len().to_le_bytes());
        let made_after = self.team.nodes[from].last_boot_of(NodeId(to as u8));
        let call = self.team.call_write(from, self.kind, &[(&key, &payload)]).unwrap();
        self.last_call = Some((from, call));
        self.unsaved.insert(self.sent.len(), (call, made_after));
        self.sent.push((from, to, self.team.now + timeout.min(self.expiry)));
    }

    /// Has the callers of the commands that have been saved wait for them.
    fn begin_waits(&mut self) {
        self.unsaved.retain(|&number, &mut (call, made_after)| {
            let (from, to, deadline) = self.sent[number];
            let saved = self.team.notices[from].iter().rev().find_map(|it| match it {
                Notice::Saved(saved, receipts) if *saved == call => Some(receipts[0].id),
                _ => None,
            });
            let Some(id) = saved else { return true };
            let command = SentCommand { id, robot: NodeId(to as u8), made_after, deadline };
            self.team.nodes[from].begin_command_wait(self.team.now, command);
            self.awaited.insert(number, command);
            false
        });
    }

    fn give_up(&mut self, number: usize) {
        let command = self.awaited.remove(&number).expect("its caller waits");
        self.team.nodes[self.sent[number].0].end_command_wait(self.team.now, command);
    }

    fn finish_saving(&mut self) {
        let Some((node, call)) = self.last_call.take() else { return };
        while !self.team.notices[node]
            .iter()
            .any(|it| matches!(it, Notice::Saved(saved, _) if *saved == call))
        {
            self.run(2);
        }
    }

    fn run(&mut self, millis: u64) {
        let end = self.team.now + Duration::from_millis(millis);
        while self.team.now < end {
            self.team.wall_ms = self.team.now.0 / 1_000 + self.clock_lead_ms;
            self.team.run_lossy(1, self.loss, self.team.now.0);
            self.begin_waits();
            (0..self.team.nodes.len()).for_each(|node| self.serve(node));
        }
    }

    fn serve(&mut self, me: usize) {
        let (now, team, node) = (self.team.now, &self.team.team, &mut self.team.nodes[me]);
        let (id, kind) = (NodeId(me as u8), self.kind);
        let inbox = self.inboxes.entry(me).or_insert_with(|| Inbox::open(team, id, node, now, kind).unwrap());
        if now < self.busy_until[me] {
            inbox.prepare(node, now, Appetite::Busy).unwrap();
        } else if let Next::Taken(command) = inbox.next(node, now).unwrap() {
            self.busy_until[me] = now + self.work;
            let number = usize::from_le_bytes(command.payload[..].try_into().unwrap());
            let (caller, addressee, deadline) = self.sent[number];
            assert!(me == addressee && command.deadline <= deadline, "command {number} is astray or late");
            self.marked.extend(command.may_have_run.then_some(number));
            let may_repeat = command.may_have_run && self.may_repeat_marked;
            assert!(may_repeat || !self.handed.contains(&number), "command {number} comes twice");
            let is_later =
                |other: &usize| *other > number && (self.sent[*other].0, self.sent[*other].1) == (caller, me);
            assert!(!self.handed.iter().any(is_later), "command {number} comes after a later one");
            self.handed.push(number);
        }
    }

    /// The node's callers outlast the fault, and wait again.
    fn strike(&mut self, node: usize, fault: Fault) {
        self.restart(node, fault);
        self.unsaved.retain(|number, _| self.sent[*number].0 != node);
        for (_, command) in self.awaited.iter().filter(|(number, _)| self.sent[**number].0 == node) {
            self.team.nodes[node].begin_command_wait(self.team.now, *command);
        }
    }

    fn restart(&mut self, node: usize, fault: Fault) {
        self.inboxes.remove(&node);
        let disk = match fault {
            Fault::Kill => return self.team.restart_process(node),
            Fault::PowerCut => return self.team.restart(node),
            Fault::Chown => return chown(&mut self.team, node),
            Fault::CopiedOver => return copy_over(&mut self.team, node, &self.backups[node]),
            Fault::Emptied | Fault::NewLog => SimDisk::new(self.team.now.0),
            Fault::Copied => self.backups[node].copy_files(),
            Fault::Announced | Fault::Unnoticed => self.backups[node].snapshot(),
        };
        let (team, me, shared) = (&self.team.team, NodeId(node as u8), Arc::new(disk.clone()));
        match fault {
            Fault::NewLog => Node::format(team, me, shared).unwrap(),
            Fault::Announced => Node::mark_restored(team, me, shared).unwrap(),
            _ => {}
        }
        self.team.replace_disk(node, disk);
    }

    fn stop_cleanly(&mut self, node: usize) {
        self.team.nodes[node].flush(self.team.now);
        self.run(200);
        self.backups[node] = self.team.disks[node].snapshot();
        self.strike(node, Fault::Kill);
    }

    /// Sends node 1 a command while it is off.
    fn call_a_sleeper(&mut self, timeout: Duration, waking: Fault) {
        self.team.group(&[0, 2]);
        self.call(0, 1, timeout);
        self.run(3_000);
        self.strike(1, waking);
        self.team.group(&[0, 1, 2]);
        self.run(3_000);
    }
}

#[test]
fn a_command_waits_for_a_sleeper_until_its_deadline() {
    let mut serving = Serving::new(3, EXPIRY);
    for (timeout, waking) in [(10, Fault::PowerCut), (3, Fault::PowerCut), (1_000, Fault::Kill)] {
        serving.call_a_sleeper(Duration::from_secs(timeout), waking);
    }
    assert_eq!(serving.handed, [0, 2]);
}

#[test]
fn after_a_disk_fault_only_the_commands_come_that_have_not_yet() {
    for fault in DISK_FAULTS {
        let mut serving = Serving::new(3, EXPIRY);
        serving.call(0, 1, EXPIRY);
        serving.run(500);
        serving.strike(1, fault);
        serving.run(1_000);
        serving.call(2, 1, EXPIRY);
        serving.run(1_000);
        // This boot finds an intact disk, which has never had the first command.
        serving.call_a_sleeper(EXPIRY, Fault::PowerCut);
        serving.run(EXPIRY.as_millis() as u64);
        serving.call_a_sleeper(EXPIRY, Fault::PowerCut);
        assert_eq!(serving.handed, [0, 1, 2, 3], "{fault:?}");
    }
}

#[test]
fn no_command_comes_twice_late_or_astray_under_random_faults() {
    let (mut sent, mut handed) = (0, 0);
    for seed in 0..std::env::var("RILLE_COMMAND_SEEDS").map_or(60, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        let (mut serving, mut rng) = (Serving::new(4, EXPIRY), rand_pcg::Pcg64::seed_from_u64(seed));
        for _ in 0..120 {
            let (node, other) = (rng.random_range(0..4), rng.random_range(0..4));
            match rng.random_range(0..20) {
                0 => serving.strike(node, DISK_FAULTS[other]),
                1 | 2 => serving.strike(node, [Fault::Kill, Fault::PowerCut][other % 2]),
                3 => serving.backups[node] = serving.team.disks[node].snapshot(),
                4..=6 => serving.team.cut.extend([(node, other), (other, node)]),
                7 => serving.team.cut.clear(),
                _ => serving.call(node, other, Duration::from_millis(rng.random_range(1..200_u64).pow(2))),
            }
            serving.run(rng.random_range(0..30_u64).pow(2));
        }
        (sent, handed) = (sent + serving.sent.len(), handed + serving.handed.len());
    }
    assert!(handed * 10 > sent * 8, "only {handed} of {sent} commands have come");
}

#[test]
fn a_short_timeout_works_on_a_type_that_lives_for_a_day() {
    let mut serving = Serving::new(2, Duration::from_secs(86_400));
    for caller in 0..2 {
        serving.call(caller, 1, Duration::from_millis(300));
        serving.run(300);
    }
    assert_eq!(serving.handed, [0, 1]);
}

#[test]
fn a_command_from_a_callers_lost_disk_does_not_follow_a_later_one() {
    for (fault, restarts) in
        DISK_FAULTS.into_iter().chain([Fault::Unnoticed]).flat_map(|it| [(it, false), (it, true)])
    {
        let mut serving = Serving::new(3, EXPIRY);
        serving.team.group(&[0, 2]);
        serving.call(0, 1, EXPIRY);
        serving.run(1_000);
        serving.strike(0, fault);
        serving.team.group(&[0, 1]);
        serving.call(0, 1, EXPIRY);
        serving.run(3_000);
        if restarts {
            serving.strike(1, Fault::PowerCut);
        }
        serving.team.group(&[0, 1, 2]);
        serving.run(8_000);
        assert_eq!(serving.handed, [1], "{fault:?}");
    }
}

#[test]
fn a_command_does_not_come_again_after_a_fault_that_the_first_teammate_knows_nothing_of() {
    for fault in [Fault::Unnoticed, Fault::NewLog] {
        let mut serving = Serving::new(3, EXPIRY);
        serving.call(0, 1, EXPIRY);
        serving.run(1_000);
        serving.team.group(&[1, 2]);
        serving.strike(1, fault);
        serving.strike(2, Fault::Emptied);
        serving.run(3_000);
        serving.team.group(&[0, 1, 2]);
        for _ in 0..2 {
            serving.run(5_000);
            serving.strike(1, Fault::Kill);
        }
        assert_eq!(serving.handed, [0], "{fault:?}");
    }
}

#[test]
fn a_command_does_not_come_again_at_whatever_moment_its_robot_is_cut_off_and_restored() {
    for (millis, restarts) in (0..60).step_by(4).chain([1_000]).flat_map(|it| [(it, false), (it, true)]) {
        let mut serving = Serving::new(3, EXPIRY);
        serving.call(0, 1, EXPIRY);
        serving.run(millis);
        serving.team.group(&[1, 2]);
        serving.strike(1, Fault::Unnoticed);
        serving.run(4_000);
        if restarts {
            serving.strike(0, Fault::Kill);
        }
        serving.team.group(&[0, 1, 2]);
        serving.call(0, 1, EXPIRY);
        serving.run(5_000);
        assert_eq!(serving.handed.last(), Some(&1), "after {millis} ms");
    }
}

#[test]
fn a_mule_does_not_bring_a_restored_robot_its_command_again() {
    let mut serving = Serving::new(3, EXPIRY);
    serving.team.group(&[0, 2]);
    serving.call(0, 1, EXPIRY);
    serving.run(1_000);
    serving.team.group(&[0, 1]);
    serving.run(4_000);
    serving.strike(1, Fault::Unnoticed);
    serving.team.group(&[1, 2]);
    serving.run(2_000);
    // The wait for the first caller holds up no other.
    serving.call(2, 1, EXPIRY);
    serving.run(3_000);
    assert_eq!(serving.handed, [0, 1]);
}

#[test]
fn commands_keep_their_order_across_a_robots_restart_with_wrong_clocks() {
    let mut serving = Serving::new(3, EXPIRY);
    serving.team.group(&[0, 2]);
    serving.team.wall_ms = 3_600_000;
    serving.call(0, 1, EXPIRY);
    serving.run(1_000);
    serving.strike(0, Fault::NewLog);
    serving.team.group(&[0, 1]);
    serving.call(0, 1, EXPIRY);
    serving.run(3_000);
    serving.clock_lead_ms = 3_600_000;
    serving.strike(1, Fault::PowerCut);
    serving.team.group(&[0, 1, 2]);
    serving.run(8_000);
    assert_eq!(serving.handed, [1]);
}

#[test]
fn a_command_does_not_come_again_when_its_caller_has_forgotten_the_release() {
    let both = DISK_FAULTS.map(|fault| (fault, Fault::Unnoticed));
    for (callers, robots) in
        both.into_iter().flat_map(|it| [it, (it.1, it.0)]).chain([(Fault::Unnoticed, Fault::PowerCut)])
    {
        strike_both_after_hand_over(callers, robots);
    }
}

#[test]
fn a_command_is_marked_only_if_both_nodes_have_restarted_since_its_call() {
    for struck in [&[][..], &[0], &[1], &[0, 1]] {
        let mut serving = Serving::new(3, EXPIRY);
        serving.team.group(&[0, 2]);
        serving.call(0, 1, EXPIRY);
        serving.run(1_000);
        struck.iter().for_each(|node| serving.strike(*node, Fault::Kill));
        serving.team.group(&[0, 1, 2]);
        serving.run(5_000);
        assert_eq!((serving.handed.len(), serving.marked.len()), (1, struck.len() / 2), "{struck:?}");
    }
}

#[test]
fn a_command_is_marked_if_it_comes_again_after_both_disks_have_gone_back_unnoticed() {
    let mut serving = after_hand_over();
    serving.may_repeat_marked = true;
    (0..2).for_each(|node| serving.strike(node, Fault::Unnoticed));
    serving.team.group(&[0, 1, 2]);
    serving.run(5_000);
    assert_eq!(serving.marked.len(), serving.handed.len() - 1);
}

#[test]
fn a_callers_old_image_releases_no_command_after_a_later_one_of_a_disk_between() {
    let mut serving = Serving::new(3, EXPIRY);
    serving.team.group(&[0]);
    serving.call(0, 1, EXPIRY);
    serving.run(1_000);
    serving.backups[0] = serving.team.disks[0].snapshot();
    serving.strike(0, Fault::Emptied);
    serving.team.group(&[0, 1, 2]);
    serving.run(2_000);
    for _ in 0..2 {
        serving.call(0, 1, EXPIRY);
        serving.run(3_000);
        serving.strike(0, Fault::Unnoticed);
        serving.run(4_000);
    }
    assert_eq!(serving.handed, [1, 2]);
}

#[test]
fn a_command_that_is_made_after_its_robots_disk_fault_outlasts_a_sleep_and_its_callers_restart() {
    for fault in DISK_FAULTS {
        let mut serving = Serving::new(2, LONG_EXPIRY);
        serving.strike(1, fault);
        serving.run(3_000);
        serving.backups[1] = serving.team.disks[1].snapshot();
        serving.team.group(&[]);
        serving.call(0, 1, LONG_EXPIRY);
        serving.run(1_000);
        serving.strike(0, Fault::Kill);
        serving.run(20_000);
        // Its disk has not counted the time in which it was off.
        serving.strike(1, Fault::Unnoticed);
        serving.team.group(&[0, 1]);
        serving.run(5_000);
        assert_eq!(serving.handed, [0], "{fault:?}");
    }
}

#[test]
fn only_the_commands_come_whose_callers_still_wait() {
    for (seed, restarts) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut serving, mut rng) = (Serving::new(3, LONG_EXPIRY), rand_pcg::Pcg64::seed_from_u64(seed));
        serving.team.group(&[0, 2]);
        (0..30).for_each(|_| serving.call(0, [1, 1, 2][rng.random_range(0..3)], LONG_EXPIRY));
        serving.run(2_000);
        let numbers = Vec::from_iter((0..30).filter(|number| serving.sent[*number].1 == 1));
        let (awaited, given_up): (Vec<_>, Vec<_>) = numbers.into_iter().partition(|_| rng.random());
        given_up.into_iter().for_each(|number| serving.give_up(number));
        if restarts {
            serving.strike(0, Fault::Kill);
        }
        serving.handed.clear();
        serving.team.group(&[0, 1, 2]);
        serving.run(10_000);
        assert_eq!(serving.handed, awaited, "seed {seed}");
    }
}

#[test]
fn a_command_is_withdrawn_while_its_release_is_being_saved_or_has_yet_to_get_through() {
    for (millis, withdrawn) in (0..60).step_by(2).chain([500]).flat_map(|it| [(it, 10), (it, 11)]) {
        let mut serving = Serving::new(2, EXPIRY);
        // After these the robot asks for several at once.
        (0..10).for_each(|_| serving.call(0, 1, EXPIRY));
        serving.run(300);
        assert_eq!(serving.handed.len(), 10);
        serving.busy_until[1] = Time::NEVER;
        serving.team.cut.push((1, 0));
        (0..3).for_each(|_| serving.call(0, 1, EXPIRY));
        serving.run(100);
        serving.team.cut = [(0, 1)].into();
        serving.busy_until[1] = Time::ZERO;
        serving.run(millis);
        serving.give_up(withdrawn);
        serving.team.cut.clear();
        serving.run(3_000);
        let others = Vec::from_iter((0..13).filter(|number| *number != withdrawn));
        assert_eq!(serving.handed, others, "after {millis} ms");
    }
}

#[test]
fn an_answer_that_stops_at_a_withdrawn_command_gives_no_later_one_back() {
    for millis in (0..120).step_by(4) {
        let mut serving = Serving::new(2, EXPIRY);
        serving.busy_until[1] = Time::NEVER;
        (0..60).for_each(|_| serving.call(0, 1, EXPIRY));
        serving.run(2_000);
        (serving.busy_until[1], serving.work) = (Time::ZERO, Duration::from_millis(4));
        while serving.handed.len() < 30 {
            serving.run(2);
        }
        (31..60).step_by(2).for_each(|number| serving.give_up(number));
        serving.run(millis);
        serving.strike(1, Fault::Unnoticed);
        serving.call(0, 1, EXPIRY);
        serving.run(8_000);
        assert_eq!(serving.handed.last(), Some(&60), "after {millis} ms");
    }
}

#[test]
fn giving_up_at_any_moment_repeats_no_other_command_after_a_crash() {
    for seed in 0..40 {
        let (mut serving, mut rng) = (Serving::new(2, EXPIRY), rand_pcg::Pcg64::seed_from_u64(seed));
        serving.loss = 20;
        for _ in 0..150 {
            serving.call(0, 1, EXPIRY);
            serving.run(rng.random_range(5..30));
            let recent = serving.awaited.keys().rev().nth(rng.random_range(0..12)).copied();
            recent.into_iter().for_each(|number| serving.give_up(number));
            if rng.random_ratio(1, 30) {
                serving.strike(1, Fault::Kill);
            }
        }
        serving.call(0, 1, EXPIRY);
        serving.run(10_000);
        assert_eq!(serving.handed.last(), Some(&150), "seed {seed}");
    }
}

#[test]
fn a_waiting_command_outlasts_crashes_with_chown() {
    for (robot, struck) in [(1, &[0][..]), (1, &[0, 0]), (1, &[0, 1]), (1, &[1, 0, 1, 0]), (0, &[0])] {
        let mut serving = Serving::with_file_times(3);
        serving.work = Duration::from_secs(8);
        for _ in 0..2 {
            serving.call(0, robot, EXPIRY);
            serving.run(1_000);
        }
        for &node in struck {
            serving.strike(node, Fault::Chown);
            serving.run(1_000);
        }
        serving.run(8_000);
        assert_eq!(serving.handed, [0, 1], "{struck:?}");
    }
}

#[test]
fn a_backup_that_looks_like_chown_repeats_no_command() {
    use Fault::{CopiedOver, Unnoticed};
    let pairs = [[CopiedOver, Unnoticed], [Unnoticed, CopiedOver], [CopiedOver; 2]];
    for (faults, millis) in pairs.into_iter().flat_map(|it| (0..100).step_by(10).map(move |ms| (it, ms))) {
        let mut serving = Serving::with_file_times(3);
        serving.busy_until[1] = serving.team.now + Duration::from_secs(1);
        serving.call(0, 1, EXPIRY);
        serving.run(990);
        serving.backups = serving.team.disks.iter().map(SimDisk::snapshot).collect();
        serving.run(millis);
        for node in (0..2).filter(|node| matches!(faults[*node], CopiedOver)) {
            serving.backups[node] = serving.team.disks[node].snapshot();
        }
        serving.run(300);
        assert_eq!(serving.handed, [0]);
        (0..2).for_each(|node| serving.strike(node, faults[node]));
        serving.run(5_000);
    }
}

/// The caller's backup is from while the command waited, and the robot's from before.
fn after_hand_over() -> Serving {
    let mut serving = Serving::new(3, EXPIRY);
    serving.team.group(&[0, 2]);
    serving.call(0, 1, EXPIRY);
    serving.run(1_000);
    serving.backups[0] = serving.team.disks[0].snapshot();
    serving.team.group(&[0, 1]);
    serving.run(4_000);
    serving
}

fn strike_both_after_hand_over(callers: Fault, robots: Fault) {
    let mut serving = after_hand_over();
    serving.strike(0, callers);
    serving.strike(1, robots);
    serving.team.group(&[0, 1, 2]);
    serving.run(5_000);
    assert_eq!(serving.handed, [0], "{callers:?}");
}

#[test]
fn a_clean_stop_at_any_moment_loses_no_command_and_its_image_repeats_none() {
    for (millis, is_cut_off) in (0..100).step_by(5).flat_map(|it| [(it, false), (it, true)]) {
        let mut serving = Serving::new(2, EXPIRY);
        serving.call(0, 1, EXPIRY);
        serving.run(millis);
        if is_cut_off {
            serving.team.cut.extend([(0, 1), (1, 0)]);
            serving.stop_cleanly(1);
            serving.run(500);
        }
        serving.stop_cleanly(1);
        serving.team.cut.clear();
        serving.run(5_000);
        assert_eq!(serving.handed, [0], "after {millis} ms");
        serving.strike(1, Fault::Unnoticed);
        serving.run(3_000);
    }
}

#[test]
fn a_stream_that_is_faster_than_the_questions_is_handed_over_whole() {
    let mut team = Serving::new(3, EXPIRY);
    for _ in 0..300 {
        team.call(0, 1, Duration::from_secs(3));
        team.run(30);
    }
    team.run(3_000);
    assert_eq!(team.handed.len(), 300);
}

#[test]
fn commands_that_are_released_together_come_once_and_in_order_across_faults() {
    for seed in 0..12 {
        let (mut team, mut random) = (Serving::new(3, EXPIRY), rand_pcg::Pcg64Mcg::seed_from_u64(seed));
        for _ in 0..8 {
            for _ in 0..random.random_range(20..60) {
                team.call(0, 1, EXPIRY);
                team.run(30);
            }
            match random.random_range(0..5) {
                0 => team.stop_cleanly(1),
                1 => team.backups[1] = team.team.disks[1].snapshot(),
                2 => team.strike(1, Fault::Unnoticed),
                _ => team.strike(random.random_range(0..2), Fault::PowerCut),
            }
        }
        team.run(5_000);
        team.call(0, 1, EXPIRY);
        team.run(10_000);
        assert_eq!(team.handed.last(), Some(&(team.sent.len() - 1)), "seed {seed}");
    }
}

#[test]
fn clean_restarts_lose_none_of_the_commands_that_are_released_together() {
    let mut team = Serving::new(3, EXPIRY);
    for number in 1..=200 {
        team.call(0, 1, EXPIRY);
        team.run(30);
        if number % 45 == 0 {
            team.stop_cleanly(1);
        }
    }
    team.run(10_000);
    assert_eq!(team.handed.len(), 200);
}

const LONG_EXPIRY: Duration = Duration::from_secs(300);

#[test]
fn a_crash_during_long_work_loses_none_of_the_queue_even_after_a_quick_stream() {
    let mut team = Serving::new(3, LONG_EXPIRY);
    team.busy_until[1] = Time::NEVER;
    (0..100).for_each(|_| team.call(0, 1, LONG_EXPIRY));
    team.run(2_000);
    team.busy_until[1] = Time::ZERO;
    while team.handed.len() < 60 {
        team.run(2);
    }
    team.busy_until[1] = team.team.now + Duration::from_secs(3);
    team.run(2_000);
    team.strike(1, Fault::PowerCut);
    team.run(10_000);
    assert_eq!(team.handed.len(), 100);
}

#[test]
fn a_crash_loses_no_command_whose_question_has_reached_nobody() {
    let mut team = Serving::new(2, EXPIRY);
    team.busy_until[1] = team.team.now + Duration::from_secs(2);
    team.call(0, 1, EXPIRY);
    team.run(1_000);
    team.team.group(&[]);
    team.run(3_000);
    team.strike(1, Fault::PowerCut);
    team.team.group(&[0, 1]);
    team.run(5_000);
    assert_eq!(team.handed, [0]);
}

#[test]
fn a_queue_whose_first_command_is_always_about_to_expire_gets_moving() {
    let mut team = Serving::new(5, EXPIRY);
    team.team.line_up();
    team.busy_until[4] = team.team.now + Duration::from_secs(4);
    for _ in 0..400 {
        team.call(0, 4, Duration::from_secs(2));
        team.run(20);
    }
    team.run(2_000);
    assert!((200..400).all(|number| team.handed.contains(&number)), "{:?}", team.handed);
}

#[test]
fn a_mule_carries_a_command_its_question_and_its_answer() {
    let mut team = Serving::new(3, LONG_EXPIRY);
    team.team.group(&[0, 2]);
    team.call(0, 1, LONG_EXPIRY);
    for end in [0, 1, 0, 1] {
        team.team.group(&[end, 2]);
        team.run(6_000);
    }
    assert_eq!(team.handed, [0]);
}

#[test]
fn a_caller_knows_that_a_command_has_not_run_only_while_it_has_released_it_to_nobody() {
    let mut team = Serving::new(2, EXPIRY);
    team.busy_until[1] = team.team.now + Duration::from_secs(2);
    let [first, second] = [EXPIRY, Duration::ZERO]
        .map(|timeout| team.team.write(0, team.kind, &command_key("n1", timeout), &[0; 8]).id);
    team.sent.push((0, 1, team.team.now + EXPIRY));
    let verdicts = |team: &Serving| [first, second].map(|id| team.team.nodes[0].is_unreleased(id, NodeId(1)));
    team.run(1_000);
    assert_eq!(verdicts(&team), [true, true]);
    team.backups[0] = team.team.disks[0].snapshot();
    team.run(2_000);
    assert_eq!((verdicts(&team), team.handed.len()), ([false, true], 1));
    team.strike(0, Fault::Unnoticed);
    assert_eq!(verdicts(&team), [false, false]);
}

/// A crash of the robot may lose what it has been released. Nothing else here may lose a command.
#[test]
fn every_command_comes_through_random_restarts_outages_and_losses() {
    for seed in 0..std::env::var("RILLE_COMMAND_SEEDS").map_or(40, |count| count.parse().unwrap()) {
        let mut rng = rand_pcg::Pcg64::seed_from_u64(seed);
        let size = rng.random_range(2..6);
        let script = Script::new(size, None);
        let mut team =
            Serving::of(if rng.random() { script } else { script.without_broadcast() }, LONG_EXPIRY);
        if rng.random() {
            team.team.line_up();
        }
        team.loss = [0, 10, 30][rng.random_range(0..3)];
        let (robot, everybody) = (size - 1, Vec::from_iter(0..size));
        for _ in 0..40 {
            let node = rng.random_range(0..size);
            match rng.random_range(0..12) {
                0 | 1 => team.stop_cleanly(node),
                2 if node != robot => team.strike(node, Fault::Kill),
                3 => team.team.in_range[node] = false,
                4 | 5 => team.team.group(&everybody),
                6 => team.work = Duration::from_millis([0, 20, 300][rng.random_range(0..3)]),
                _ => (0..rng.random_range(1..8)).for_each(|_| team.call(node, robot, LONG_EXPIRY)),
            }
            team.run(rng.random_range(0..40_u64).pow(2));
            team.finish_saving();
        }
        team.team.group(&everybody);
        team.work = Duration::ZERO;
        let end = team.team.now + Duration::from_secs(30);
        while team.handed.len() < team.sent.len() && team.team.now < end {
            team.run(100);
        }
        let lost = Vec::from_iter((0..team.sent.len()).filter(|number| !team.handed.contains(number)));
        assert!(lost.is_empty(), "seed {seed}: {lost:?} have not come");
    }
}
