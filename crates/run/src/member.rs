//! One node over a whole run: its power, its pauses and its disk.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::iter::Peekable;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rille_check::{Counters, NodeChange, Observation};
use rille_scenario::{Change, NodeSpec, Scenario, Timeline};
use rille_types::{NodeDir, NodeId, Time};
use tokio::sync::{broadcast, watch};
use tokio::task::spawn_blocking;

use crate::application::Application;
use crate::disk;
use crate::meter::Meter;
use crate::process::{NodeProcess, serving};
use crate::recorder::Recorder;
use crate::snapshot::Snapshot;
use crate::turns::DiskTurn;

/// Does to one node what the timeline says.
pub(crate) struct Member<'a> {
    node: NodeId,
    spec: NodeSpec,
    dir: NodeDir,
    disk_turn: Option<&'a DiskTurn>,
    recorder: &'a Recorder,
    timeline: Peekable<Timeline>,
    by_hand: broadcast::Receiver<Change>,
    /// `None` without power, and from a failure until the next boot.
    process: Option<NodeProcess>,
    paused: bool,
    awake: watch::Sender<bool>,
    snapshots: BTreeMap<usize, (Time, Snapshot)>,
    meter: Meter,
}

impl<'a> Member<'a> {
    /// Starts the node before time 0, and waits until it serves.
    pub async fn start(
        scenario: &Scenario,
        recorder: &'a Recorder,
        node: NodeId,
        dir: &NodeDir,
        disk_turn: Option<&'a DiskTurn>,
        by_hand: broadcast::Receiver<Change>,
    ) -> Result<Self> {
        let mut member = Self {
            node,
            spec: scenario.nodes[node.index()],
            dir: dir.clone(),
            disk_turn,
            recorder,
            timeline: scenario.timeline().peekable(),
            by_hand,
            process: None,
            paused: false,
            awake: watch::Sender::new(true),
            snapshots: BTreeMap::new(),
            meter: Meter::default(),
        };
        let process = NodeProcess::start(dir, member.spec, disk_turn).await;
        let process =
            process.with_context(|| format!("{} did not start", scenario.team.nodes[node.index()]))?;
        member.meter.started(process.launched.elapsed());
        member.process = Some(process);
        Ok(member)
    }

    /// Follows the timeline for ever, and runs `application` whenever the node has power.
    /// An error is the runner's own. A node's failure goes to the checker.
    pub async fn play(&mut self, mut application: Option<&mut Application<'_>>) -> Result<Infallible> {
        let mut launched = None;
        loop {
            let work = work(application.as_deref_mut(), self.awake.subscribe(), self.recorder, self.node);
            tokio::select! {
                biased;
                cut = self.until_power_off(launched) => cut?,
                never = work => match never {},
            }
            application.as_deref_mut().map(Application::power_cut).transpose()?;
            self.kill().await?;
            if self.until_power_on().await? {
                application.as_deref_mut().map(Application::wipe);
            }
            let process =
                NodeProcess::launch(&self.dir, self.spec, self.disk_turn, self.recorder.clock.now())?;
            launched = Some(process.launched);
            self.process = Some(process);
        }
    }

    /// Ends the node for good, and tells the checker what it used.
    pub async fn finish(mut self) -> Result<()> {
        self.kill().await?;
        self.recorder.observe(Observation::Process(self.node, self.meter.used));
        Ok(())
    }

    /// With `launched`, also times the node's start.
    async fn until_power_off(&mut self, mut launched: Option<Instant>) -> Result<()> {
        let dir = self.dir.clone();
        let mut served = pin!(serving(&dir));
        loop {
            let process = self.process.as_mut();
            let death =
                async { if let Some(process) = process { process.death().await } else { pending().await } };
            let (at, change) = tokio::select! {
                step = next_change(&mut self.timeline, &mut self.by_hand, self.recorder) => step,
                cause = death => {
                    self.recorder.fail(self.node, cause);
                    (self.process, launched) = (None, None);
                    continue;
                }
                served = &mut served, if launched.is_some() => {
                    served?;
                    self.meter.started(launched.take().map_or(Duration::ZERO, |at| at.elapsed()));
                    continue;
                }
            };
            match change {
                Change::PowerOff(node) if node == self.node => {
                    self.awake.send_replace(false);
                    self.tell(at, NodeChange::PowerOff);
                    return Ok(());
                }
                Change::Pause(node) if node == self.node => {
                    self.awake.send_replace(false);
                    self.tell(at, NodeChange::Pause);
                    // The pause would be counted as a slow start.
                    (self.paused, launched) = (true, None);
                    self.freeze().await?;
                }
                Change::Resume(node) if node == self.node => {
                    self.tell(at, NodeChange::Resume);
                    self.paused = false;
                    self.thaw()?;
                }
                // The report's account of airtime is of the duration, without the settling.
                Change::End => self.count().await,
                Change::Awake(node) if node == self.node => _ = self.awake.send_replace(true),
                Change::Snapshot(node, number) if node == self.node => self.snapshot(at, number).await?,
                _ => {}
            }
        }
    }

    /// Returns whether the disk was wiped meanwhile.
    async fn until_power_on(&mut self) -> Result<bool> {
        let mut wiped = false;
        loop {
            let (at, change) = next_change(&mut self.timeline, &mut self.by_hand, self.recorder).await;
            match change {
                Change::PowerOn(node) if node == self.node => {
                    self.tell(at, NodeChange::PowerOn);
                    return Ok(wiped);
                }
                Change::Wipe(node) if node == self.node => {
                    self.tell(at, NodeChange::Wipe);
                    let dir = self.dir.clone();
                    spawn_blocking(move || disk::wipe(&dir)).await?.context("cannot wipe a disk")?;
                    wiped = true;
                }
                Change::Rollback(node, number) if node == self.node => {
                    let (taken, snapshot) =
                        self.snapshots.remove(&number).context("a rollback has no copy")?;
                    self.tell(at, NodeChange::Rollback(taken));
                    spawn_blocking(|| snapshot.restore()).await?.context("cannot roll a disk back")?;
                }
                Change::Snapshot(node, number) if node == self.node => self.snapshot(at, number).await?,
                _ => {}
            }
        }
    }

    async fn snapshot(&mut self, at: Time, number: usize) -> Result<()> {
        let dir = self.dir.clone();
        let rough = spawn_blocking(move || Snapshot::begin(&dir, number)).await?;
        self.freeze().await?;
        let exact = spawn_blocking(|| rough?.complete()).await?;
        self.snapshots.insert(number, (at, exact.context("cannot copy a disk for a rollback")?));
        if self.paused { Ok(()) } else { self.thaw() }
    }

    async fn freeze(&self) -> Result<()> {
        if let Some(process) = &self.process { process.freeze().await } else { Ok(()) }
    }

    fn thaw(&self) -> Result<()> {
        self.process.as_ref().map_or(Ok(()), NodeProcess::thaw)
    }

    /// Cuts the power, after taking this boot's figures.
    async fn kill(&mut self) -> Result<()> {
        self.count().await;
        self.paused = false;
        let Some(process) = self.process.take() else { return Ok(()) };
        let counters = Counters { device_bytes: self.meter.end_boot(&process)?, ..Counters::default() };
        self.recorder.observe(Observation::Counters(self.node, counters));
        process.kill().await
    }

    /// Gives the checker the node's counters, if it can answer.
    async fn count(&mut self) {
        if self.process.is_some() && !self.paused {
            let (counters, coded) = self.meter.read_counters(&self.dir).await;
            self.recorder.observe(Observation::Counters(self.node, counters));
            for (name, bytes) in coded {
                // The checker knows only the scenario's types, and a revision may have added others.
                if let Some(kind) = self.recorder.team.type_id(&name) {
                    self.recorder.observe(Observation::Coded(kind, bytes));
                }
            }
        }
    }

    fn tell(&self, at: Time, change: NodeChange) {
        self.recorder.checker().observe(at, Observation::Node(self.node, change));
    }
}

/// Waits for the timeline's next step, or a person's. Cancelling this loses nothing.
async fn next_change(
    timeline: &mut Peekable<Timeline>,
    by_hand: &mut broadcast::Receiver<Change>,
    recorder: &Recorder,
) -> (Time, Change) {
    tokio::select! {
        () = recorder.reach(timeline.peek().map_or(Time::NEVER, |&(at, _)| at)) => {
            timeline.next().expect("only a step is ever due")
        }
        Ok(change) = by_hand.recv() => (recorder.clock.now(), change),
    }
}

/// Runs the application, if there is one, until it meets an answer that the API does not allow.
async fn work(
    application: Option<&mut Application<'_>>,
    awake: watch::Receiver<bool>,
    recorder: &Recorder,
    node: NodeId,
) -> Infallible {
    if let Some(application) = application {
        let Err(cause) = application.run(awake).await;
        recorder.fail(node, cause);
    }
    pending().await
}
