//! One robot's computer: it drives a node as the daemon does, and suffers the scenario's faults.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use rille_check::{Digest, NodeChange, Observation, TypeBytes};
use rille_claims::TaskView;
use rille_core::{Archive, Archived, BRIEF, Config, Counters, Keys, Node, Read, Receipt, Status, Tuning};
use rille_log::Commit;
use rille_scenario::{FaultKind, Notice, Scenario, Trouble};
use rille_types::{BootId, NodeId, NodeSet, Team, TeamKey, TeamKeys, Time, TypeDef, TypeId};

use crate::air::Frame;
use crate::application::{self, Application, Calls, Context, Holdings, Versions};
use crate::clock::Clock;
use crate::recorder::{self, Cause, Effect, Path, Recorder};
use crate::setup::Prepared;
use crate::storage::Storage;
use crate::trace;

/// About what Linux's default receive buffer holds.
const SOCKET_FRAMES: usize = 96;
/// How long the daemon waits before it tries again to open a node that did not start.
const REOPEN_AFTER: Duration = Duration::from_millis(500);
/// A node that sets more timers than this in a second, with nothing to show for them, is in a busy loop.
const MOST_IDLE_WAKES: u32 = 5000;
/// No frame, timer or commit may take more [work](rille_log::work), however much a node holds. This is twice what entering
/// the largest step of `latest` values takes.
const MOST_STEP_WORK: u64 = 30_000;

/// A stretch of time in which nothing from outside reaches a machine, but for a frame at its start.
pub struct Stint {
    pub start: Time,
    pub frame: Option<Arc<Frame>>,
    pub end: Time,
}

/// One boot of the node.
struct Process {
    node: Node,
    /// The commit in flight, and when its fsync returns.
    commit: Option<(Time, Commit)>,
    /// Whether the last commit began when the node knew that the team has grown, or has a new revision.
    saves_growth: bool,
    /// Frames that came while it was frozen.
    socket: Vec<Arc<Frame>>,
    /// The second in which idle wake-ups are being counted, and their number.
    idle_wakes: (u64, u32),
    /// Its totals when they were last recorded.
    counted: Counters,
    coded: Vec<TypeBytes>,
}

pub struct Machine {
    me: NodeId,
    /// What the node is told at its next start.
    pub team: Arc<Team>,
    /// The revision that it runs that team under.
    pub revision: u32,
    /// When the scenario's operators ask for revisions.
    revisions: Vec<Time>,
    /// The scenario's team, whose `to` holds from the first revision on.
    revised_team: Arc<Team>,
    /// The scenario's nodes, by which the operator knows that a roster lacks none.
    machines: usize,
    first_key: TeamKey,
    keys: TeamKeys,
    pub clock: Clock,
    pub storage: Storage,
    pub application: Application,
    pub recorder: Recorder,
    process: Option<Process>,
    powered: bool,
    paused: bool,
    /// While this is above zero, the node's process is not started.
    stops: u32,
    /// Whether the checker was last told that the machine is paused.
    excused: bool,
    crash_at_next_commit: bool,
    has_had_disk_fault: bool,
    /// The voters and members, as the checker has last been told that this node knows them.
    keepers: Option<NodeSet>,
    /// Whether a fault may have given it a first log for a second time.
    may_reuse_first_log: bool,
    /// Whether the node asserts its invariants after every step, and is asked for its tasks then.
    pub checks_invariants: bool,
    tuning: Tuning,
    /// When it next has something to do.
    pub due: Time,
    rng: Pcg64Mcg,
}

impl Machine {
    pub fn new(scenario: &Scenario, me: NodeId, prepared: Prepared) -> Self {
        let clock = Clock::new(&scenario.nodes[me.index()]).showing(prepared.local);
        let mut machine = Self {
            me,
            team: scenario.first_team(me),
            revision: 0,
            revisions: scenario
                .faults
                .iter()
                .filter(|it| matches!(it.kind, FaultKind::Trouble(Trouble::Revise | Trouble::Replace(_))))
                .map(|it| it.at)
                .collect(),
            revised_team: scenario.team.clone(),
            machines: scenario.nodes.len(),
            first_key: scenario.key(),
            keys: scenario.key().into(),
            clock,
            storage: prepared.storage,
            application: Application::new(scenario, me, prepared.token),
            recorder: prepared.recorder,
            process: None,
            powered: true,
            paused: false,
            stops: 0,
            excused: false,
            crash_at_next_commit: false,
            has_had_disk_fault: false,
            keepers: None,
            may_reuse_first_log: false,
            checks_invariants: true,
            tuning: Tuning::DEFAULT,
            due: Time::ZERO,
            rng: scenario.rng("machine", me.0.into()),
        };
        machine.storage.take_written_bytes();
        machine.adopt(prepared.node, Time::ZERO);
        machine
    }

    /// Gives the node other constants, before it has run.
    pub fn tune(&mut self, tuning: Tuning) {
        self.tuning = tuning;
        if let Some(process) = &mut self.process {
            process.node.tune(self.clock.monotonic(Time::ZERO), tuning);
        }
    }

    pub fn status(&self, now: Time) -> Option<Status> {
        self.process.as_ref().map(|process| process.node.status(self.clock.monotonic(now)))
    }

    pub fn bulletins(&mut self, now: Time) -> Option<rille_core::Bulletins> {
        self.process.as_mut().map(|process| process.node.bulletins(self.clock.monotonic(now)))
    }

    /// The bytes of bulk that this boot has received and needed.
    pub fn useful_bytes(&self) -> u64 {
        self.process.as_ref().map_or(0, |process| process.node.counters().bulk_useful)
    }

    /// The tasks that the node has heard of, if it is running.
    pub fn tasks(&self) -> Vec<TaskView> {
        self.process.as_ref().map(|process| process.node.tasks()).unwrap_or_default()
    }

    /// Takes the stint's frame, and does all that is [`due`](Self::due) before its end.
    pub fn run(&mut self, stint: Stint) {
        if let Some(frame) = &stint.frame {
            self.hear(frame, stint.start);
        }
        while self.due < stint.end {
            self.wake(self.due);
        }
    }

    /// Takes a frame as it leaves the air.
    pub fn hear(&mut self, frame: &Arc<Frame>, now: Time) {
        self.recorder.cause = Cause::Frame;
        self.receive(frame, now);
        self.recorder.cause = Cause::Time;
    }

    fn wake(&mut self, now: Time) {
        trace::enter(now, Some(self.me));
        if self.stops > 0 {
            self.due = self.application.write_to_stopped_node(self.me, now, &mut self.recorder);
            return;
        }
        if self.process.is_none() {
            self.open(now);
        }
        let by_timer = self.application.poll_at() > now;
        if self.drive(now) || !by_timer {
            return;
        }
        let Some(Process { idle_wakes, node, .. }) = &mut self.process else { return };
        let second = now.0 / 1_000_000;
        *idle_wakes = (second, if idle_wakes.0 == second { idle_wakes.1 + 1 } else { 1 });
        if idle_wakes.1 > MOST_IDLE_WAKES {
            let (asked, local) = (node.poll_at(), self.clock.monotonic(now));
            panic!("{:?} is in a busy loop at {:?}: at {local:?} it asks to wake at {asked:?}", self.me, now);
        }
    }

    fn receive(&mut self, frame: &Arc<Frame>, now: Time) {
        let Some(process) = &mut self.process else { return };
        trace::enter(now, Some(self.me));
        if !self.paused {
            let (local, (radio, _)) = (self.clock.monotonic(now), frame.tag);
            self.recorder
                .step("a frame", || process.node.handle_queued_frame(local, local, radio, &frame.payload));
            self.drive(now);
        } else if process.socket.len() < SOCKET_FRAMES {
            process.socket.push(frame.clone());
            self.recorder.count(Path::FrameWaitedInSocket);
        } else {
            self.recorder.count(Path::FrameOverflowedSocket);
        }
    }

    /// Polls the node until it has nothing more to do now. Returns whether it did anything.
    fn drive(&mut self, now: Time) -> bool {
        self.update_excuse(now);
        let sync = self.storage.sync_time();
        let Some(process) = &mut self.process else { return true };
        let (local, wall_ms) = (self.clock.monotonic(now), self.clock.wall_ms(now));
        let mut busy = false;
        if let Some((_, commit)) = process.commit.take_if(|(done, _)| *done <= now) {
            if self.crash_at_next_commit && self.application.is_time_to_crash() {
                self.crash_at_next_commit = false;
                process.commit = Some((now, commit));
                self.power_off(now);
                self.power_on(now);
                return true;
            }
            let outcome = commit.run();
            let finish = || process.node.handle_commit(local, outcome);
            if let Err(error) = self.recorder.step("the end of a commit", finish) {
                self.commit_failed(&error, now);
                return true;
            }
            busy = true;
        }
        let has_committed = busy;
        let has_saved_growth = has_committed && process.saves_growth;
        // No two machines run one node, and the operator says so when the node asks.
        if process.node.may_be_copy() {
            if !self.may_reuse_first_log {
                self.recorder.fail(now, self.me, "takes its only first log for a copy".to_owned());
            }
            process.node.resume_claims(local);
        }
        if process.node.has_lost_majority() && process.node.roster().size == self.machines {
            if !self.has_had_disk_fault {
                self.recorder.fail(
                    now,
                    self.me,
                    "waits for the operator, though its disk is sound".to_owned(),
                );
            }
            process.node.resume_claims(local);
        }
        if has_committed && let Some((used, budget)) = self.storage.take_excess() {
            self.recorder.fail(now, self.me, format!("takes {used} bytes of a budget of {budget}"));
        }
        let (may_fail_reads, is_cramped) =
            (self.storage.may_fail_reads(now), self.storage.is_cramped(now, self.team.disk_budget));
        let (me, team, may_be_full) = (self.me, &*self.team, self.storage.may_be_full(now));
        let recorder = &mut self.recorder;
        let mut cx = Context {
            node: Calls::to(&mut process.node),
            me,
            team,
            now,
            local,
            wall_ms,
            may_be_full,
            may_fail_reads,
            is_cramped,
            may_lack_revision: self.revisions.iter().filter(|at| **at <= now).count()
                > self.revision as usize,
            recorder,
        };
        let mut application_due = self.application.poll_at();
        loop {
            if application_due <= now {
                self.application.act(&mut cx);
            }
            while let Some(transmit) =
                cx.recorder.step("its timers and a frame", || cx.node.poll_frame(local))
            {
                cx.recorder.record(now, Effect::Send(transmit));
                busy = true;
            }
            if process.commit.is_none() {
                let commit =
                    cx.recorder.step("the start of a commit", || cx.node.poll_commit(local, wall_ms));
                process.commit = commit.map(|commit| (now + sync, commit));
                process.saves_growth = process.commit.is_some()
                    && (cx.node.outgrown_by().is_some() || cx.node.roster().revision.number > self.revision);
                busy |= process.commit.is_some();
            }
            let keepers = cx.node.roles().keepers() & team.everyone();
            if self.keepers.replace(keepers) != Some(keepers) {
                cx.recorder.observe(now, Observation::Keepers(me, keepers));
            }
            // What the application does about its news is more input for the node.
            cx.node.take_input();
            busy |= self.application.listen(&mut cx);
            application_due = self.application.poll_at();
            if !cx.node.take_input() {
                break;
            }
        }
        if self.checks_invariants {
            self.application.list_tasks(&mut cx);
        }
        if (has_saved_growth || process.commit.is_none())
            && let Some(newcomers) = process.node.outgrown_by()
        {
            let nodes =
                self.team.founders().iter().chain(newcomers.iter().map(|node| &node.name)).cloned().collect();
            let founders = self.team.everyone().iter().take(self.team.founders().len());
            let roles = founders
                .map(|node| self.team.roles.of(node))
                .chain(newcomers.iter().map(|node| node.role))
                .collect();
            self.team = Arc::new(Team { nodes, roles, newcomers: newcomers.len(), ..(*self.team).clone() });
            self.recorder.count(Path::ReopenedForNewcomer);
            self.recorder.observe(now, Observation::TeamGrew(me, self.team.nodes.len()));
            self.reopen(now);
            return true;
        }
        if (has_saved_growth || process.commit.is_none())
            && process.node.roster().revision.number > self.revision
        {
            self.revision = process.node.roster().revision.number;
            self.recorder.count(Path::ReopenedForRevision);
            self.reopen(now);
            return true;
        }
        if self.checks_invariants {
            process.node.check_invariants();
            let (units, what) = self.recorder.longest_step;
            assert!(
                units <= MOST_STEP_WORK,
                "{:?} has done {units} units of work for {what}, at {now:?}",
                self.me
            );
        }
        let commit_due = process.commit.as_ref().map_or(Time::NEVER, |(done, _)| *done);
        self.due = self.clock.when(process.node.poll_at()).min(commit_due).min(application_due).max(now);
        busy
    }

    fn open(&mut self, now: Time) {
        let boot = BootId::from_u64(self.rng.random());
        let config = Config {
            team: Arc::new(crate::operator::revised(&self.team, self.revision, &self.revised_team)),
            revision: self.revision,
            keys: self.keys.clone(),
            me: self.me,
            boot,
            clock: Some(self.clock.name),
            fingerprint: Default::default(),
        };
        match Node::open(config, self.storage.disk(), self.clock.monotonic(now)) {
            Ok(node) => {
                tracing::debug!("boot {boot}");
                self.adopt(node, now);
            }
            Err(error) => {
                self.recorder.count(Path::FailedOpen);
                if self.storage.explains_failure() {
                    tracing::debug!("did not start: {error}");
                    self.tell(NodeChange::Stop, now);
                    self.tell(NodeChange::PowerOn, now);
                } else {
                    self.recorder.fail(now, self.me, format!("did not start: {error}"));
                }
                self.due = now + REOPEN_AFTER;
            }
        }
    }

    fn adopt(&mut self, mut node: Node, now: Time) {
        node.tune(self.clock.monotonic(now), self.tuning);
        self.application.connect(&mut Context {
            node: Calls::to(&mut node),
            me: self.me,
            team: &self.team,
            now,
            local: self.clock.monotonic(now),
            wall_ms: self.clock.wall_ms(now),
            may_be_full: self.storage.may_be_full(now),
            may_fail_reads: false,
            is_cramped: false,
            may_lack_revision: false,
            recorder: &mut self.recorder,
        });
        let (counted, coded) = (Counters::default(), vec![TypeBytes::default(); self.team.types.len()]);
        self.process = Some(Process {
            node,
            commit: None,
            saves_growth: false,
            socket: Vec::new(),
            idle_wakes: (0, 0),
            counted,
            coded,
        });
    }

    /// Records what the node has counted since the last time.
    pub fn record_counters(&mut self, now: Time) {
        let Some(process) = &mut self.process else { return };
        let totals = [std::mem::replace(&mut process.counted, process.node.counters()), process.counted];
        self.recorder.counters(now, self.me, totals, self.storage.take_written_bytes());
        for ((kind, before), totals) in (0..).zip(&mut process.coded).zip(process.node.type_bytes()) {
            let rise = before.rise_to(TypeBytes { written: totals.written, sent: totals.sent });
            self.recorder.observe(now, Observation::Coded(TypeId(kind), rise));
        }
    }

    /// Shows the checker all `latest` values that the node holds.
    pub fn record_holdings(&mut self, now: Time) {
        let Holdings { records, conflicts, .. } = self.holdings(now).unwrap_or_default();
        self.recorder.observe(now, Observation::Holds { node: self.me, records, conflicts });
        self.nudge(now);
    }

    /// Shows the checker the records on the disk, of the time-sensitive types that live over 10 s and of those with a `keep`.
    pub fn record_logged(&mut self, now: Time) {
        let is_lasting = |def: &TypeDef| def.limits.is_some_and(|limits| limits.expiry > BRIEF);
        let has_keep = |def: &TypeDef| def.limits.is_none() && def.retention.of(self.me).is_some();
        let types = (0..).map(TypeId).zip(&self.team.types);
        let kinds: Vec<_> =
            types.filter(|(_, def)| is_lasting(def) || has_keep(def)).map(|(kind, _)| kind).collect();
        if kinds.is_empty() || self.process.is_none() {
            return;
        }
        let record = |step| match step {
            Ok(Archived::Record { record, .. }) => Some(recorder::record(record)),
            _ => None,
        };
        let disk = self.storage.copy();
        match Archive::open(self.team.clone(), self.me, move || Ok(disk.clone()), &kinds) {
            Ok(archive) => {
                self.recorder.observe(now, Observation::Logged(self.me, archive.filter_map(record).collect()))
            }
            Err(error) if !self.has_had_disk_fault => {
                self.recorder.fail(now, self.me, format!("cannot be exported: {error}"))
            }
            Err(_) => {}
        }
    }

    /// An own value on its disk that is not current, nor of the size to be a base, nor only hidden by a deletion. `None` also after a disk fault.
    pub fn superseded_value(&mut self, now: Time, kinds: &[TypeId]) -> Option<String> {
        let held = self.holdings(now).filter(|_| !self.has_had_disk_fault)?;
        let name = |it: &rille_check::Record| (it.id.kind, it.id.origin, it.key.clone(), it.payload.bytes);
        let needed: BTreeSet<_> = held.records.iter().chain(&held.conflicts).map(name).collect();
        // A deletion does not remove a value with a later time, or one that is rescued just below it.
        let may_be_hidden = |record: &rille_check::Record| {
            let time = |it: &rille_check::Record| rille_types::Version::from(it.version).time();
            let mut deletions = held.records.iter().filter(|it| it.payload == Digest::DELETION);
            deletions.any(|it| {
                it.id.origin != self.me && it.version > record.version && time(it) <= time(record) + 1
            })
        };
        let disk = self.storage.copy();
        let archive = Archive::open(self.team.clone(), self.me, move || Ok(disk.clone()), kinds).ok()?;
        let mut own = archive.filter_map(|step| match step {
            Ok(Archived::Record { record, .. }) if record.id.origin == self.me => {
                Some(recorder::record(record))
            }
            _ => None,
        });
        let old = own.find(|record| !needed.contains(&name(record)) && !may_be_hidden(record))?;
        Some(format!(
            "{} {:?} of version {}",
            self.team.types[old.id.kind.index()].name,
            old.key,
            old.version
        ))
    }

    /// Whether it has wanted values whose turn has yet to come.
    pub fn has_early_values(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.node.early_values() > 0)
    }

    /// Its lasting `latest` values, without the deletions. `None` while it is not running.
    pub fn versions(&mut self, now: Time) -> Option<Versions> {
        let values =
            self.holdings(now)?.records.into_iter().filter(|record| record.payload != Digest::DELETION);
        Some(values.map(|record| ((record.id.kind, record.key, record.id.origin), record.version)).collect())
    }

    /// Whether it reads something as new as `receipt`. `None` if it does not answer, or its disk has had a fault.
    pub fn reads(&mut self, Receipt { id, key, version }: &Receipt, now: Time) -> Option<bool> {
        let prefix = rille_types::prefix_in(key);
        let read = Read {
            kind: id.kind,
            keys: Keys::One(prefix.unwrap_or(key).to_owned()),
            each_origin: true,
            floors: Vec::new(),
        };
        let process = self.process.as_mut().filter(|_| !self.has_had_disk_fault)?;
        let mut values = process.node.read(self.clock.monotonic(now), &read).ok()?;
        if prefix.is_some() {
            values.records.clear();
            values.deletions.retain(|deletion| rille_types::prefix_in(&deletion.key).is_some());
        }
        Some(
            values.records.iter().any(|record| record.id.origin == id.origin && record.version >= *version)
                || values.deletions.iter().any(|deletion| deletion.version >= *version),
        )
    }

    /// Why it does not give all those values, although it has power.
    pub fn withholds_values(&mut self, now: Time) -> Option<String> {
        match self.holdings(now) {
            Some(held) => held.refused.map(|refusal| refusal.to_string()),
            None => self.powered.then(|| "it is not running".to_owned()),
        }
    }

    fn holdings(&mut self, now: Time) -> Option<Holdings> {
        let local = self.clock.monotonic(now);
        self.process.as_mut().map(|process| application::holdings(&mut process.node, &self.team, local))
    }

    /// Ends the boot, if there is one. Returns the commit that was in flight.
    fn close(&mut self, now: Time) -> Option<Commit> {
        self.record_counters(now);
        let process = self.process.take()?;
        self.application.disconnect(&mut self.recorder);
        process.commit.map(|(_, commit)| commit)
    }

    fn commit_failed(&mut self, error: &std::io::Error, now: Time) {
        self.recorder.count(Path::FailedCommit);
        if !self.storage.explains_failure() {
            self.recorder.fail(now, self.me, format!("a commit failed on a sound disk: {error}"));
        }
        self.reopen(now);
    }

    /// The node starts again on the same page cache. To the checker that is a very short stop.
    fn reopen(&mut self, now: Time) {
        self.close(now);
        self.tell(NodeChange::Stop, now);
        self.tell(NodeChange::PowerOn, now);
        self.due = now;
    }

    pub fn power_off(&mut self, now: Time) {
        let commit = self.close(now);
        self.recorder.count(Path::PowerCut);
        self.recorder.add(Path::PowerCutDuringCommit, u64::from(commit.is_some()));
        self.storage.cut_power(commit);
        self.application.lose_power();
        self.recorder.record(now, Effect::Power(false));
        (self.powered, self.paused, self.due) = (false, false, Time::NEVER);
        self.tell(NodeChange::PowerOff, now);
    }

    pub fn power_on(&mut self, now: Time) {
        // The kernel has been running for a moment when the node starts.
        self.clock.restart(now, Time(self.rng.random_range(0..1_000_000)));
        self.recorder.record(now, Effect::Power(true));
        (self.powered, self.due) = (true, now);
        if self.stops == 0 {
            self.tell(NodeChange::PowerOn, now);
        }
    }

    /// Kills the node's process, and leaves its host running.
    fn stop(&mut self, now: Time) {
        self.stops += 1;
        if self.powered && self.stops == 1 {
            let commit = self.close(now);
            self.storage.kill_during(commit);
            self.recorder.count(Path::Restart);
            self.tell(NodeChange::Stop, now);
            self.nudge(now);
        }
    }

    fn start(&mut self, now: Time) {
        self.stops -= 1;
        if self.powered && self.stops == 0 {
            self.tell(NodeChange::PowerOn, now);
        }
    }

    pub fn pause(&mut self, now: Time) {
        (self.paused, self.due) = (true, Time::NEVER);
        self.update_excuse(now);
    }

    pub fn resume(&mut self, now: Time) {
        (self.paused, self.due) = (false, now);
        self.update_excuse(now);
        let waiting = self.process.as_mut().map(|process| std::mem::take(&mut process.socket));
        waiting.into_iter().flatten().for_each(|frame| self.receive(&frame, now));
    }

    /// Something has changed that the application may want to act on.
    pub fn nudge(&mut self, now: Time) {
        if self.powered && !self.paused {
            self.due = now;
        }
    }

    /// Empties the disk, and sets it up as that of a new node if `is_new`.
    pub fn wipe(&mut self, is_new: bool, now: Time) {
        self.storage.wipe();
        self.application.wipe();
        if is_new {
            self.may_reuse_first_log = true;
            Node::format(&self.team, self.me, self.storage.disk()).expect("an empty disk is sound");
        } else if now == Time::ZERO && self.me.index() >= self.team.founders().len() {
            // A node that has yet to join gets the log of a first start. It has lost nothing, so the checker is not told.
            return Node::format_newcomer(&self.team, self.me, self.storage.disk())
                .expect("an empty disk is sound");
        }
        self.recorder.count(if is_new { Path::NewLog } else { Path::Wipe });
        self.tell(if is_new { NodeChange::NewLog } else { NodeChange::Wipe }, now);
    }

    pub fn roll_back(&mut self, snapshot: usize, notice: Notice, now: Time) {
        let taken = self.storage.roll_back(snapshot, notice == Notice::CopiedFiles);
        self.application.disk_went_back();
        self.may_reuse_first_log |= notice != Notice::Announced;
        if notice == Notice::Announced
            && let Err(error) = Node::mark_restored(&self.team, self.me, self.storage.disk())
        {
            self.recorder.fail(now, self.me, format!("could not be marked as restored: {error}"));
        }
        let is_known = notice != Notice::None;
        self.recorder.count(if is_known { Path::KnownRestore } else { Path::Rollback });
        self.tell(if is_known { NodeChange::Restore(taken) } else { NodeChange::Rollback(taken) }, now);
    }

    pub fn start_trouble(&mut self, trouble: Trouble, now: Time) {
        match trouble {
            Trouble::Crash => self.crash_at_next_commit = true,
            Trouble::Restart => self.stop(now),
            Trouble::CaughtUp => {
                self.recorder.observe(now, Observation::CaughtUp(self.me));
                let local = self.clock.monotonic(now);
                let node = self.process.as_mut().map(|process| &mut process.node);
                if let Some(evidence) =
                    node.and_then(|node| crate::comparison::out_of_step(node, &self.team, local))
                {
                    self.recorder.fail(now, self.me, evidence);
                }
            }
            Trouble::ClockStep(by_ms) => self.clock.step_wall(now, by_ms),
            Trouble::SlowSync(sync) => self.storage.slow_down(sync),
            Trouble::FailedSync => self.storage.fail_next_sync(),
            Trouble::ReadErrors(length) => self.storage.fail_reads(length),
            Trouble::WriteErrors => self.storage.fail_writes(true),
            Trouble::Chown => {
                self.stop(now);
                self.storage.chown();
                self.recorder.observe(now, Observation::FalseAlarm(self.me));
                self.start(now);
            }
            Trouble::Expiry(kind, expiry) => {
                self.stop(now);
                let limits = &mut Arc::make_mut(&mut self.team).types[kind.index()].limits;
                limits.iter_mut().for_each(|limits| limits.expiry = expiry);
                self.start(now);
            }
            Trouble::Drained => self.storage.demand_room(self.team.disk_budget),
            Trouble::FullDisk(free) => self.storage.fill(free),
            Trouble::Damage => {
                self.record_logged(now);
                self.storage.damage();
                self.application.disk_went_back();
                self.tell(NodeChange::Damage, now);
            }
            Trouble::Stall => self.application.stalls += 1,
            Trouble::Leave => self.tell(NodeChange::Retire, now),
            Trouble::NewKey { keeps_old } => {
                let current = TeamKey(self.first_key.0.map(|byte| !byte));
                self.keys = TeamKeys { current, old: keeps_old.then(|| self.first_key.clone()) };
                if let Some(process) = &mut self.process {
                    process.node.set_keys(self.clock.monotonic(now), &self.keys);
                }
            }
            Trouble::Budget(bytes) => {
                self.storage.allow(bytes);
                self.team = Arc::new(Team { disk_budget: Some(bytes), ..(*self.team).clone() });
                if self.process.is_some() {
                    self.power_off(now);
                    self.power_on(now);
                }
            }
            Trouble::Compare
            | Trouble::Detour(_)
            | Trouble::Retire
            | Trouble::Join
            | Trouble::Revoke
            | Trouble::Revise
            | Trouble::Replace(_)
            | Trouble::DiskFaults(_)
            | Trouble::Role(_) => {}
            Trouble::Client(quirk) => {
                self.application.quirks.push(quirk);
                self.nudge(now);
            }
        }
        self.update_excuse(now);
    }

    pub fn end_trouble(&mut self, trouble: Trouble, now: Time) {
        match trouble {
            Trouble::Restart => self.start(now),
            Trouble::SlowSync(sync) => self.storage.speed_up(sync),
            Trouble::ReadErrors(_) => self.storage.mend_reads(now),
            Trouble::WriteErrors => self.storage.fail_writes(false),
            Trouble::FullDisk(_) => self.storage.make_room(now),
            Trouble::Stall => self.application.stalls -= 1,
            _ => {}
        }
        self.update_excuse(now);
        self.nudge(now);
    }

    fn tell(&mut self, change: NodeChange, now: Time) {
        self.recorder.observe(now, Observation::Node(self.me, change));
        use NodeChange::*;
        self.has_had_disk_fault |= matches!(change, Wipe | NewLog | Rollback(_) | Restore(_) | Damage);
        if change == PowerOn {
            self.excused = false;
            self.update_excuse(now);
        }
    }

    /// Nothing can reach an application in time while it does not read or its disk fails, so to the checker it is then paused.
    fn update_excuse(&mut self, now: Time) {
        let excused = self.paused
            || self.application.stalls > 0
            || self.storage.may_fail_reads(now)
            || self.storage.fails_writes();
        if self.powered && std::mem::replace(&mut self.excused, excused) != excused {
            self.tell(if excused { NodeChange::Pause } else { NodeChange::Resume }, now);
        }
    }
}
