//! Commands: sends them, waits for their replies, and hands over those for this node, each to one program.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use rille_client::{clock, proto};
use rille_commands::{Command, Inbox, Next, Outbox};
use rille_core::{Start, Subscribe};
use rille_types::{BootId, Time, TypeId};
use tokio::sync::{Mutex, watch};
use tokio::task::{JoinSet, yield_now};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Result, Status};

use super::streams::Subscriber;
use super::writes::Writer;
use super::{replies, requests};
use crate::shared::Shared;

/// How soon an outbox is opened again while the node is down, or is a relay.
const REOPEN_PAUSE: Duration = Duration::from_millis(250);
/// A take that waits less is a poll: it may end before the caller's node can answer a question.
const POLL: Duration = Duration::from_secs(1);
/// For this long after a poll, the node expects the next.
const BETWEEN_POLLS: Duration = Duration::from_secs(10);

/// The programs that serve a type take turns at its lock.
type Turns = Mutex<Option<Served>>;

pub struct Commands {
    shared: Arc<Shared>,
    served: HashMap<TypeId, Arc<Turns>>,
    /// For each type whose last poll has timed out, a task that gets the next command ready.
    looks: Mutex<HashMap<TypeId, AbortOnDropHandle<()>>>,
    /// A task for each type that can carry commands.
    _outboxes: JoinSet<()>,
}

/// A type's inbox, in the boot that last served it.
struct Served {
    boot: BootId,
    inbox: Inbox,
    readiness: watch::Receiver<()>,
}

impl Commands {
    pub fn new(shared: Arc<Shared>) -> Self {
        let (team, mut outboxes) = (shared.team(), JoinSet::new());
        for kind in team.type_ids().filter(|kind| rille_commands::expiry(team, *kind).is_ok()) {
            let shared = shared.clone();
            outboxes.spawn(async move {
                while release(&shared, kind).await.is_err() {
                    sleep(REOPEN_PAUSE).await;
                }
            });
        }
        let served = team.type_ids().map(|kind| (kind, Arc::default())).collect();
        Self { served, looks: Mutex::default(), _outboxes: outboxes, shared }
    }

    /// Returns once the command is saved.
    pub async fn send(&self, writer: &Writer, command: proto::NewCommand) -> Result<proto::SentCommand> {
        let proto::NewCommand { kind: type_name, to, payload, timeout_us, called_us, given_up_us } = command;
        let (team, me) = (self.shared.team(), self.shared.identity.me);
        let (kind, addressee) = (requests::kind(team, &type_name)?, requests::node(team, &to)?);
        let expiry = rille_commands::expiry(team, kind).map_err(replies::refusal)?;
        let limit = timeout_us.map_or(expiry, Duration::from_micros);
        if called_us == 0 {
            return Err(Status::invalid_argument(
                "a command needs `called_us`, from which its timeout counts",
            ));
        }
        if given_up_us.is_some_and(|at| Duration::from_micros(at) <= clock::now()) {
            return Err(Status::deadline_exceeded(
                "the command has reached the node after its caller gave up",
            ));
        }
        let after = self.shared.give_input(|boot, now| {
            if boot.node.retired().contains(me) {
                return Err(rille_core::Refusal::Retired);
            }
            for party in [me, addressee] {
                rille_commands::check_party(team, &boot.node, kind, party)?;
            }
            let present = Subscribe { kinds: vec![kind], start: Start::Now, floors: Vec::new() };
            let (subscription, token) = boot.node.subscribe(now, present)?;
            boot.unsubscribe(subscription);
            Outbox::note_call(&mut boot.node, kind, addressee);
            Ok(token)
        })?;
        let after = Some(replies::token(team, after.map_err(replies::refusal)?));
        let key = rille_commands::command_key(&to, limit.min(expiry));
        let records = vec![proto::NewRecord { kind: type_name, key, payload, after: 0 }];
        let write = proto::WriteRequest { records, called_us: Some(called_us), ..Default::default() };
        let receipt = writer.write_decoded(write).await?.receipts.pop();
        let deadline_us = called_us.saturating_add(limit.as_micros() as u64);
        Ok(proto::SentCommand { receipt, to, deadline_us, after })
    }

    pub async fn await_reply(
        &self,
        subscriber: &Subscriber,
        sent: proto::SentCommand,
    ) -> Result<proto::CommandReply> {
        let team = self.shared.team();
        let command = requests::receipt(team, sent.receipt.unwrap_or_default())?.id;
        rille_commands::expiry(team, command.kind).map_err(replies::refusal)?;
        let (addressee, key) = (requests::node(team, &sent.to)?, rille_commands::reply_key(team, command));
        let start = Start::Token(requests::token(team, sent.after.unwrap_or_default())?);
        let replies = Subscribe { kinds: vec![command.kind], start, floors: Vec::new() };
        let reply = subscriber.find(replies, |event| rille_commands::reply_in(event, addressee, &key));
        let left = Duration::from_micros(sent.deadline_us).saturating_sub(clock::now());
        Ok(proto::CommandReply { payload: timeout(left, reply).await.ok().transpose()? })
    }

    /// `closed` tells of the end of the program's connection.
    pub async fn take(
        &self,
        request: proto::TakeCommandRequest,
        closed: CancellationToken,
    ) -> Result<proto::TakenCommand> {
        let team = self.shared.team();
        let kind = requests::kind(team, &request.kind)?;
        let wait = Duration::from_micros(request.wait_us);
        self.looks.lock().await.remove(&kind);
        let next = async {
            let mut turn = self.served[&kind].lock().await;
            let served = Served::current(&mut turn, &self.shared, kind)?;
            if request.wait_us == 0 {
                return Ok((None, false));
            }
            let command = served.next(&self.shared, request.peek).await?;
            Ok((command, request.peek))
        };
        let (command, is_ready) = timeout(wait, next).await.unwrap_or(Ok::<_, Status>((None, false)))?;
        if command.is_none() && !request.peek && !wait.is_zero() && wait < POLL {
            let look = tokio::spawn(look(self.shared.clone(), self.served[&kind].clone(), kind, closed));
            self.looks.lock().await.insert(kind, AbortOnDropHandle::new(look));
        }
        let command = command.map(|Command { id, payload, deadline, .. }| proto::Command {
            caller: replies::node_name(team, id.origin),
            payload,
            deadline_us: self.shared.clock.expiry_on_host(deadline),
            reply_key: rille_commands::reply_key(team, id),
        });
        Ok(proto::TakenCommand { command, is_ready })
    }
}

/// Releases this node's commands of one type as their addressees ask for them, until the boot ends.
async fn release(shared: &Shared, kind: TypeId) -> Result<()> {
    let (id, mut readiness, mut outbox) = shared
        .give_input(|boot, now| {
            let outbox = Outbox::open(shared.team(), shared.identity.me, &mut boot.node, now, kind);
            outbox.map(|outbox| (boot.id, boot.readiness_of(outbox.subscription()), outbox))
        })?
        .map_err(replies::refusal)?;
    loop {
        shared.wake_driver();
        match shared
            .with_same_boot(id, |boot, now| outbox.answer(&mut boot.node, now, shared.clock.wall_ms()))?
        {
            true => yield_now().await,
            false => readiness.changed().await.map_err(|_| shared.why_ended())?,
        }
    }
}

/// Asks for a command that comes between two polls, so that the second can take it at once.
async fn look(shared: Arc<Shared>, turns: Arc<Turns>, kind: TypeId, closed: CancellationToken) {
    let peek = async { Served::current(&mut *turns.lock().await, &shared, kind)?.next(&shared, true).await };
    // The next poll meets any refusal itself.
    closed.run_until_cancelled(timeout(BETWEEN_POLLS, peek)).await;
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
            Ok(Self { boot: boot.id, readiness: boot.readiness_of(inbox.subscription()), inbox })
        })?
    }

    async fn wait(&mut self, shared: &Shared, until: Time) -> Result<()> {
        let now = shared.clock.now();
        let woken = timeout(until.max(now) - now, self.readiness.changed()).await;
        Ok(woken.unwrap_or(Ok(())).map_err(|_| shared.why_ended())?)
    }

    /// Waits for a command, and takes it unless it only `peeks`. Cancelling this loses nothing.
    async fn next(&mut self, shared: &Shared, peeks: bool) -> Result<Option<Command>> {
        let advance = if peeks { Inbox::peek } else { Inbox::next };
        loop {
            shared.wake_driver();
            match shared.with_same_boot(self.boot, |boot, now| {
                advance(&mut self.inbox, &mut boot.node, now, shared.clock.wall_ms())
            })? {
                Ok(Next::Taken(command)) => return Ok(Some(command)),
                Ok(Next::Ready) => return Ok(None),
                Ok(Next::Wait(until)) => self.wait(shared, until).await?,
                Err(refusal) => return Err(replies::refusal(refusal)),
            }
        }
    }
}
