//! One team's run, from empty directories to its report.

use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use rille_check::{Observation, Report};
use rille_scenario::{Change, Reach, Scenario, WAKE_UP};
use rille_types::{NodeDir, Time};
use tokio::sync::{broadcast, watch};

use crate::application::Application;
use crate::member::Member;
use crate::progress::Progress;
use crate::recorder::Recorder;
use crate::shim::{ANY_PORT, Shim};
use crate::turns::DiskTurn;
use crate::{disk, stock};

/// How often the radio's frames are counted.
const TICK: Duration = Duration::from_millis(500);
/// How often the checker is asked whether all has arrived, once the timeline has ended.
const SETTLING_TICK: Duration = Duration::from_millis(100);

/// A team's radio and nodes, running.
pub(crate) struct Team<'a> {
    // The nodes come first, so that they are killed before the radio's port is given up.
    members: Vec<Member<'a>>,
    shim: Shim,
}

impl<'a> Team<'a> {
    /// Returns once every node serves. The links stay down until the recorder's clock reaches time 0.
    /// `disk_turns` has one for each node, or none at all.
    pub async fn start(
        scenario: &Scenario,
        recorder: &'a Recorder,
        dirs: &[NodeDir],
        disk_turns: &'a [DiskTurn],
        by_hand: &broadcast::Sender<Change>,
    ) -> Result<Self> {
        let shim = Shim::start(ANY_PORT, scenario, recorder.clock.clone(), by_hand.subscribe())?;
        disk::tune(dirs, &scenario.team_file, shim.address)?;
        let starts = scenario.node_ids().zip(dirs).map(|(node, dir)| {
            Member::start(scenario, recorder, node, dir, disk_turns.get(node.index()), by_hand.subscribe())
        });
        Ok(Self { members: try_join_all(starts).await?, shim })
    }

    /// Plays the timeline until `director` is done. `applications` has one for each node, or none at all.
    pub async fn play<T>(
        &mut self,
        applications: &mut [Application<'_>],
        director: impl AsyncFnOnce(&Shim) -> T,
    ) -> Result<T> {
        let mut applications = applications.iter_mut();
        let mut members: FuturesUnordered<_> =
            self.members.iter_mut().map(|member| member.play(applications.next())).collect();
        tokio::select! {
            // The director goes first, so that the checker hears of a link before what crosses it.
            biased;
            outcome = director(&self.shim) => Ok(outcome),
            Some(ended) = members.next() => ended.map(|never| match never {}),
        }
    }
}

/// Plays `scenario` in the directory `root`. The nodes' clock starts once `gate` lets the prepared team through.
///
/// `stop` ends the run early. There is then a report only if time 0 had passed.
pub(crate) async fn run(
    scenario: &Scenario,
    root: &Path,
    disk_turns: &[DiskTurn],
    gate: impl Future<Output = ()>,
    stop: impl Future<Output = ()>,
    progress: &watch::Sender<Progress>,
) -> Result<Option<Report>> {
    let recorder = Recorder::new(scenario);
    let dirs = disk::make_team(root, scenario)?;
    let mut applications: Vec<_> = scenario
        .node_ids()
        .zip(&dirs)
        .map(|(node, dir)| Application::new(scenario, &recorder, node, dir))
        .collect();
    let start = async {
        let filled = stock::fill(scenario, &dirs, &mut applications).await;
        filled.context("cannot put history and backlog in place")?;
        gate.await;
        Team::start(scenario, &recorder, &dirs, disk_turns, &broadcast::Sender::new(1)).await
    };
    let mut stop = pin!(stop);
    let mut team = tokio::select! {
        team = start => team?,
        () = &mut stop => return Ok(None),
    };

    recorder.clock.start_in(WAKE_UP);
    tracing::debug!(seed = scenario.seed, "the nodes serve");
    let director = async |shim: &Shim| {
        tokio::select! {
            end = direct(scenario, &recorder, shim, progress) => end,
            () = stop => recorder.clock.now(),
        }
    };
    let end = team.play(&mut applications, director).await?;
    tracing::debug!(seed = scenario.seed, "the shift is over");
    let Team { members, shim } = team;
    drop(applications);
    try_join_all(members.into_iter().map(Member::finish)).await?;

    let lags = [("runner_max_lag_ms", recorder.max_lag()), ("radio_max_lag_ms", shim.max_lag())];
    let mut report = recorder.into_checker().finish(end);
    report.driver.extend(lags.map(|(name, lag)| (name.to_owned(), lag.as_micros() as f64 / 1000.0)));
    tracing::debug!(seed = scenario.seed, "the team is checked");
    Ok((end > Time::ZERO).then_some(report))
}

/// Tells the checker the radio's truth until the run is over, and returns when that was.
async fn direct(
    scenario: &Scenario,
    recorder: &Recorder,
    shim: &Shim,
    progress: &watch::Sender<Progress>,
) -> Time {
    let deadline = scenario.end() + scenario.settle;
    let mut timeline = scenario.timeline().peekable();
    let mut reach = Reach::new(scenario);
    recorder.observe(Observation::Links(reach.0.clone()));
    let mut now = Time::ZERO;
    loop {
        let at = timeline.peek().map_or(now + SETTLING_TICK, |&(at, _)| at.min(now + TICK)).min(deadline);
        recorder.reach(at).await;
        now = recorder.clock.now();

        let mut checker = recorder.checker();
        shim.observations().for_each(|(at, observation)| checker.observe(at, observation));
        let before = reach.clone();
        while let Some((_, change)) = timeline.next_if(|&(due, _)| due <= at) {
            reach.apply(change);
        }
        if reach != before {
            checker.observe(at, Observation::Links(reach.0.clone()));
        }
        progress.send_replace(Progress {
            now: Some(now),
            zero: recorder.clock.instant(Time::ZERO),
            delivered_share: checker.delivered_share(),
            violations: checker.violation_count(),
            lag: recorder.max_lag().max(shim.max_lag()),
        });
        // The timeline ends when everybody is awake. A team with a failed node could never settle.
        let healed = timeline.peek().is_none();
        if at == deadline || (healed && (recorder.has_failed() || checker.is_settled(now))) {
            return now;
        }
    }
}
