//! Commands: requests to one robot, with a deadline and a reply.

use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use bytes::Bytes;
use rille_types::MAY_BE_CUT;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tonic::{Code, Response, Status};

use crate::connection::{Repeat, check_size};
use crate::plain::Streaming;
use crate::proto::{
    CommandProgress, CommandReply, NewCommand, SentCommand, TakeCommandRequest, TakenCommand,
};
use crate::{Client, Error, Receipt, Result, clock};

/// How long the node keeps one request for a command open.
const WAIT: Duration = Duration::from_secs(10);
/// The same for the request that takes a command which is there. Another program may have been quicker.
const TAKING: Duration = Duration::from_millis(5);
/// The pause between two looks while a command is there that the program has yet to ask for.
const LOOKING: Duration = Duration::from_millis(50);
/// How long beyond the client's patience a frozen node is given to save a command that has no timeout.
const SAVING: Duration = Duration::from_secs(10);
/// How long after a command's deadline the node is given to say that it has not run.
const VERDICT: Duration = Duration::from_millis(200);
/// How the error of such a command begins.
const NOT_RUN: &str = "the command has not run";

impl Error {
    /// Whether this [`OutcomeUnknown`](Self::OutcomeUnknown) is of a command that has certainly not been handed over, and never will be.
    pub fn is_not_run(&self) -> bool {
        matches!(self, Self::OutcomeUnknown(cause) if cause.starts_with(NOT_RUN))
    }
}

/// What [`Client::call_checked`] returns.
#[derive(Debug)]
pub struct CheckedReply {
    /// The reply.
    pub payload: Bytes,
    /// The server could not tell whether more was to come, as when a program of `rille serve` has left a job that can still print.
    pub may_be_cut: bool,
}

impl Client {
    /// Sends a command to the node `to`, as a record of a time-sensitive `all` type, and returns the reply.
    ///
    /// It is handed over at most once, and never after `timeout` or the type's expiry. Without a timeout, the expiry is
    /// one. Silence is [`Error::OutcomeUnknown`]: the command may have been carried out, unless [`Error::is_not_run`].
    /// Dropping the call withdraws the command, unless the node has released it to its addressee.
    pub async fn call(
        &self,
        kind: &str,
        to: &str,
        payload: impl Into<Bytes>,
        timeout: impl Into<Option<Duration>>,
    ) -> Result<Bytes> {
        Ok(self.call_checked(kind, to, payload, timeout).await?.payload)
    }

    /// Like [`call`](Self::call), and also tells whether the reply may be cut.
    pub async fn call_checked(
        &self,
        kind: &str,
        to: &str,
        payload: impl Into<Bytes>,
        timeout: impl Into<Option<Duration>>,
    ) -> Result<CheckedReply> {
        let (timeout, called) = (timeout.into(), clock::now());
        let saving = timeout.unwrap_or(self.connection.patience.saturating_add(SAVING));
        let command = &NewCommand {
            kind: kind.into(),
            to: to.into(),
            payload: payload.into(),
            timeout_us: timeout.map(|limit| limit.as_micros().try_into().unwrap_or(u64::MAX)),
            called_us: called.as_micros() as u64,
            given_up_us: called.saturating_add(saving).as_micros().try_into().ok(),
            ..Default::default()
        };
        check_size(command)?;
        let silence = || Error::OutcomeUnknown(format!("{to} has not replied in time"));
        let (sent, progress) =
            tokio::time::timeout(saving, self.send_in_line(command)).await.map_err(|_| silence())??;

        let reply = self.await_reply(&sent, progress);
        let left = Duration::from_micros(sent.deadline_us).saturating_sub(clock::now());
        match tokio::time::timeout(left.saturating_add(VERDICT), reply).await.map_err(|_| silence())? {
            Ok(reply) if reply.was_not_run => Err(Error::OutcomeUnknown(format!(
                "{NOT_RUN}: {to} has not replied in time, and has not taken it"
            ))),
            Ok(CommandReply { expires_us: Some(expires), suspended_us, .. })
                if clock::has_passed(Duration::from_micros(expires), clock::suspended_by(suspended_us)) =>
            {
                Err(Error::OutcomeUnknown(format!(
                    "the reply of {to} has expired before this program could take it"
                )))
            }
            Ok(CommandReply { payload, may_be_cut, .. }) => {
                Ok(CheckedReply { payload: payload.ok_or_else(silence)?, may_be_cut })
            }
            // A refusal would pass for a command that was never sent.
            Err(error) => Err(Error::OutcomeUnknown(error.to_string())),
        }
    }

    async fn await_reply(
        &self,
        sent: &SentCommand,
        mut progress: Streaming<CommandProgress>,
    ) -> Result<CommandReply> {
        if let Ok(Some(CommandProgress { reply: Some(reply), .. })) = progress.message().await {
            return Ok(reply);
        }
        let mut connection = self.connection.clone();
        connection.patience = Duration::MAX;
        connection.call(Repeat::Safe, |mut node| async move { node.await_reply(sent.clone()).await }).await
    }

    async fn send_in_line(&self, command: &NewCommand) -> Result<(SentCommand, Streaming<CommandProgress>)> {
        let place = &self.unsaved_commands.join(command);
        let send = self.connection.call_in_order(Repeat::Never, |mut node, sent_us| async move {
            let mut progress = loop {
                let now_us = clock::now().as_micros() as u64;
                let (sent_us, follows_us) = (sent_us.and(Some(now_us)), place.follows_us(now_us));
                match node.call_command(NewCommand { sent_us, follows_us, ..command.clone() }).await {
                    Err(refusal) if refusal.code() == Code::AlreadyExists && follows_us.is_some() => {}
                    outcome => break outcome?.into_inner(),
                }
            };
            let sent = progress.message().await?.and_then(|first| first.sent);
            Ok(Response::new((
                sent.ok_or_else(|| Status::unavailable("the node has not confirmed the save"))?,
                progress,
            )))
        });
        send.await
    }

    /// Takes the commands of one type that are for this node. It waits out any restart of the node. If several programs
    /// serve a type, each command goes to one of them.
    pub async fn serve(&self, kind: &str) -> Result<Requests> {
        let mut patient = self.separate();
        patient.ask(kind, Duration::ZERO, true).await?;
        patient.connection.patience = Duration::MAX;
        Ok(Requests { client: self.clone(), patient, kind: kind.into(), stage: Stage::Idle })
    }

    async fn ask(&self, kind: &str, wait: Duration, peek: bool) -> Result<TakenCommand> {
        let request = &TakeCommandRequest {
            kind: kind.into(),
            wait_us: wait.as_micros() as u64,
            peek,
            ..Default::default()
        };
        self.connection
            .call(Repeat::Safe, |mut node| async move { node.take_command(request.clone()).await })
            .await
    }
}

/// A client's commands that its node has yet to save, in the order of their calls.
#[derive(Debug, Default)]
pub(crate) struct Line(Mutex<Vec<Arc<NewCommand>>>);

/// A command's place in that, until this is dropped.
struct Place<'a> {
    line: &'a Line,
    command: Arc<NewCommand>,
}

impl Line {
    fn join(&self, command: &NewCommand) -> Place<'_> {
        let command = Arc::new(command.clone());
        self.commands().push(command.clone());
        Place { line: self, command }
    }

    fn commands(&self) -> MutexGuard<'_, Vec<Arc<NewCommand>>> {
        self.0.lock().expect("no holder panics")
    }
}

impl Place<'_> {
    /// A call that is no longer polled stays in the line beyond its time, and must hold up nothing then.
    fn follows_us(&self, now_us: u64) -> Option<u64> {
        let (commands, own) = (self.line.commands(), &self.command);
        let earlier = commands.iter().take_while(|it| !Arc::ptr_eq(it, own));
        let open = earlier.filter(|it| it.given_up_us.is_none_or(|at| now_us < at));
        open.filter(|it| (&it.kind, &it.to) == (&own.kind, &own.to)).last().map(|it| it.called_us)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.line.commands().retain(|it| !Arc::ptr_eq(it, &self.command));
    }
}

/// Has the node get each command ready, and tells of that. It takes none, since the program may have turned to other work.
async fn look(client: Client, kind: String, ready: mpsc::Sender<Result<()>>) {
    loop {
        match client.ask(&kind, WAIT, true).await {
            Ok(TakenCommand { is_ready: false, .. }) => {}
            news => {
                // If the channel is full, the program will ask the node anyway.
                let _ = ready.try_send(news.map(drop));
                tokio::time::sleep(LOOKING).await;
            }
        }
    }
}

/// It outlasts a cancelled wait.
enum Stage {
    Idle,
    Looking { ready: mpsc::Receiver<Result<()>>, _task: JoinSet<()> },
    Taking(Pin<Box<dyn Future<Output = Result<TakenCommand>> + Send>>),
}

/// An open [`Client::serve`].
pub struct Requests {
    client: Client,
    patient: Client,
    kind: String,
    stage: Stage,
}

impl Requests {
    /// The next command. Cancelling this call loses nothing, but taking one needs a call to the node, so a poll should allow 10 ms.
    pub async fn next(&mut self) -> Result<Request> {
        let was_cancelled = self.is_taking();
        loop {
            if let Some(request) = self.advance().await? {
                if was_cancelled {
                    // Such a program would spend a whole poll on starting the next look.
                    self.start_looking();
                }
                return Ok(request);
            }
        }
    }

    /// One step of [`next`](Self::next), for the C library: waits until a command is there, or else tries to take it.
    #[doc(hidden)]
    pub async fn advance(&mut self) -> Result<Option<Request>> {
        let (patient, kind) = (self.patient.clone(), self.kind.clone());
        match &mut self.stage {
            Stage::Idle => self.start_looking(),
            Stage::Looking { ready, .. } => {
                let news = ready.recv().await;
                self.stage = Stage::Idle;
                news.transpose()?;
                self.stage = Stage::Taking(Box::pin(async move { patient.ask(&kind, TAKING, false).await }));
            }
            Stage::Taking(call) => {
                let taken = call.await;
                self.stage = Stage::Idle;
                let request = taken?.command.map(|command| Request {
                    deadline: Duration::from_micros(command.deadline_us)
                        .saturating_sub(clock::missed_since(clock::suspended_by(command.suspended_us))),
                    caller: command.caller,
                    may_have_run: command.may_have_run,
                    payload: command.payload,
                    kind,
                    reply_key: command.reply_key,
                    client: self.client.clone(),
                });
                return Ok(request.filter(|request| clock::now() < request.deadline));
            }
        }
        Ok(None)
    }

    fn start_looking(&mut self) {
        let ((tell, ready), mut task) = (mpsc::channel(1), JoinSet::new());
        task.spawn(look(self.patient.clone(), self.kind.clone(), tell));
        self.stage = Stage::Looking { ready, _task: task };
    }

    /// Whether the next step needs only the node's answer.
    #[doc(hidden)]
    pub fn is_taking(&self) -> bool {
        matches!(self.stage, Stage::Taking(_))
    }
}

/// A command, as its addressee gets it.
#[derive(Debug)]
pub struct Request {
    /// The node that has sent it.
    pub caller: String,
    /// What is asked.
    pub payload: Bytes,
    /// The end of the caller's timeout or of the type's expiry, whichever is first, by [`clock::now`].
    pub deadline: Duration,
    /// Both this node and the caller's have restarted since the call. If both were put back to images unannounced, it may have run before.
    pub may_have_run: bool,
    /// Its type.
    pub kind: String,
    /// The key of the record that answers it.
    pub reply_key: String,
    client: Client,
}

impl Request {
    /// Saves the reply, which then goes to the caller like any time-sensitive record.
    pub async fn reply(&self, payload: impl Into<Bytes>) -> Result<Receipt> {
        self.client.write(&self.kind, &self.reply_key, payload).await
    }

    /// The same for a reply that [may be cut](CheckedReply::may_be_cut).
    pub async fn reply_maybe_cut(&self, payload: impl Into<Bytes>) -> Result<Receipt> {
        self.client.write(&self.kind, &format!("{}{MAY_BE_CUT}", self.reply_key), payload).await
    }
}
