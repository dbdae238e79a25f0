//! Claims on tasks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use crate::connection::{Connection, Repeat, check_size, receive, repeated};
use crate::plain::{Streaming, Stub};
use crate::proto::outcome::Kind;
use crate::proto::{
    self, ChangeTeamRequest, ClaimAnyRequest, ClaimWithinRequest, CloseTasksRequest, Empty, Newcomer,
    PendingClaim, RetireRequest, RevokeRequest, TaskRequest, Tasks,
};
use crate::{Client, Error, Result, Task, clock};

/// The answer to a claim, a release or a completion.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "a claim may have been refused"]
pub enum Outcome {
    /// The task is this node's.
    Granted {
        /// Higher than that of every earlier grant of the task.
        fence: u64,
    },
    /// Another node held the task at some moment during the call.
    Refused {
        /// That node.
        holder: String,
    },
    /// The task was completed earlier.
    AlreadyCompleted {
        /// The node that completed it.
        by: String,
    },
    /// The release or completion has a majority.
    Done,
    /// This node does not hold the task that it tried to release or complete.
    NotHolder,
    /// The time of [`Client::claim_within`] is up, or the node is stopping. It ends any grant that the call has made or yet makes.
    GivenUp,
    /// The team has [forgotten](Client::close_tasks) the task, and never grants it again.
    Closed,
}

impl TryFrom<proto::Outcome> for Outcome {
    type Error = Error;

    fn try_from(outcome: proto::Outcome) -> Result<Self> {
        match outcome.kind() {
            Kind::Granted => Ok(Self::Granted { fence: outcome.fence }),
            Kind::Refused => Ok(Self::Refused { holder: outcome.node }),
            Kind::AlreadyCompleted => Ok(Self::AlreadyCompleted { by: outcome.node }),
            Kind::Done => Ok(Self::Done),
            Kind::NotHolder => Ok(Self::NotHolder),
            Kind::GivenUp => Ok(Self::GivenUp),
            Kind::Closed => Ok(Self::Closed),
            Kind::Unspecified | Kind::Revoked | Kind::Saved | Kind::NoneFree => {
                Err(Error::BadAnswer("known outcome"))
            }
        }
    }
}

/// The answer to [`Client::claim_any`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "no task may have been granted"]
pub enum Choice {
    /// This task is this node's.
    Picked {
        /// Its name.
        task: String,
        /// Higher than that of every earlier grant of the task.
        fence: u64,
    },
    /// Each task was another node's, completed or closed at some moment during the call.
    NoneFree,
    /// As [`Outcome::GivenUp`].
    GivenUp,
}

/// The answer to a release or a completion that does not wait.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the node may not have held the task"]
pub enum Ending {
    /// The request is on the node's disk. The node repeats it, across restarts, until a majority has answered.
    Saved,
    /// A majority's answer, which it needs if [`Client::held`] does not list the task.
    Answered(Outcome),
}

impl TryFrom<proto::Outcome> for Ending {
    type Error = Error;

    fn try_from(outcome: proto::Outcome) -> Result<Self> {
        if outcome.kind() == Kind::Saved { Ok(Self::Saved) } else { outcome.try_into().map(Self::Answered) }
    }
}

impl PendingClaim {
    /// What it waits for, and for which nodes.
    pub fn cause(&self) -> String {
        match self.waiting_for.as_slice() {
            [] => self.reason.clone(),
            nodes => format!("{} (waiting for {})", self.reason, nodes.join(", ")),
        }
    }

    /// What becomes of it, as a sentence without its full stop.
    pub fn fate(&self) -> &'static str {
        match self.is_saved {
            true => "The request stands, across restarts too",
            false => "The node goes on with the request, but may forget it at a restart",
        }
    }
}

/// What [`Client::revoke`] may take away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// Only the grant with this fencing number. A call without it is [`Error::Invalid`].
    pub fence: Option<u64>,
    /// A completed task too.
    pub reopen: bool,
}

/// A majority's answer to [`Client::revoke`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "the task may not be free"]
pub enum RevokeOutcome {
    /// The grant has ended. Its node believes otherwise until it is next in range.
    Revoked {
        /// The node that held or had completed the task.
        from: String,
        /// The grant's fencing number. The next grant's is higher.
        fence: u64,
    },
    /// Nobody had the task.
    WasFree,
    /// A node holds it by another grant than [`Terms::fence`].
    Refused {
        /// That node.
        holder: String,
    },
    /// It stays completed.
    AlreadyCompleted {
        /// The node that completed it.
        by: String,
    },
    /// As [`Outcome::Closed`].
    Closed,
}

/// A majority's answer to [`Client::close_tasks`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use = "a task may still be held"]
pub enum Closing {
    /// The prefix is closed.
    Done,
    /// It stays open, since a task there is held.
    StillHeld {
        /// One such task.
        task: String,
        /// The node that holds it.
        holder: String,
        /// The grant's fencing number.
        fence: u64,
    },
}

impl Client {
    /// Takes a task. Returns when a majority has answered, however long that takes. Cancelling the call does not
    /// withdraw the claim: claim again to learn how it went.
    pub async fn claim(&self, task: &str) -> Result<Outcome> {
        let claim =
            |mut node: Node, called_us| async move { node.claim(named(task, called_us, false)).await };
        // A grant to a retired node counts for nothing.
        let is_final = |error: &Error| matches!(error, Error::Retired(_));
        repeated(|repeat| self.ask_in_order(repeat, claim), is_final).await?.try_into()
    }

    /// The same, but the node gives the claim up after `within`, or if the call is cancelled before the answer is on its way.
    ///
    /// A crash of the node is [`Error::OutcomeUnknown`], and withdraws nothing: [`held`](Self::held) lists any grant.
    pub async fn claim_within(&self, task: &str, within: Duration) -> Result<Outcome> {
        let end = clock::now().saturating_add(within);
        let claim = |mut node: Node, called_us| async move {
            node.claim_within(ClaimWithinRequest {
                task: task.into(),
                called_us,
                within_us: micros_until(end, called_us),
            })
            .await
        };
        self.ask_in_order(Repeat::Never, claim).await?.try_into()
    }

    /// Takes the first of `tasks` that is free, and no other. If this node holds one of them already, that is the answer, so the
    /// call is safe to repeat. It is given up like a [`claim_within`](Self::claim_within).
    pub async fn claim_any(
        &self,
        tasks: impl IntoIterator<Item: Into<String>>,
        within: Option<Duration>,
    ) -> Result<Choice> {
        let tasks = tasks.into_iter().map(Into::into).collect();
        let request = &ClaimAnyRequest { tasks, called_us: None, within_us: None };
        check_size(request)?;
        let end = within.map(|within| clock::now().saturating_add(within));
        let claim = |mut node: Node, called_us| async move {
            let within_us = end.map(|end| micros_until(end, called_us));
            node.claim_any(ClaimAnyRequest { called_us, within_us, ..request.clone() }).await
        };
        let outcome = self.ask_in_order(Repeat::Never, claim).await?;
        match outcome.kind() {
            Kind::Granted => Ok(Choice::Picked { task: outcome.task, fence: outcome.fence }),
            Kind::NoneFree => Ok(Choice::NoneFree),
            Kind::GivenUp => Ok(Choice::GivenUp),
            _ => Err(Error::BadAnswer("known outcome")),
        }
    }

    /// Gives a task back. If [`held`](Self::held) lists it, the node saves the request, and goes on with it after a restart.
    ///
    /// After [`Error::OutcomeUnknown`], ask again: [`Outcome::NotHolder`] then means that the first call may have worked.
    pub async fn release(&self, task: &str) -> Result<Outcome> {
        self.ask_to_release(task, false).await?.try_into()
    }

    /// The same, but it returns once the request is saved.
    pub async fn release_no_wait(&self, task: &str) -> Result<Ending> {
        self.ask_to_release(task, true).await?.try_into()
    }

    /// Finishes a task for good. It is saved like a [`release`](Self::release). After [`Error::OutcomeUnknown`], ask again.
    pub async fn complete(&self, task: &str) -> Result<Outcome> {
        self.ask_to_complete(task, false).await?.try_into()
    }

    /// The same, but it returns once the request is saved.
    pub async fn complete_no_wait(&self, task: &str) -> Result<Ending> {
        self.ask_to_complete(task, true).await?.try_into()
    }

    /// The tasks that this node's disk has been granted and has not been asked to end. Each is unconfirmed until a majority has
    /// answered this boot.
    ///
    /// It returns at once, and is no grant: a task may have been taken away unheard. A node that knows that it may be behind,
    /// or a copy, is [`Error::CatchingUp`].
    pub async fn held(&self) -> Result<Vec<Task>> {
        let held =
            self.connection.call(Repeat::Safe, |mut node| async move { node.held_tasks(Empty {}).await });
        Ok(held.await?.tasks)
    }

    /// What a call that has not been answered in time waits for. `request` and `subject` are as in [`PendingClaim`].
    pub async fn pending(&self, request: &str, subject: &str) -> Result<Option<PendingClaim>> {
        let mut pending = self.status().await?.pending_claims.into_iter();
        Ok(pending.rfind(|it| it.request == request && it.subject == subject))
    }

    /// The tasks that this node holds, once a majority has confirmed them.
    pub async fn my_tasks(&self) -> Result<Vec<Task>> {
        let mine =
            self.connection.call(Repeat::Safe, |mut node| async move { node.my_tasks(Empty {}).await });
        Ok(mine.await?.tasks)
    }

    /// Takes a task away from the node that has it, which believes otherwise until it is next in range.
    ///
    /// [`Terms::fence`] names the grant, as [`claims`](Self::claims) gives it, so the call is safe to repeat.
    pub async fn revoke(&self, task: &str, Terms { fence, reopen }: Terms) -> Result<RevokeOutcome> {
        let revoke = |mut node: Node, called_us| async move {
            node.revoke(RevokeRequest { task: task.into(), fence, reopen, called_us }).await
        };
        let outcome = repeated(|repeat| self.ask_in_order(repeat, revoke), |_| false).await?;
        match outcome.kind() {
            Kind::Revoked => Ok(RevokeOutcome::Revoked { from: outcome.node, fence: outcome.fence }),
            Kind::Done => Ok(RevokeOutcome::WasFree),
            Kind::Closed => Ok(RevokeOutcome::Closed),
            Kind::Refused => Ok(RevokeOutcome::Refused { holder: outcome.node }),
            Kind::AlreadyCompleted => Ok(RevokeOutcome::AlreadyCompleted { by: outcome.node }),
            _ => Err(Error::BadAnswer("known outcome")),
        }
    }

    /// Has every node forget the tasks whose names begin with `prefix`, which must end in `/`. Calls on those names are then
    /// [`Outcome::Closed`], for good. Cancelling the call does not withdraw it.
    pub async fn close_tasks(&self, prefix: &str) -> Result<Closing> {
        let close = |mut node: Node| async move {
            node.close_tasks(CloseTasksRequest { prefix: prefix.into() }).await
        };
        let outcome = repeated(|repeat| self.connection.call(repeat, close), |_| false).await?;
        match outcome.kind() {
            Kind::Done => Ok(Closing::Done),
            Kind::Refused => {
                Ok(Closing::StillHeld { task: outcome.task, holder: outcome.node, fence: outcome.fence })
            }
            _ => Err(Error::BadAnswer("known outcome")),
        }
    }

    /// Adds nodes to the team, or sets how many lost disks claims survive. Each node restarts when it learns of a
    /// new one. Cancelling the call does not withdraw the change.
    pub async fn change_team(&self, add: &[Newcomer], disk_faults: Option<u32>) -> Result<()> {
        self.change_team_with(&ChangeTeamRequest { add: add.into(), disk_faults, ..Default::default() }).await
    }

    /// The same with roles: that of the new nodes, and new ones for present nodes. Cancelling a change of the latter
    /// withdraws it, unless the team is voting on it already.
    pub async fn change_team_with(&self, request: &ChangeTeamRequest) -> Result<()> {
        let change = |mut node: Node, sent_us| async move {
            node.change_team(ChangeTeamRequest { sent_us, ..request.clone() }).await
        };
        repeated(|repeat| self.connection.call_in_order(repeat, change), |_| false).await?;
        Ok(())
    }

    /// Removes a dead node from the team for good: frees its tasks and what it is owed, and shrinks the majority.
    ///
    /// A majority and all teammates in reach first listen for it. If one hears it, or has only part of its records, that is
    /// [`Error::Invalid`].
    pub async fn retire(&self, dead: &str) -> Result<()> {
        self.retire_with(&RetireRequest { node: dead.into(), force: false }).await
    }

    /// The same, or with `force` whatever teammates hear or lack.
    pub async fn retire_with(&self, request: &RetireRequest) -> Result<()> {
        let retire = |mut node: Node| async move { node.retire(request.clone()).await };
        repeated(|repeat| self.connection.call(repeat, retire), |_| false).await?;
        Ok(())
    }

    /// Says that the node's disk has had no fault since it last voted, so that it votes without more teammates' answers to its
    /// start. If that is not true, a task may be granted twice. Returns whether the node was waiting for those answers.
    pub async fn vouch_for_disk(&self) -> Result<bool> {
        let vouch = self
            .connection
            .call(Repeat::Never, |mut node| async move { node.vouch_for_disk(Empty {}).await });
        Ok(vouch.await?.was_waiting)
    }

    /// Every task that this node has heard of. Returns at once, so it may be out of date.
    pub async fn claims(&self) -> Result<Vec<Task>> {
        let list =
            self.connection.call(Repeat::Safe, |mut node| async move { node.list_claims(Empty {}).await });
        Ok(list.await?.tasks)
    }

    /// Gives every known task, and then each change. It waits out any restart of the node.
    pub async fn watch_claims(&self) -> Result<ClaimWatch> {
        let mut connection = self.connection.separate();
        let stream = Some(open_watch(&connection).await?);
        connection.patience = Duration::MAX;
        Ok(ClaimWatch {
            connection,
            stream,
            received: VecDeque::new(),
            told: BTreeMap::new(),
            closed: BTreeSet::new(),
        })
    }

    async fn ask_to_release(&self, task: &str, no_wait: bool) -> Result<proto::Outcome> {
        let release =
            |mut node: Node, called_us| async move { node.release(named(task, called_us, no_wait)).await };
        self.ask_in_order(Repeat::Never, release).await
    }

    async fn ask_to_complete(&self, task: &str, no_wait: bool) -> Result<proto::Outcome> {
        let complete =
            |mut node: Node, called_us| async move { node.complete(named(task, called_us, no_wait)).await };
        self.ask_in_order(Repeat::Never, complete).await
    }

    /// Makes a call that carries its time, and again whenever the node says that a later one has overtaken it.
    async fn ask_in_order<F>(
        &self,
        repeat: Repeat,
        call: impl Fn(Node, Option<u64>) -> F,
    ) -> Result<proto::Outcome>
    where
        F: Future<Output = tonic::Result<tonic::Response<proto::Outcome>>>,
    {
        let mut called_us = Some(clock::now().as_micros() as u64);
        loop {
            let outcome = self.connection.call(repeat, |node| call(node, called_us)).await?;
            if outcome.overtaken_us.is_none() {
                return Ok(outcome);
            }
            called_us = outcome.overtaken_us;
        }
    }
}

type Node = Stub;

fn named(task: &str, called_us: Option<u64>, no_wait: bool) -> TaskRequest {
    TaskRequest { task: task.into(), called_us, no_wait }
}

/// The node counts a claim's time from `called_us`, which is later for a call that is sent again.
fn micros_until(end: Duration, called_us: Option<u64>) -> u64 {
    let left = end.saturating_sub(called_us.map_or_else(clock::now, Duration::from_micros));
    left.as_micros().try_into().unwrap_or(u64::MAX)
}

async fn open_watch(connection: &Connection) -> Result<Streaming<Tasks>> {
    connection.call(Repeat::Safe, |mut node| async move { node.watch_claims(Empty {}).await }).await
}

/// An open [`Client::watch_claims`].
#[derive(Debug)]
pub struct ClaimWatch {
    connection: Connection,
    stream: Option<Streaming<Tasks>>,
    received: VecDeque<Task>,
    /// Each reconnection starts with the whole list, of which only the changes are news.
    told: BTreeMap<String, Task>,
    /// The prefixes that the node has called closed. After a disk fault it may list their tasks again.
    closed: BTreeSet<String>,
}

/// How far a task has come. After a disk fault, a node knows less than it has told.
fn stage(task: &Task) -> (u64, bool) {
    (task.fence, matches!(task.state(), proto::task::State::Free | proto::task::State::Completed))
}

impl ClaimWatch {
    fn take(&mut self, Tasks { tasks, closed }: Tasks) {
        for prefix in closed.into_iter().filter(|prefix| self.closed.insert(prefix.clone())) {
            let forgotten = self.told.extract_if(prefix.clone().., |name, _| name.starts_with(&prefix));
            let state = proto::task::State::Closed.into();
            self.received.extend(forgotten.map(|(_, task)| Task { state, node: String::new(), ..task }));
        }
        let is_closed =
            |name: &str| name.match_indices('/').any(|(end, _)| self.closed.contains(&name[..=end]));
        self.received.extend(tasks.into_iter().filter(|task| !is_closed(&task.name)));
    }

    /// The next task that is new or has changed. Cancelling this call loses nothing.
    pub async fn next(&mut self) -> Result<Task> {
        loop {
            while let Some(task) = self.received.pop_front() {
                if task.state() == proto::task::State::Closed {
                    return Ok(task);
                }
                if self.told.get(&task.name).is_none_or(|told| *told != task && stage(told) <= stage(&task)) {
                    self.told.insert(task.name.clone(), task.clone());
                    return Ok(task);
                }
            }
            if self.stream.is_none() {
                self.stream = Some(open_watch(&self.connection).await?);
            }
            match receive(&mut self.stream).await? {
                Some(message) => self.take(message),
                None => self.stream = None,
            }
        }
    }
}
