//! The calls that claim, release and complete tasks.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::stream::{FuturesUnordered, StreamExt};
use rille_check::{Change, Observation, Outcome, Request};
use rille_client::{Choice, Closing, Error, Newcomer, RevokeOutcome, Terms};
use rille_scenario::{FaultKind, PlannedClaim, TaskKeeper};
use rille_types::Time;
use tokio::sync::watch;

use super::{Plan, Session};

/// How often the operator looks at a node's status.
const STATUS_GAP: Duration = Duration::from_secs(2);
/// How the one problem begins that only the operator can end in a team that never grows.
const LOST_MAJORITY: &str = "Most voters have lost their disks";

impl Session<'_> {
    /// Plays the operator, who runs `rille resume --claims` when status asks for that after most disks were lost.
    pub async fn operate(&self) -> Result<Infallible> {
        let mut faults = self.scenario.faults.iter();
        if !faults.any(|fault| matches!(fault.kind, FaultKind::Wipe | FaultKind::Rollback(..))) {
            return std::future::pending().await;
        }
        loop {
            tokio::time::sleep(STATUS_GAP).await;
            let status = self.client.status().await.context("it gave no status")?;
            if status.problems.iter().any(|problem| problem.starts_with(LOST_MAJORITY)) {
                match self.client.resume_claims().await {
                    Err(Error::OutcomeUnknown(_)) => {}
                    answer => _ = answer.context("it refused to resume claims")?,
                }
            }
        }
    }

    /// Makes the calls that `tasks` asks for, while the node is awake.
    pub async fn claim(
        &self,
        tasks: &mut TaskKeeper,
        plan: &mut Plan<PlannedClaim>,
        mut awake: watch::Receiver<bool>,
    ) -> Result<Infallible> {
        let clock = &self.recorder.clock;
        let mut calls = FuturesUnordered::new();
        loop {
            let due = if *awake.borrow_and_update() { tasks.poll_at() } else { Time::NEVER };
            tokio::select! {
                () = self.recorder.reach(plan.peek().map_or(Time::NEVER, |claim| claim.at)) => {
                    tasks.claim(plan.next().expect("only a planned claim is ever due"));
                }
                () = clock.sleep_until(due) => calls.extend(tasks.poll(clock.now()).map(|call| self.ask(call))),
                Some(answer) = calls.next() => {
                    let (request, outcome) = answer?;
                    tasks.answered(clock.now(), &request, &outcome);
                }
                Ok(()) = awake.changed() => {}
            }
        }
    }

    async fn ask(&self, request: Request) -> Result<(Request, Outcome)> {
        let Self { node, recorder, .. } = *self;
        loop {
            let call = recorder.new_call();
            recorder.observe(Observation::ClaimCalled { call, node, request: request.clone() });
            match self.send(&request).await {
                Err(error) if matches!(error.downcast_ref(), Some(Error::OutcomeUnknown(_))) => {
                    recorder.observe(Observation::ClaimCutOff { call });
                }
                answer => {
                    let outcome = answer.with_context(|| format!("it refused {request:?}"))?;
                    recorder.observe(Observation::ClaimAnswered { call, outcome: outcome.clone() });
                    return Ok((request, outcome));
                }
            }
        }
    }

    async fn send(&self, request: &Request) -> Result<Outcome> {
        use rille_client::Outcome as Answer;
        let answer = match request {
            Request::Claim(task) => self.client.claim(task).await?,
            Request::ClaimWithin(task, within) => self.client.claim_within(task, *within).await?,
            Request::ClaimAny(tasks, within) => {
                return Ok(match self.client.claim_any(tasks, *within).await? {
                    Choice::Picked { task, fence } => Outcome::Picked { task, fence },
                    Choice::NoneFree => Outcome::NoneFree,
                    Choice::GivenUp => Outcome::GivenUp,
                });
            }
            Request::Release(task) => self.client.release(task).await?,
            Request::Complete(task) => self.client.complete(task).await?,
            Request::Mine => {
                let tasks = self.client.my_tasks().await?;
                return Ok(Outcome::Mine(tasks.into_iter().map(|task| (task.name, task.fence)).collect()));
            }
            Request::Revoke(task, terms) => {
                match self.client.revoke(task, Terms { fence: terms.fence, reopen: terms.reopen }).await? {
                    RevokeOutcome::Revoked { from, fence } => {
                        return Ok(Outcome::Revoked { from: self.recorder.node_id(&from)?, fence });
                    }
                    RevokeOutcome::Closed => Answer::Closed,
                    RevokeOutcome::WasFree => Answer::Done,
                    RevokeOutcome::Refused { holder } => Answer::Refused { holder },
                    RevokeOutcome::AlreadyCompleted { by } => Answer::AlreadyCompleted { by },
                }
            }
            Request::Change(Change { close: Some(prefix), .. }) => match self
                .client
                .close_tasks(prefix)
                .await?
            {
                Closing::Done => Answer::Done,
                Closing::StillHeld { task, holder, fence } => {
                    return Ok(Outcome::StillHeld { task, holder: self.recorder.node_id(&holder)?, fence });
                }
            },
            Request::Change(change) => {
                let add: Vec<_> = change
                    .add
                    .iter()
                    .map(|node| Newcomer { name: node.name.clone(), address: None })
                    .collect();
                self.client.change_team(&add, change.disk_faults.map(|faults| faults as u32)).await?;
                Answer::Done
            }
            Request::Retire(dead) => {
                let node = self.recorder.team.nodes[dead.index()].clone();
                self.client.retire_with(&rille_client::proto::RetireRequest { node, force: true }).await?;
                Answer::Done
            }
        };
        Ok(match answer {
            Answer::Granted { fence } => Outcome::Granted { fence },
            Answer::Refused { holder } => Outcome::Refused { holder: self.recorder.node_id(&holder)? },
            Answer::AlreadyCompleted { by } => Outcome::AlreadyCompleted { by: self.recorder.node_id(&by)? },
            Answer::Done => Outcome::Done,
            Answer::NotHolder => Outcome::NotHolder,
            Answer::Closed => Outcome::Closed,
            Answer::GivenUp => Outcome::GivenUp,
        })
    }
}
