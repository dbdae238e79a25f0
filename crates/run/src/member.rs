//! One node over a whole run: its power, its pauses and its disk.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::iter::Peekable;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rille_check::{Counters, FrameBytes, NodeChange, Observation};
use rille_client::Client;
use rille_scenario::{Change, NodeSpec, Scenario, Timeline};
use rille_types::{NodeDir, NodeId, Time};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::application::Application;
use crate::disk::{self, Snapshot};
use crate::process::{NodeProcess, serving};
use crate::recorder::Recorder;

/// How long a power cut waits for the node's counters. Its radio is already off.
const LAST_CALL: Duration = Duration::from_millis(200);

/// Does to one node what the timeline says.
pub(crate) struct Member<'a> {
    node: NodeId,
    spec: NodeSpec,
    dir: NodeDir,
    recorder: &'a Recorder,
    timeline: Peekable<Timeline>,
    /// `None` without power, and from a failure until the next boot.
    process: Option<NodeProcess>,
    paused: bool,
    awake: watch::Sender<bool>,
    snapshots: BTreeMap<usize, (Time, Snapshot)>,
    used: rille_check::Process,
}

impl<'a> Member<'a> {
    /// Starts the node before time 0, and waits until it serves.
    pub async fn start(
        scenario: &Scenario,
        recorder: &'a Recorder,
        node: NodeId,
        dir: &NodeDir,
    ) -> Result<Self> {
        let mut member = Self {
            node,
            spec: scenario.nodes[node.index()],
            dir: dir.clone(),
            recorder,
            timeline: scenario.timeline().peekable(),
            process: None,
            paused: false,
            awake: watch::Sender::new(true),
            snapshots: BTreeMap::new(),
            used: rille_check::Process::default(),
        };
        let process = NodeProcess::start(dir, member.spec).await;
        let process =
            process.with_context(|| format!("{} did not start", scenario.team.nodes[node.index()]))?;
        member.used.max_start = process.launched.elapsed();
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
            let process = NodeProcess::launch(&self.dir, self.spec, self.recorder.clock.now())?;
            launched = Some(process.launched);
            self.process = Some(process);
        }
    }

    /// Ends the node for good, and tells the checker what it used.
    pub async fn finish(mut self) -> Result<()> {
        self.kill().await?;
        self.recorder.observe(Observation::Process(self.node, self.used));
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
                step = next_change(&mut self.timeline, self.recorder) => step,
                cause = death => {
                    self.recorder.fail(self.node, cause);
                    (self.process, launched) = (None, None);
                    continue;
                }
                served = &mut served, if launched.is_some() => {
                    served?;
                    self.used.max_start = self.used.max_start.max(launched.take().map_or(Duration::ZERO, |at| at.elapsed()));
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
            let (at, change) = next_change(&mut self.timeline, self.recorder).await;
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
        let paused = std::mem::take(&mut self.paused);
        let Some(process) = self.process.take() else { return Ok(()) };
        let usage = process.usage()?;
        self.used.max_rss_bytes = self.used.max_rss_bytes.max(usage.max_rss_bytes);
        self.used.cpu += usage.cpu;
        self.used.running += process.launched.elapsed();
        let counters = if paused { None } else { counters(&self.dir).await };
        let counters = Counters { device_bytes: usage.device_bytes, ..counters.unwrap_or_default() };
        self.recorder.observe(Observation::Counters(self.node, counters));
        process.kill().await
    }

    fn tell(&self, at: Time, change: NodeChange) {
        self.recorder.checker().observe(at, Observation::Node(self.node, change));
    }
}

/// Waits for the timeline's next step. Cancelling this loses nothing.
async fn next_change(timeline: &mut Peekable<Timeline>, recorder: &Recorder) -> (Time, Change) {
    recorder.reach(timeline.peek().map_or(Time::NEVER, |&(at, _)| at)).await;
    timeline.next().expect("only a step is ever due")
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

async fn counters(dir: &NodeDir) -> Option<Counters> {
    let status = tokio::time::timeout(LAST_CALL, Client::new(dir.socket()).status()).await;
    let counters = status.ok()?.ok()?.counters?;
    Some(Counters {
        sent: FrameBytes {
            header: counters.sent_header,
            control: counters.sent_control,
            urgent: counters.sent_urgent,
            bulk: counters.sent_bulk,
        },
        bulk_useful: counters.bulk_useful,
        bulk_duplicate: counters.bulk_duplicate,
        bulk_undecodable: counters.bulk_undecodable,
        device_bytes: 0,
    })
}
