//! One method for each call of the `.proto`.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use rille_claims::{self as claims, Newcomer, Objection, Outcome, TaskState, TaskView};
use rille_client::proto::{self, Empty, TaskRequest, node_server};
use rille_core::{CallId, Deferred, Keys, Node, Notice, Read, Refusal};
use rille_types::{BootId, Role, Team, Time};
use tokio_stream::Stream;
use tonic::{Request, Response, Result, Streaming};

use super::commands::Commands;
use super::connections::Parcel;
use super::inbox::Inbox;
use super::order::{Order, Subject, heed_cancellation};
use super::outbox::{Outbox, ReadQueue};
use super::plain::IfUnread;
use super::streams::{Manner, Subscriber};
use super::team_status::team_status;
use super::turns::Turns;
use super::writes::Writer;
use super::{packing, replies, requests, status, strangers, streams, wants};
use crate::hangups::Revocable;
use crate::shared::Shared;
use crate::transfers::Transfers;
use crate::{growth, revisions};

type Reply<T> = Result<Response<T>>;
type Replies<T> = Pin<Box<dyn Stream<Item = Result<T>> + Send>>;

pub struct Calls {
    shared: Arc<Shared>,
    pub writer: Writer,
    subscriber: Arc<Subscriber>,
    /// For reads of bulk types. They have their own, so that stuck subscribers do not hold them up.
    turns: Turns,
    outbox: Outbox,
    task_order: Order,
    cursor_order: Order,
    role_order: Order,
    commands: Commands,
    transfers: Transfers,
}

/// Lets the node forget a wait for replication when its caller leaves.
struct Wait<'a> {
    shared: &'a Shared,
    boot: BootId,
    call: CallId,
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        let _ = self.shared.with_same_boot(self.boot, |boot, _| boot.cancel_wait(self.call));
    }
}

/// Withdraws a change of roles or a claim in this way when its caller leaves.
struct Withdrawal<'a> {
    wait: Wait<'a>,
    withdraw: fn(&mut Node, Time, CallId),
    _revocable: Revocable,
}

impl<'a> Withdrawal<'a> {
    fn new(wait: Wait<'a>, withdraw: fn(&mut Node, Time, CallId)) -> Self {
        Self { _revocable: wait.shared.revocable.clone(), wait, withdraw }
    }
}

impl Drop for Withdrawal<'_> {
    fn drop(&mut self) {
        let Wait { shared, boot, call } = self.wait;
        shared.wake_driver();
        let _ = shared.with_same_boot(boot, |boot, now| (self.withdraw)(&mut boot.node, now, call));
    }
}

impl Calls {
    pub fn new(shared: Arc<Shared>, transfers: Transfers) -> Self {
        let (writer, subscriber) = (Writer::new(shared.clone()), Arc::new(Subscriber::new(shared.clone())));
        Self {
            writer,
            subscriber,
            turns: Turns::new(shared.clone()),
            outbox: Outbox::new(),
            task_order: Order::default(),
            cursor_order: Order::default(),
            role_order: Order::default(),
            commands: Commands::new(shared.clone()),
            transfers,
            shared,
        }
    }

    /// A call about a teammate keeps only its place, and may be beyond undoing.
    fn check_place(&self, node: rille_types::NodeId) -> tonic::Result<()> {
        let identity = &self.shared.identity;
        if !self.shared.with_boot(|boot, _| growth::is_place_known(identity, boot.node.roster(), node))? {
            let name = &self.team().nodes[node.index()];
            let cause =
                format!("this node has yet to hear that the team has {name:?} where newcomers.toml lists it");
            return Err(replies::refusal(Refusal::CatchingUp(cause)));
        }
        Ok(())
    }

    fn team(&self) -> &Team {
        self.shared.team()
    }

    /// Starts a call that the node answers later. Returns its boot and number, and the answer to come.
    fn start(
        &self,
        start: impl FnOnce(&mut Node, Time) -> Result<CallId, Refusal>,
    ) -> Result<(BootId, CallId, impl Future<Output = Result<Notice>>)> {
        self.shared.give_input(|boot, now| {
            let call = start(&mut boot.node, now).map_err(replies::refusal)?;
            let answer = boot.answer_to(call, None);
            Ok((boot.id, call, async { Ok(answer.await.map_err(|_| self.shared.why_ended())?) }))
        })?
    }

    async fn wait(
        &self,
        call: impl FnOnce(&mut Node, Time) -> Result<CallId, Refusal>,
    ) -> Reply<proto::Replication> {
        let (boot, call, answer) = self.start(call)?;
        let _wait = Wait { shared: &self.shared, boot, call };
        match answer.await? {
            Notice::Replicated(_) => Ok(proto::Replication { expired: false, unconfirmed: false }.into()),
            Notice::Expired(_) => Ok(proto::Replication { expired: true, unconfirmed: false }.into()),
            Notice::Unconfirmed(_) => Ok(proto::Replication { expired: true, unconfirmed: true }.into()),
            Notice::Retired(_) => Err(replies::refusal(Refusal::Retired)),
            other => Err(replies::mismatch(other)),
        }
    }

    async fn read(&self, queue: &ReadQueue, read: &Read) -> Reply<proto::Values> {
        let (mut deferred, suspended) = (Deferred::default(), self.shared.clock.suspended());
        let mut fetch = |shared: &Shared| {
            let values = shared.give_input(|boot, now| boot.node.read_deferring(now, read, &mut deferred));
            let records = values.iter().flatten().flat_map(|values| &values.records);
            let bytes = records.map(|record| record.payload.len()).sum();
            (values, if deferred.is_empty() { bytes } else { usize::MAX })
        };
        let (room, values) = match self.team().types[read.kind.index()].limits {
            Some(_) => (queue.reserve_urgent().await, fetch(&self.shared).0),
            None => (self.outbox.reserve_in_turn(queue).await, self.turns.take(fetch).await),
        };
        let values =
            packing::inflate(values?.map_err(replies::refusal)?, deferred, Deferred::fill_values).await?;
        let key_mark = match &read.keys {
            Keys::One(key) => Some(rille_core::mark_of_key(key).to_u64()),
            Keys::Prefix { .. } => None,
        };
        Ok(self
            .outbox
            .reply(proto::Values { key_mark, ..replies::values(&self.shared, suspended, values) }, room))
    }

    async fn set_cursor(
        &self,
        name: &str,
        token: Option<proto::Token>,
        sent_us: Option<u64>,
    ) -> Reply<Empty> {
        if name == rille_commands::CURSOR {
            let cause =
                format!("the cursor {name:?} is the node's own, and keeps commands from coming twice");
            return Err(replies::refusal(Refusal::Invalid(cause)));
        }
        let left_out = token.as_ref().map(|token| requests::left_out_marks(self.team(), token));
        let token = token.map(|token| requests::token(self.team(), token)).transpose()?;
        heed_cancellation(sent_us).await;
        self.cursor_order.admit(&[Subject::of(name)], sent_us, None)?;
        let (_, _, saved) = self.start(|node, now| {
            let call = node.set_cursor(now, name, token.as_ref())?;
            left_out.iter().flatten().for_each(|(kind, marks)| node.defer_marks(name, kind, marks));
            Ok(call)
        })?;
        saved.await?;
        Ok(Empty {}.into())
    }

    async fn ask_about_task(
        &self,
        request: claims::Request,
        called_us: Option<u64>,
        no_wait: bool,
    ) -> Reply<proto::Outcome> {
        // For clients that give no time: a call whose cancellation has come along with it ends here.
        tokio::task::yield_now().await;
        let subjects: Vec<_> = request.tasks().iter().map(Subject::of).collect();
        if let Err(now_us) = self.task_order.begin(&subjects, called_us) {
            return Ok(proto::Outcome { overtaken_us: Some(now_us), ..Default::default() }.into());
        }
        let ask = if no_wait { Node::claim_until_saved } else { Node::claim };
        let can_be_given_up = request.can_be_given_up();
        let (boot, call, answer) = self.start(|node, now| ask(node, now, request))?;
        if !can_be_given_up {
            return Ok(replies::outcome(self.team(), outcome_in(answer.await?)?)?.into());
        }
        let leave = |node: &mut Node, now, call| {
            node.give_up_claim(now, call);
            node.release_unread_grant(now, call);
        };
        let mut claim = Withdrawal::new(Wait { shared: &self.shared, boot, call }, leave);
        let mut response = Response::new(replies::outcome(self.team(), outcome_in(answer.await?)?)?);
        // From here on, only the transport can tell whether the caller has the answer.
        claim.withdraw = |_, _, _| ();
        let shared = self.shared.clone();
        let if_unread: IfUnread = Box::new(move || {
            shared.wake_driver();
            let _ = shared.with_same_boot(boot, |boot, now| boot.node.release_unread_grant(now, call));
        });
        response.extensions_mut().insert(Parcel::new(if_unread));
        Ok(response)
    }
}

/// A node that restarts in range has learned by then what has become of a claim that its crash cut off.
const SETTLING_TIME: Duration = Duration::from_secs(2);

/// A call may have waited for a node that was frozen or down.
fn time_left(called_us: Option<u64>, within_us: u64) -> Duration {
    let waited =
        called_us.map(|called| rille_client::clock::now().saturating_sub(Duration::from_micros(called)));
    Duration::from_micros(within_us).saturating_sub(waited.unwrap_or_default())
}

fn outcome_in(answer: Notice) -> Result<Outcome> {
    match answer {
        Notice::Claim(_, Outcome::Retired) => Err(replies::refusal(Refusal::Retired)),
        Notice::Claim(_, Outcome::Impossible(cause)) => Err(replies::refusal(Refusal::Invalid(cause))),
        Notice::Claim(_, Outcome::Unknown) => Err(tonic::Status::data_loss(
            "this node has been retired or made a relay during the call, which teammates may yet carry through: ask another node. \
             Or the task has been revoked so often meanwhile that it no longer shows which call ended the grant",
        )),
        Notice::Claim(_, outcome) => Ok(outcome),
        other => Err(replies::mismatch(other)),
    }
}

fn inbox_of<T>(write: &Request<T>) -> Inbox {
    Parcel::take(write.extensions()).expect("the server passes on the inbox of each write")
}

#[tonic::async_trait]
impl node_server::Node for Calls {
    type WriteStreamStream = Replies<proto::WriteStreamReply>;
    type SubscribeStream = streams::Unsent<proto::Events>;
    type WantStream = streams::Unsent<proto::Values>;
    type CallCommandStream = Replies<proto::CommandProgress>;
    type WatchClaimsStream = streams::Unsent<proto::Tasks>;

    async fn write(&self, request: Request<proto::WriteRequest>) -> Reply<proto::WriteReply> {
        let missing = || tonic::Status::invalid_argument("the call has no request");
        let (request, admission) = inbox_of(&request).next_decoded().await?.ok_or_else(missing)?;
        Ok(self.writer.write(request, admission).await?.into())
    }

    async fn write_stream(
        &self,
        requests: Request<Streaming<proto::WriteRequest>>,
    ) -> Reply<Self::WriteStreamStream> {
        Ok(Response::new(Box::pin(self.writer.clone().stream(inbox_of(&requests))?)))
    }

    async fn delete(&self, request: Request<proto::DeleteRequest>) -> Reply<proto::Receipt> {
        Ok(self.writer.delete(request.into_inner(), false).await?.into())
    }

    async fn delete_prefix(&self, request: Request<proto::DeleteRequest>) -> Reply<proto::Receipt> {
        Ok(self.writer.delete(request.into_inner(), true).await?.into())
    }

    async fn wait_replicated(&self, request: Request<proto::Receipt>) -> Reply<proto::Replication> {
        strangers::await_type_of(&self.shared, Some(request.get_ref())).await?;
        let receipt = requests::receipt(self.team(), request.into_inner())?;
        self.wait(|node, now| node.wait_replicated(now, receipt)).await
    }

    async fn wait_received(&self, request: Request<proto::WaitReceivedRequest>) -> Reply<proto::Replication> {
        let proto::WaitReceivedRequest { receipt, node } = request.into_inner();
        strangers::await_type_of(&self.shared, receipt.as_ref()).await?;
        let receipt = requests::receipt(self.team(), receipt.unwrap_or_default())?;
        strangers::defer(&self.shared, [&node])?;
        let by = requests::node(self.team(), &node)?;
        super::roles::settled(&self.shared, by).await?;
        let is_recipient = self.team().types[receipt.id.kind.index()].to.is_none_or(|to| to.contains(by));
        if !is_recipient {
            strangers::await_settings(&self.shared).await?;
        }
        self.wait(|node, now| node.wait_received(now, receipt, by)).await
    }

    async fn get(&self, request: Request<proto::GetRequest>) -> Reply<proto::Values> {
        strangers::defer(&self.shared, request.get_ref().floors.iter().map(|floor| &floor.origin))?;
        strangers::defer_types(&self.shared, [&request.get_ref().kind])?;
        self.read(&ReadQueue::of(&request), &requests::get(self.team(), request.into_inner())?).await
    }

    async fn scan(&self, request: Request<proto::ScanRequest>) -> Reply<proto::Values> {
        strangers::defer(&self.shared, request.get_ref().floors.iter().map(|floor| &floor.origin))?;
        strangers::defer_types(&self.shared, [&request.get_ref().kind])?;
        self.read(&ReadQueue::of(&request), &requests::scan(self.team(), request.into_inner())?).await
    }

    async fn want(&self, request: Request<proto::WantRequest>) -> Reply<Self::WantStream> {
        strangers::await_types(&self.shared, [&request.get_ref().kind]).await?;
        let want = requests::want(self.team(), request.into_inner())?;
        super::roles::settled(&self.shared, self.shared.identity.me).await?;
        wants::open(self.shared.clone(), self.turns.clone(), self.subscriber.outbox.clone(), want)
    }

    async fn subscribe(&self, request: Request<proto::SubscribeRequest>) -> Reply<Self::SubscribeStream> {
        let mut request = request.into_inner();
        strangers::await_types(&self.shared, &request.kinds).await?;
        if let Some(proto::subscribe_request::Start::Cursor(name)) = &request.start {
            self.cursor_order.admit(&[Subject::of(name)], None, None)?;
        }
        let manner =
            Manner { until_caught_up: request.until_caught_up, has_checkpoints: request.passes_checkpoints };
        let other_marks = strangers::take_from(&self.shared, &mut request);
        self.subscriber.subscribe(requests::subscribe(self.team(), request)?, manner, other_marks)
    }

    async fn pass_checkpoint(&self, request: Request<proto::Checkpoint>) -> Reply<Empty> {
        self.subscriber.pass_checkpoint(request.into_inner());
        Ok(Empty {}.into())
    }

    async fn acknowledge(&self, request: Request<proto::AcknowledgeRequest>) -> Reply<Empty> {
        let proto::AcknowledgeRequest { cursor, token, sent_us } = request.into_inner();
        let token = token.unwrap_or_default();
        strangers::defer(&self.shared, token.marks.iter().map(|mark| &mark.origin))?;
        strangers::defer_types(&self.shared, token.marks.iter().map(|mark| &mark.kind))?;
        self.set_cursor(&cursor, Some(token), sent_us).await
    }

    async fn delete_cursor(&self, request: Request<proto::DeleteCursorRequest>) -> Reply<Empty> {
        let proto::DeleteCursorRequest { cursor, sent_us } = request.into_inner();
        self.set_cursor(&cursor, None, sent_us).await
    }

    async fn claim(&self, request: Request<TaskRequest>) -> Reply<proto::Outcome> {
        let TaskRequest { task, called_us, .. } = request.into_inner();
        self.ask_about_task(claims::Request::Claim(task), called_us, false).await
    }

    async fn claim_within(&self, request: Request<proto::ClaimWithinRequest>) -> Reply<proto::Outcome> {
        let proto::ClaimWithinRequest { task, called_us, within_us } = request.into_inner();
        self.ask_about_task(
            claims::Request::ClaimWithin(task, time_left(called_us, within_us)),
            called_us,
            false,
        )
        .await
    }

    async fn claim_any(&self, request: Request<proto::ClaimAnyRequest>) -> Reply<proto::Outcome> {
        let proto::ClaimAnyRequest { tasks, called_us, within_us } = request.into_inner();
        let claim =
            claims::Request::ClaimAny(tasks, within_us.map(|within_us| time_left(called_us, within_us)));
        self.ask_about_task(claim, called_us, false).await
    }

    async fn release(&self, request: Request<TaskRequest>) -> Reply<proto::Outcome> {
        let TaskRequest { task, called_us, no_wait } = request.into_inner();
        self.ask_about_task(claims::Request::Release(task), called_us, no_wait).await
    }

    async fn complete(&self, request: Request<TaskRequest>) -> Reply<proto::Outcome> {
        let TaskRequest { task, called_us, no_wait } = request.into_inner();
        self.ask_about_task(claims::Request::Complete(task), called_us, no_wait).await
    }

    async fn my_tasks(&self, _: Request<Empty>) -> Reply<proto::Tasks> {
        self.task_order.begin_for_all().await;
        let state = TaskState::Held(self.shared.identity.me);
        let (boot, call, answer) = self.start(|node, now| node.claim(now, claims::Request::Mine))?;
        let _list = Withdrawal::new(Wait { shared: &self.shared, boot, call }, Node::give_up_claim);
        match outcome_in(answer.await?)? {
            Outcome::Mine(held) => {
                let views = held.into_iter().map(|(task, fence)| TaskView { task, state, fence });
                Ok(replies::tasks(&self.shared, views).into())
            }
            other => Err(replies::mismatch(other)),
        }
    }

    async fn held_tasks(&self, _: Request<Empty>) -> Reply<proto::Tasks> {
        let deadline = tokio::time::Instant::now() + SETTLING_TIME;
        while tokio::time::Instant::now() < deadline
            && self.shared.with_boot(|boot, _| boot.node.has_unsettled_tasks())?
        {
            tokio::time::sleep(SETTLING_TIME / 40).await;
        }
        // A release that was given up must not take a task away after it has been listed.
        self.task_order.begin_for_all().await;
        let held = self.shared.with_boot(|boot, _| boot.node.held())?.map_err(replies::refusal)?;
        Ok(replies::tasks(&self.shared, held).into())
    }

    async fn retire(&self, request: Request<proto::RetireRequest>) -> Reply<Empty> {
        let proto::RetireRequest { node: name, force } = request.into_inner();
        let dead = requests::node(self.team(), &name)?;
        self.check_place(dead)?;
        let (_, _, answer) = self.start(|node, now| match force {
            true => node.claim(now, claims::Request::Retire(dead)),
            false => node.retire_if_dead(now, dead),
        })?;
        let cause = match outcome_in(answer.await?)? {
            Outcome::Done => return Ok(Empty {}.into()),
            Outcome::Spared { objection: Objection::Running, .. } => {
                format!(
                    "{name} is running, so it has not been retired. Check the name, and stop its node or add --force"
                )
            }
            Outcome::Spared { witness, objection: Objection::Missing(bytes) } => format!(
                "{bytes} bytes of {name}'s records have yet to arrive at {}, so it has not been retired. Those that no \
                 teammate has would become gaps, even if it comes back. Wait for them, or add --force to give them up",
                replies::node_name(self.team(), witness)
            ),
            other => return Err(replies::mismatch(other)),
        };
        Err(replies::refusal(Refusal::Invalid(cause)))
    }

    async fn revoke(&self, request: Request<proto::RevokeRequest>) -> Reply<proto::Outcome> {
        let proto::RevokeRequest { task, fence, reopen, called_us } = request.into_inner();
        if fence.is_none() {
            let cause = "name the grant to take away by its fencing number, which the list of claims shows: \
                         without a `fence`, a late or repeated call would take the task from its next holder";
            return Err(replies::refusal(Refusal::Invalid(cause.into())));
        }
        self.ask_about_task(
            claims::Request::Revoke(task, claims::Revocation { fence, reopen }),
            called_us,
            false,
        )
        .await
    }

    async fn close_tasks(&self, request: Request<proto::CloseTasksRequest>) -> Reply<proto::Outcome> {
        let change = claims::Change { close: Some(request.into_inner().prefix), ..Default::default() };
        self.ask_about_task(claims::Request::Change(change), None, false).await
    }

    async fn change_team(&self, request: Request<proto::ChangeTeamRequest>) -> Reply<Empty> {
        let sent_us = request.get_ref().sent_us;
        let change = requests::change(&self.shared.identity, request.into_inner())?;
        change.roles.iter().try_for_each(|(node, _)| self.check_place(*node))?;
        if !change.add.is_empty() {
            growth::check_key(&self.shared)
                .map_err(|error| replies::refusal(Refusal::Invalid(error.to_string())))?;
        }
        let is_new_voter =
            |node: &Newcomer| node.role == Role::Voter && self.team().node_id(&node.name).is_none();
        if change.add.iter().any(is_new_voter)
            && self.shared.with_boot(|boot, _| boot.node.roster().voters().len())? == 1
        {
            let cause = "a lone voter could decide nothing until the new one runs: add the node as a member, start it, and then make it a voter";
            return Err(replies::refusal(Refusal::Invalid(cause.into())));
        }
        let subjects: Vec<_> = change.roles.iter().map(|(node, _)| Subject::of(node)).collect();
        heed_cancellation(sent_us).await;
        self.role_order.admit(&subjects, sent_us, None)?;
        let (boot, call, answer) =
            self.start(|node, now| node.claim(now, claims::Request::Change(change)))?;
        let _change = (!subjects.is_empty())
            .then(|| Withdrawal::new(Wait { shared: &self.shared, boot, call }, Node::withdraw_roles));
        match outcome_in(answer.await?)? {
            Outcome::Done => Ok(Empty {}.into()),
            other => Err(replies::mismatch(other)),
        }
    }

    async fn show_team(&self, _: Request<Empty>) -> Reply<proto::TeamText> {
        let text = self.shared.with_boot(|boot, _| revisions::show(&self.shared.identity, &boot.node))?;
        Ok(proto::TeamText { text }.into())
    }

    async fn apply_team(&self, request: Request<proto::ApplyTeamRequest>) -> Reply<proto::TeamRevision> {
        let proto::ApplyTeamRequest { text, check_only } = request.into_inner();
        let (shared, roster) =
            (self.shared.clone(), self.shared.with_boot(|boot, _| boot.node.roster().clone())?);
        // A large file takes long enough to make a pose late.
        let review = tokio::task::spawn_blocking(move || revisions::review(&shared.identity, &roster, &text));
        let revisions::Review { revision, is_in_place, changes, warnings } = (review.await)
            .expect("a panic ends the process")
            .map_err(|error| replies::refusal(Refusal::Invalid(format!("{error:#}"))))?;
        let number = revision.number;
        if !check_only && !is_in_place {
            let change = claims::Change { revise: Some(revision), ..Default::default() };
            let (.., answer) = self.start(|node, now| node.claim(now, claims::Request::Change(change)))?;
            let answer = answer.await?;
            if let Notice::Claim(_, Outcome::Unknown) = answer {
                return Err(tonic::Status::data_loss(
                    "the team has changed meanwhile, and this node cannot tell whether it has had that revision",
                ));
            }
            match outcome_in(answer)? {
                Outcome::Done => {}
                other => return Err(replies::mismatch(other)),
            }
        }
        Ok(proto::TeamRevision { number, is_chosen: is_in_place || !check_only, changes, warnings }.into())
    }

    async fn list_claims(&self, request: Request<Empty>) -> Reply<proto::Tasks> {
        let room = self.outbox.reserve_in_turn(&ReadQueue::of(&request)).await;
        let tasks = self.shared.with_boot(|boot, _| boot.node.tasks())?;
        Ok(self.outbox.reply(replies::tasks(&self.shared, tasks), room))
    }

    async fn watch_claims(&self, _: Request<Empty>) -> Reply<Self::WatchClaimsStream> {
        Ok(self.subscriber.watch_claims())
    }

    async fn call_command(&self, request: Request<proto::NewCommand>) -> Reply<Self::CallCommandStream> {
        let progress =
            self.commands.call(&self.writer, self.subscriber.clone(), request.into_inner()).await?;
        Ok(Response::new(Box::pin(progress)))
    }

    async fn send_command(&self, request: Request<proto::NewCommand>) -> Reply<proto::SentCommand> {
        Ok(self.commands.send(&self.writer, request.into_inner()).await?.into())
    }

    async fn await_reply(&self, request: Request<proto::SentCommand>) -> Reply<proto::CommandReply> {
        Ok(self.commands.await_reply(&self.subscriber, request.into_inner()).await?.into())
    }

    async fn take_command(&self, request: Request<proto::TakeCommandRequest>) -> Reply<proto::TakenCommand> {
        let closed =
            request.extensions().get().cloned().expect("the server passes on each connection's token");
        Ok(self.commands.take(request.into_inner(), closed).await?.into())
    }

    async fn send_file(&self, request: Request<proto::FilePiece>) -> Reply<proto::Transfer> {
        strangers::defer_types(&self.shared, request.get_ref().file.as_ref().map(|file| &file.kind))?;
        Ok(self.transfers.send(request.into_inner()).await?.into())
    }

    async fn receive_file(&self, request: Request<proto::FileRequest>) -> Reply<proto::FilePiece> {
        strangers::await_types(&self.shared, [&request.get_ref().kind]).await?;
        Ok(self.transfers.receive(request.into_inner()).await?.into())
    }

    async fn remove_file(&self, request: Request<proto::FileRequest>) -> Reply<Empty> {
        strangers::defer_types(&self.shared, [&request.get_ref().kind])?;
        self.transfers.remove(request.into_inner()).await?;
        Ok(Empty {}.into())
    }

    async fn list_transfers(&self, _: Request<Empty>) -> Reply<proto::Transfers> {
        Ok(proto::Transfers { transfers: self.transfers.list(None).await? }.into())
    }

    async fn get_transfer(&self, request: Request<proto::FileRequest>) -> Reply<proto::Transfers> {
        Ok(proto::Transfers { transfers: self.transfers.list(Some(request.get_ref().id)).await? }.into())
    }

    async fn resume(&self, _: Request<Empty>) -> Reply<proto::Resumption> {
        let was_waiting = self.shared.give_input(|boot, now| boot.node.resume(now))?;
        Ok(proto::Resumption { was_waiting }.into())
    }

    async fn resume_claims(&self, _: Request<Empty>) -> Reply<proto::Resumption> {
        let was_waiting = self.shared.give_input(|boot, now| boot.node.resume_claims(now))?;
        Ok(proto::Resumption { was_waiting }.into())
    }

    async fn vouch_for_disk(&self, _: Request<Empty>) -> Reply<proto::Resumption> {
        let was_waiting = self.shared.give_input(|boot, now| boot.node.vouch_for_disk(now))?;
        Ok(proto::Resumption { was_waiting }.into())
    }

    async fn settle_recipient(
        &self,
        request: Request<proto::SettleRecipientRequest>,
    ) -> Reply<proto::Resumption> {
        let proto::SettleRecipientRequest { r#type, was_recipient } = request.into_inner();
        strangers::defer_types(&self.shared, [&r#type])?;
        let kind = requests::kind(self.team(), &r#type)?;
        let was_waiting =
            self.shared.give_input(|boot, now| boot.node.settle_recipient(now, kind, was_recipient))?;
        Ok(proto::Resumption { was_waiting }.into())
    }

    async fn reload_keys(&self, _: Request<Empty>) -> Reply<Empty> {
        let refuse = |error| replies::refusal(Refusal::Invalid(format!("{error:#}")));
        self.shared.set_keys(crate::keys::read_unrevoked_keys(self.shared.dir()).map_err(refuse)?)?;
        Ok(Empty {}.into())
    }

    async fn get_team_status(&self, _: Request<Empty>) -> Reply<proto::TeamStatus> {
        let bulletins = self.shared.give_input(|boot, now| boot.node.bulletins(now))?;
        Ok(team_status(self.team(), &bulletins).into())
    }

    async fn get_status(&self, _: Request<Empty>) -> Reply<proto::Status> {
        let (roster, is_anonymous, may_lack_revision) = self.shared.with_boot(|boot, _| {
            let node = &boot.node;
            (Some(status::roster(self.team(), node)), node.is_anonymous(), node.settings_doubt().is_some())
        })?;
        Ok(proto::Status {
            roster,
            is_anonymous,
            may_lack_revision,
            ..status::status(&self.shared.identity, self.shared.status()?)
        }
        .into())
    }
}
