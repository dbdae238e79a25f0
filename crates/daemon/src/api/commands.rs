//! Commands: sends them, waits for their replies, and hands over those for this node, each to one program.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use rille_client::{clock, proto};
use rille_commands::{Appetite, Command, Inbox, Next};
use rille_core::{SentCommand, Start, Subscribe};
use rille_types::{BootId, Time, TypeId};
use tokio::sync::{Mutex, oneshot, watch};
use tokio::time::timeout;
use tokio_stream::{Stream, StreamExt};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Result, Status};

use super::order::{Arrivals, Subject};
use super::streams::Subscriber;
use super::writes::Writer;
use super::{replies, requests, roles, strangers};
use crate::hangups::Revocable;
use crate::shared::Shared;

/// A take that waits less is a poll: it may end before the caller's node can answer a question.
const POLL: Duration = Duration::from_secs(1);
/// For this long after a poll, the node expects the next.
const BETWEEN_POLLS: Duration = Duration::from_secs(10);
/// A program that polls more often than this is as good as waiting.
const QUICK_POLLS: Duration = Duration::from_millis(50);

/// The programs that serve a type take turns at its lock.
type Turns = Mutex<Option<Served>>;

pub struct Commands {
    shared: Arc<Shared>,
    arrivals: Arrivals,
    served: HashMap<TypeId, Arc<Turns>>,
    /// For each type, the task that has followed the last take.
    interludes: std::sync::Mutex<HashMap<TypeId, AbortOnDropHandle<()>>>,
}

/// A type's inbox, in the boot that last served it.
struct Served {
    boot: BootId,
    inbox: Inbox,
    readiness: watch::Receiver<()>,
    /// The last command that was taken, if its request had a ticket.
    last: Option<(u64, Command)>,
}

impl Commands {
    pub fn new(shared: Arc<Shared>) -> Self {
        let served = shared.team().type_ids().map(|kind| (kind, Arc::default())).collect();
        Self { arrivals: Arrivals::default(), served, interludes: Default::default(), shared }
    }

    /// Returns once the command is saved.
    pub async fn send(&self, writer: &Writer, command: proto::NewCommand) -> Result<proto::SentCommand> {
        Ok(self.save(writer, command, |_, _| ()).await?.0)
    }

    /// The wait begins with the save, and lasts until the stream is dropped, however slowly that is read.
    pub async fn call(
        &self,
        writer: &Writer,
        subscriber: Arc<Subscriber>,
        command: proto::NewCommand,
    ) -> Result<impl Stream<Item = Result<proto::CommandProgress>> + use<>> {
        let (sent, wait) = self.save(writer, command, Wait::begin).await?;
        let saved = proto::CommandProgress { sent: Some(sent.clone()), reply: None };
        let reply =
            tokio_stream::once((wait, subscriber, sent)).then(|(wait, subscriber, sent)| async move {
                Ok(proto::CommandProgress { sent: None, reply: Some(wait?.reply(&subscriber, sent).await?) })
            });
        Ok(tokio_stream::once(Ok(saved)).chain(reply))
    }

    /// Does `then` as soon as the command is saved, unless its caller has left.
    async fn save<T: Send + 'static>(
        &self,
        writer: &Writer,
        command: proto::NewCommand,
        then: fn(Arc<Shared>, SentCommand) -> T,
    ) -> Result<(proto::SentCommand, T)> {
        let proto::NewCommand {
            kind: type_name,
            to,
            payload,
            timeout_us,
            called_us,
            given_up_us,
            sent_us,
            ..
        } = command;
        let (team, me) = (self.shared.team(), self.shared.identity.me);
        let _revocable = self.shared.revocable.clone();
        strangers::defer_types(&self.shared, [&type_name])?;
        let (kind, addressee) = (requests::kind(team, &type_name)?, requests::node(team, &to)?);
        let expiry = rille_commands::expiry(team, kind).map_err(replies::refusal)?;
        let limit = timeout_us.map_or(expiry, Duration::from_micros);
        if called_us == 0 {
            return Err(Status::invalid_argument(
                "a command needs `called_us`, from which its timeout counts",
            ));
        }
        if let Some(earlier) = command.follows_us {
            self.arrivals.follow(earlier).await?;
        }
        if given_up_us.is_some_and(|at| Duration::from_micros(at) <= clock::now()) {
            return Err(Status::deadline_exceeded(
                "the command has reached the node after its caller gave up",
            ));
        }
        [me, addressee].into_iter().try_for_each(|party| roles::defer(&self.shared, party))?;
        let present = self.shared.give_input(|boot, now| {
            if boot.node.retired().contains(me) {
                return Err(rille_core::Refusal::Retired);
            }
            for party in [me, addressee] {
                rille_commands::check_party(team, &boot.node, kind, party)?;
            }
            let present = Subscribe { kinds: vec![kind], start: Start::Now, floors: Vec::new() };
            let (subscription, token) = boot.node.subscribe(now, present)?;
            boot.unsubscribe(subscription);
            Ok((token, boot.node.last_boot_of(addressee)))
        })?;
        let (after, made_after) = present.map_err(replies::refusal)?;
        let key = rille_commands::command_key(&to, limit.min(expiry));
        let records = vec![proto::NewRecord { kind: type_name, key, payload, after: 0 }];
        let write =
            proto::WriteRequest { records, called_us: Some(called_us), sent_us, ..Default::default() };
        let saved = writer.submit_decoded(write, Subject::of((kind, addressee))).await;
        if !saved.as_ref().is_err_and(|refusal| refusal.code() == Code::AlreadyExists) {
            self.arrivals.note(called_us);
        }
        let deadline_us = called_us.saturating_add(limit.as_micros() as u64);
        let (after, made_after) = (Some(replies::token(team, after)), made_after.to_u64());
        let sent = proto::SentCommand { receipt: None, to, deadline_us, after, made_after };
        let (answer, answered) = oneshot::channel();
        tokio::spawn(announce(self.shared.clone(), saved?, sent, then, answer));
        answered.await.map_err(|_| self.shared.why_ended())?
    }

    pub async fn await_reply(
        &self,
        subscriber: &Subscriber,
        sent: proto::SentCommand,
    ) -> Result<proto::CommandReply> {
        strangers::await_type_of(&self.shared, sent.receipt.as_ref()).await?;
        Wait::begin(self.shared.clone(), sent_command(&self.shared, &sent)?)?.reply(subscriber, sent).await
    }

    /// `closed` tells of the end of the program's connection.
    pub async fn take(
        &self,
        request: proto::TakeCommandRequest,
        closed: CancellationToken,
    ) -> Result<proto::TakenCommand> {
        let (team, _revocable) = (self.shared.team(), self.shared.revocable.clone());
        let wait = Duration::from_micros(request.wait_us);
        if wait.is_zero() {
            strangers::defer_types(&self.shared, [&request.kind])?;
        }
        // If the type comes, a new boot ends this wait.
        match timeout(wait, strangers::await_types(&self.shared, [&request.kind])).await {
            Ok(settled) => settled?,
            Err(_) => return Ok(Default::default()),
        }
        let kind = requests::kind(team, &request.kind)?;
        if wait.is_zero() {
            roles::defer(&self.shared, self.shared.identity.me)?;
            let check = async {
                Served::current(&mut *self.served[&kind].lock().await, &self.shared, kind).map(drop)
            };
            return timeout(wait, check).await.unwrap_or(Ok(())).map(|()| Default::default());
        }
        self.interludes.lock().expect("no holder panics").remove(&kind);
        let mut sequel = Sequel { commands: self, kind, closed, appetite: Appetite::Busy };
        let next = async {
            roles::settled(&self.shared, self.shared.identity.me).await?;
            let mut turn = self.served[&kind].lock().await;
            let served = Served::current(&mut turn, &self.shared, kind)?;
            let command = served.next(&self.shared, &request).await?;
            Ok::<_, Status>((command, served.inbox.round_trip()))
        };
        let found = timeout(wait, next).await.ok().transpose()?;
        sequel.appetite = match found {
            _ if request.peek => Appetite::Next,
            None if wait < POLL => Appetite::All,
            Some((_, round_trip)) if wait < POLL.min(round_trip * 2) => Appetite::Next,
            _ => Appetite::Busy,
        };
        let (is_ready, command) = (request.peek && found.is_some(), found.and_then(|(command, _)| command));
        let command = command.map(|Command { id, payload, deadline, may_have_run }| proto::Command {
            caller: replies::node_name(team, id.origin),
            payload,
            deadline_us: self.shared.clock.expiry_on_host(deadline),
            suspended_us: Some(self.shared.clock.suspended().as_micros() as u64),
            reply_key: rille_commands::reply_key(team, id),
            may_have_run,
        });
        Ok(proto::TakenCommand { command, is_ready })
    }
}

/// Tells the caller once its command is saved. It outlasts the call, to withdraw the command of one that has left.
async fn announce<T>(
    shared: Arc<Shared>,
    saved: impl Future<Output = Result<proto::WriteReply>>,
    sent: proto::SentCommand,
    then: fn(Arc<Shared>, SentCommand) -> T,
    answer: oneshot::Sender<Result<(proto::SentCommand, T)>>,
) {
    let announced = saved.await.and_then(|mut saved| {
        let sent = proto::SentCommand { receipt: saved.receipts.pop(), ..sent };
        let command = sent_command(&shared, &sent)?;
        if answer.is_closed() {
            // A later boot waits for the caller anyway.
            let _ =
                shared.with_same_boot(command.id.boot, |boot, now| boot.node.end_command_wait(now, command));
            return Err(Status::cancelled("the caller has left"));
        }
        Ok((sent, then(shared, command)))
    });
    let _ = answer.send(announced);
}

fn sent_command(shared: &Shared, sent: &proto::SentCommand) -> Result<SentCommand> {
    let team = shared.team();
    let id = requests::receipt(team, sent.receipt.clone().unwrap_or_default())?.id;
    let expiry = rille_commands::expiry(team, id.kind).map_err(replies::refusal)?;
    let left = Duration::from_micros(sent.deadline_us).saturating_sub(clock::now());
    let (robot, made_after) = (requests::node(team, &sent.to)?, BootId::from_u64(sent.made_after));
    Ok(SentCommand { id, robot, made_after, deadline: shared.clock.now() + left.min(expiry) })
}

/// Lets a command be released for as long as its caller waits.
struct Wait {
    shared: Arc<Shared>,
    boot: BootId,
    command: SentCommand,
    _revocable: Revocable,
}

impl Wait {
    fn begin(shared: Arc<Shared>, command: SentCommand) -> Result<Self> {
        let boot = shared.give_input(|boot, now| {
            boot.node.begin_command_wait(now, command);
            boot.id
        })?;
        Ok(Self { _revocable: shared.revocable.clone(), shared, boot, command })
    }

    async fn reply(self, subscriber: &Subscriber, sent: proto::SentCommand) -> Result<proto::CommandReply> {
        let team = self.shared.team();
        let SentCommand { id: command, robot: addressee, .. } = self.command;
        let key = rille_commands::reply_key(team, command);
        let start = Start::Token(requests::token(team, sent.after.unwrap_or_default())?);
        let replies = Subscribe { kinds: vec![command.kind], start, floors: Vec::new() };
        let reply = subscriber.find(replies, |event| rille_commands::reply_in(event, addressee, &key));
        let left = Duration::from_micros(sent.deadline_us).saturating_sub(clock::now());
        let Some((suspended, (reply, may_be_cut))) = timeout(left, reply).await.ok().transpose()? else {
            let is_unreleased = self.shared.with_boot(|boot, _| boot.node.is_unreleased(command, addressee));
            return Ok(proto::CommandReply {
                was_not_run: is_unreleased.unwrap_or(false),
                ..Default::default()
            });
        };
        Ok(proto::CommandReply {
            payload: Some(reply.payload),
            was_not_run: false,
            may_be_cut,
            expires_us: reply.expires.map(|time| self.shared.clock.expiry_on_host(time)),
            suspended_us: Some(suspended.as_micros() as u64),
        })
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        self.shared.wake_driver();
        let _ =
            self.shared.with_same_boot(self.boot, |boot, now| boot.node.end_command_wait(now, self.command));
    }
}

/// Starts an [`interlude`] when a take ends, or is cancelled.
struct Sequel<'a> {
    commands: &'a Commands,
    kind: TypeId,
    closed: CancellationToken,
    /// What the program's next take will need.
    appetite: Appetite,
}

impl Drop for Sequel<'_> {
    fn drop(&mut self) {
        let Commands { shared, served, interludes, .. } = self.commands;
        let task = interlude(shared.clone(), served[&self.kind].clone(), self.appetite, self.closed.clone());
        let task = AbortOnDropHandle::new(tokio::spawn(task));
        interludes.lock().expect("no holder panics").insert(self.kind, task);
    }
}

/// Has commands ready for a program's next poll, and gives them back if that does not come. The next take meets any refusal itself.
async fn interlude(shared: Arc<Shared>, turns: Arc<Turns>, appetite: Appetite, closed: CancellationToken) {
    if appetite != Appetite::Busy {
        for (appetite, span) in [(Appetite::Next, QUICK_POLLS), (appetite, BETWEEN_POLLS)] {
            closed.run_until_cancelled(timeout(span, prepare(&shared, &turns, appetite))).await;
        }
    }
    prepare(&shared, &turns, Appetite::Busy).await;
}

/// Keeps commands ready, until the boot ends or a busy program has none left to give back.
async fn prepare(shared: &Shared, turns: &Turns, appetite: Appetite) -> Option<()> {
    loop {
        let mut turn = turns.lock().await;
        let Served { boot, inbox, readiness, .. } = turn.as_mut()?;
        let mut readiness = readiness.clone();
        readiness.mark_unchanged();
        let until = shared.with_same_boot(*boot, |boot, now| inbox.prepare(&mut boot.node, now, appetite));
        shared.wake_driver();
        drop(turn);
        let until = until.ok()?.ok().filter(|at| *at != Time::NEVER || appetite != Appetite::Busy)?;
        wait(shared, &mut readiness, until).await.ok()?;
    }
}

async fn wait(shared: &Shared, readiness: &mut watch::Receiver<()>, until: Time) -> Result<()> {
    let now = shared.clock.now();
    let woken = timeout(until.max(now) - now, readiness.changed()).await;
    Ok(woken.unwrap_or(Ok(())).map_err(|_| shared.why_ended())?)
}

impl Served {
    fn current<'a>(last: &'a mut Option<Self>, shared: &Shared, kind: TypeId) -> Result<&'a mut Self> {
        let boot = shared.boot_id()?;
        Ok(match last.take().filter(|served| served.boot == boot) {
            Some(current) => last.insert(current),
            None => last.insert(Self::open(shared, kind)?),
        })
    }

    fn open(shared: &Shared, kind: TypeId) -> Result<Self> {
        shared.give_input(|boot, now| {
            let inbox = Inbox::open(shared.team(), shared.identity.me, &mut boot.node, now, kind);
            let inbox = inbox.map_err(replies::refusal)?;
            Ok(Self { boot: boot.id, readiness: boot.readiness_of(inbox.subscription()), inbox, last: None })
        })?
    }

    /// Waits for a command, and takes it unless it only peeks. Cancelling this loses nothing.
    async fn next(
        &mut self,
        shared: &Shared,
        request: &proto::TakeCommandRequest,
    ) -> Result<Option<Command>> {
        let advance = if request.peek { Inbox::peek } else { Inbox::next };
        if let Some((ticket, command)) = &self.last
            && Some(*ticket) == request.ticket
            && !request.peek
            && shared.clock.now() < command.deadline
        {
            return Ok(Some(command.clone()));
        }
        loop {
            if request.given_up_us.is_some_and(|at| Duration::from_micros(at) <= clock::now()) {
                return Ok(None);
            }
            let next = shared
                .with_same_boot(self.boot, |boot, now| advance(&mut self.inbox, &mut boot.node, now))?;
            shared.wake_driver();
            match next {
                Ok(Next::Taken(command)) => {
                    self.last = request.ticket.map(|ticket| (ticket, command.clone()));
                    return Ok(Some(command));
                }
                Ok(Next::Ready) => return Ok(None),
                Ok(Next::Wait(until)) => wait(shared, &mut self.readiness, until).await?,
                Err(refusal) => return Err(replies::refusal(refusal)),
            }
        }
    }
}
