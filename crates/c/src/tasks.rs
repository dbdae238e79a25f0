//! Claims on tasks.

use std::ffi::{c_char, c_int};
use std::time::Duration;

use rille_client::proto::task::State;
use rille_client::{Choice, ClaimWatch, Client as RustClient, Closing, Ending, RevokeOutcome, Terms};

use crate::arguments::{array, required, text, time_limit};
use crate::client::Client;
use crate::error::{Code, Failure, Result};
use crate::owned::{Storage, close, give, open};
use crate::polled::Polled;

/// How long a call whose time is up waits for its node to say why. The node may be frozen.
const REASON_MS: i32 = 100;

/// What a majority has answered.
#[repr(C)]
pub enum OutcomeKind {
    /// The task is this node's. `fence` is higher than that of every earlier grant.
    RilleGranted = 1,
    /// `node` held the task at some moment during the call.
    RilleRefused = 2,
    /// `node` has completed the task.
    RilleAlreadyCompleted = 3,
    /// The release or completion has a majority, or the task to revoke was free.
    RilleDone = 4,
    /// This node does not hold the task that it tried to release or complete.
    RilleNotHolder = 5,
    /// The grant `fence` of `node` has ended. That node believes otherwise until it is next in range.
    RilleRevoked = 6,
    /// The release or completion is on the node's disk. The node repeats it, across restarts, until a majority has answered.
    RilleSaved = 7,
    /// The claim's `within_ms` have passed, or the node is stopping. It ends any grant that the call has made or yet makes.
    RilleGivenUp = 8,
    /// Each task of `rille_claim_any` was another node's, completed or closed at some moment during the call.
    RilleNoneFree = 9,
    /// The team has forgotten the task, and never grants it again.
    RilleClosed = 10,
}

/// A majority's answer. Fields that its kind does not name are empty or 0.
#[repr(C)]
pub struct Outcome {
    pub kind: OutcomeKind,
    pub node: *const c_char,
    pub fence: u64,
    /// The task that the call has named, the one that `rille_claim_any` has been granted, or one that `rille_close_tasks` has found held.
    pub task: *const c_char,
}

/// The first fields of an [`Outcome`].
struct Answer(OutcomeKind, String, u64);

impl Answer {
    fn about(self, task: &str, storage: &mut Storage) -> Outcome {
        let Self(kind, node, fence) = self;
        Outcome { kind, node: storage.text(node), fence, task: storage.text(task.to_owned()) }
    }
}

impl From<rille_client::Outcome> for Answer {
    fn from(outcome: rille_client::Outcome) -> Self {
        use rille_client::Outcome::*;
        match outcome {
            Granted { fence } => Self(OutcomeKind::RilleGranted, String::new(), fence),
            Refused { holder } => Self(OutcomeKind::RilleRefused, holder, 0),
            AlreadyCompleted { by } => Self(OutcomeKind::RilleAlreadyCompleted, by, 0),
            Done => Self(OutcomeKind::RilleDone, String::new(), 0),
            NotHolder => Self(OutcomeKind::RilleNotHolder, String::new(), 0),
            Closed => Self(OutcomeKind::RilleClosed, String::new(), 0),
            GivenUp => Self(OutcomeKind::RilleGivenUp, String::new(), 0),
        }
    }
}

impl From<Ending> for Answer {
    fn from(ending: Ending) -> Self {
        match ending {
            Ending::Saved => Self(OutcomeKind::RilleSaved, String::new(), 0),
            Ending::Answered(outcome) => outcome.into(),
        }
    }
}

impl From<RevokeOutcome> for Answer {
    fn from(outcome: RevokeOutcome) -> Self {
        match outcome {
            RevokeOutcome::Revoked { from, fence } => Self(OutcomeKind::RilleRevoked, from, fence),
            RevokeOutcome::Closed => rille_client::Outcome::Closed.into(),
            RevokeOutcome::WasFree => rille_client::Outcome::Done.into(),
            RevokeOutcome::Refused { holder } => rille_client::Outcome::Refused { holder }.into(),
            RevokeOutcome::AlreadyCompleted { by } => rille_client::Outcome::AlreadyCompleted { by }.into(),
        }
    }
}

/// Where a task stands.
#[repr(C)]
pub enum TaskState {
    /// Nobody holds it.
    RilleTaskFree = 1,
    /// `node` holds it.
    RilleTaskHeld = 2,
    /// This node held it before it started, and no majority has confirmed that yet.
    RilleTaskUnconfirmed = 3,
    /// `node` has completed it.
    RilleTaskCompleted = 4,
    /// The team has forgotten it. Only a watch gives this.
    RilleTaskClosed = 5,
}

/// What a node knows of a task.
#[repr(C)]
pub struct Task {
    pub name: *const c_char,
    pub state: TaskState,
    pub node: *const c_char,
    /// The fencing number of its newest known grant.
    pub fence: u64,
}

impl Task {
    fn new(task: rille_client::Task, storage: &mut Storage) -> Self {
        let state = match task.state() {
            State::Free => TaskState::RilleTaskFree,
            State::Held => TaskState::RilleTaskHeld,
            State::Closed => TaskState::RilleTaskClosed,
            State::Completed => TaskState::RilleTaskCompleted,
            State::Unconfirmed | State::Unspecified => TaskState::RilleTaskUnconfirmed,
        };
        Self { name: storage.text(task.name), state, node: storage.text(task.node), fence: task.fence }
    }
}

/// Some tasks.
#[repr(C)]
pub struct Tasks {
    pub items: *const Task,
    pub count: usize,
}

/// An open watch of the tasks.
pub struct Watch {
    tasks: Polled<ClaimWatch, rille_client::Task>,
}

/// Makes a call that needs a majority, and says which nodes are missing if it times out. `request` and `subject` are as in status.
fn ask_majority<T>(
    client: &Client,
    (request, subject): (&str, &str),
    timeout_ms: i32,
    call: impl Future<Output = rille_client::Result<T>>,
) -> Result<T> {
    client.call(timeout_ms, call).map_err(|failure| {
        let pending =
            failure.is_timeout().then(|| client.call(REASON_MS, client.inner.pending(request, subject)));
        let Some(Ok(Some(pending))) = pending else { return failure };
        let message = format!(
            "no majority has answered within {timeout_ms} ms: {}. {}",
            pending.cause(),
            pending.fate()
        );
        Failure::new(Code::RilleTimedOut, message)
    })
}

unsafe fn ask<A: Into<Answer>>(
    client: Option<&Client>,
    request: &str,
    task: *const c_char,
    timeout_ms: i32,
    outcome: *mut *const Outcome,
    call: impl AsyncFnOnce(&RustClient, &str) -> rille_client::Result<A>,
) -> Code {
    unsafe {
        give("outcome", outcome, |storage| {
            let (client, task) = (required("client", client)?, text("task", task)?);
            let answer: Answer =
                ask_majority(client, (request, task), timeout_ms, call(&client.inner, task))?.into();
            Ok(answer.about(task, storage))
        })
    }
}

unsafe fn list(
    client: Option<&Client>,
    tasks: *mut *const Tasks,
    call: impl FnOnce(&Client) -> Result<Vec<rille_client::Task>>,
) -> Code {
    unsafe {
        give("tasks", tasks, |storage| {
            let (items, count) = storage.array(call(required("client", client)?)?, Task::new);
            Ok(Tasks { items, count })
        })
    }
}

/// Asks for a task, and returns `RILLE_OK` when a majority has answered, also with a refusal. After `RILLE_TIMED_OUT` the
/// claim may still be granted: claim again to learn how it went. Free the outcome with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_claim(
    client: Option<&Client>,
    task: *const c_char,
    timeout_ms: i32,
    outcome: *mut *const Outcome,
) -> Code {
    unsafe { ask(client, "claim", task, timeout_ms, outcome, RustClient::claim) }
}

/// Like `rille_claim`, but the node gives the claim up after `within_ms`, unless that is negative. `RILLE_TIMED_OUT` gives it up too,
/// unless the answer was on its way. Then, and after `RILLE_OUTCOME_UNKNOWN`, `rille_held` lists any grant. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_claim_within(
    client: Option<&Client>,
    task: *const c_char,
    within_ms: i32,
    timeout_ms: i32,
    outcome: *mut *const Outcome,
) -> Code {
    unsafe {
        give("outcome", outcome, |storage| {
            let (client, task) = (required("client", client)?, text("task", task)?);
            let claim = client.inner.claim_within(task, time_limit(within_ms).unwrap_or(Duration::MAX));
            Ok(Answer::from(client.call(timeout_ms, claim)?).about(task, storage))
        })
    }
}

/// Asks for the first of `count` tasks that is free, and for no other. If this node holds one of them already, that is the answer.
/// It is given up like `rille_claim_within`. Free the outcome with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_claim_any(
    client: Option<&Client>,
    tasks: *const *const c_char,
    count: usize,
    within_ms: i32,
    timeout_ms: i32,
    outcome: *mut *const Outcome,
) -> Code {
    unsafe {
        give("outcome", outcome, |storage| {
            let client = required("client", client)?;
            let tasks = array("tasks", tasks, count)?.iter().map(|task| text("tasks[]", *task));
            let claim = client.inner.claim_any(tasks.collect::<Result<Vec<_>>>()?, time_limit(within_ms));
            let (kind, task, fence) = match client.call(timeout_ms, claim)? {
                Choice::Picked { task, fence } => (OutcomeKind::RilleGranted, task, fence),
                Choice::NoneFree => (OutcomeKind::RilleNoneFree, String::new(), 0),
                Choice::GivenUp => (OutcomeKind::RilleGivenUp, String::new(), 0),
            };
            Ok(Answer(kind, String::new(), fence).about(&task, storage))
        })
    }
}

/// Gives a task back. After `RILLE_OUTCOME_UNKNOWN` or `RILLE_TIMED_OUT`, ask again: `RILLE_NOT_HOLDER` then means that
/// the first call may have worked. Free the outcome with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_release(
    client: Option<&Client>,
    task: *const c_char,
    timeout_ms: i32,
    outcome: *mut *const Outcome,
) -> Code {
    unsafe { ask(client, "release", task, timeout_ms, outcome, RustClient::release) }
}

/// Like `rille_release`, but if `rille_held` lists the task, it gives `RILLE_SAVED` once the node has fsynced the request. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_release_no_wait(
    client: Option<&Client>,
    task: *const c_char,
    timeout_ms: i32,
    outcome: *mut *const Outcome,
) -> Code {
    unsafe { ask(client, "release", task, timeout_ms, outcome, RustClient::release_no_wait) }
}

/// Finishes a task for good. After `RILLE_OUTCOME_UNKNOWN` or `RILLE_TIMED_OUT`, ask again. Free the outcome with
/// `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_complete(
    client: Option<&Client>,
    task: *const c_char,
    timeout_ms: i32,
    outcome: *mut *const Outcome,
) -> Code {
    unsafe { ask(client, "complete", task, timeout_ms, outcome, RustClient::complete) }
}

/// Like `rille_complete`, but if `rille_held` lists the task, it gives `RILLE_SAVED` once the node has fsynced the request. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_complete_no_wait(
    client: Option<&Client>,
    task: *const c_char,
    timeout_ms: i32,
    outcome: *mut *const Outcome,
) -> Code {
    unsafe { ask(client, "complete", task, timeout_ms, outcome, RustClient::complete_no_wait) }
}

/// Takes a task away from the node that has it, and with `reopen` also a completed one. It leaves alone a grant with a
/// higher number than `*fence`. So it is safe to repeat. A NULL `fence` is `RILLE_INVALID`. Free the outcome with
/// `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_revoke(
    client: Option<&Client>,
    task: *const c_char,
    fence: Option<&u64>,
    reopen: bool,
    timeout_ms: i32,
    outcome: *mut *const Outcome,
) -> Code {
    let terms = Terms { fence: fence.copied(), reopen };
    unsafe {
        ask(client, "revoke", task, timeout_ms, outcome, async |client, task| {
            client.revoke(task, terms).await
        })
    }
}

/// Has every node forget the tasks whose names begin with `prefix`, which must end in `/`. Calls on those names then give
/// `RILLE_CLOSED`, for good. It gives `RILLE_DONE`, or `RILLE_REFUSED` with a task there that is held, its node and its fencing
/// number. `RILLE_TIMED_OUT` does not withdraw it. Free the outcome with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_close_tasks(
    client: Option<&Client>,
    prefix: *const c_char,
    timeout_ms: i32,
    outcome: *mut *const Outcome,
) -> Code {
    unsafe {
        give("outcome", outcome, |storage| {
            let (client, prefix) = (required("client", client)?, text("prefix", prefix)?);
            Ok(match ask_majority(client, ("close", prefix), timeout_ms, client.inner.close_tasks(prefix))? {
                Closing::Done => Answer::from(rille_client::Outcome::Done).about("", storage),
                Closing::StillHeld { task, holder, fence } => {
                    Answer(OutcomeKind::RilleRefused, holder, fence).about(&task, storage)
                }
            })
        })
    }
}

/// Gives the tasks that this node holds, once a majority has confirmed them. Free them with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_my_tasks(
    client: Option<&Client>,
    timeout_ms: i32,
    tasks: *mut *const Tasks,
) -> Code {
    unsafe {
        list(client, tasks, |client| ask_majority(client, ("mine", ""), timeout_ms, client.inner.my_tasks()))
    }
}

/// Gives the tasks that this node's disk has been granted and has not been asked to end. It needs no majority, and is no grant: a
/// task may have been taken away unheard. A node that knows that it may be behind, or a copy, is `RILLE_CATCHING_UP`. Free the
/// tasks with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_held(
    client: Option<&Client>,
    timeout_ms: i32,
    tasks: *mut *const Tasks,
) -> Code {
    unsafe { list(client, tasks, |client| client.call(timeout_ms, client.inner.held())) }
}

/// Gives every task that this node has heard of, which may be out of date. Free them with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_claims(
    client: Option<&Client>,
    timeout_ms: i32,
    tasks: *mut *const Tasks,
) -> Code {
    unsafe { list(client, tasks, |client| client.call(timeout_ms, client.inner.claims())) }
}

/// Follows every known task and then each change, across any restart of the node. Free the watch with `rille_watch_close`.
/// Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_watch_claims(
    client: Option<&Client>,
    timeout_ms: i32,
    watch: *mut *mut Watch,
) -> Code {
    unsafe {
        open("watch", watch, || {
            let client = required("client", client)?;
            Ok(Watch { tasks: Polled::open(client, timeout_ms, client.inner.watch_claims())? })
        })
    }
}

/// Gives the next task that is new or has changed. `RILLE_TIMED_OUT` loses nothing, and a limit of 0 never waits. Free the
/// task with `rille_free`. One thread at a time.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_watch_next(
    watch: Option<&mut Watch>,
    timeout_ms: i32,
    task: *mut *const Task,
) -> Code {
    unsafe {
        give("task", task, |storage| {
            let task = required("watch", watch)?.tasks.next(timeout_ms, |mut tasks| {
                Box::pin(async move {
                    let task = tasks.next().await;
                    (tasks, task)
                })
            });
            Ok(Task::new(task?, storage))
        })
    }
}

/// Like `rille_subscription_fd`, for `rille_watch_next`. One thread at a time.
#[unsafe(no_mangle)]
pub extern "C" fn rille_watch_fd(watch: Option<&Watch>) -> c_int {
    watch.map_or(-1, |watch| watch.tasks.descriptor())
}

/// Frees a watch. It does nothing with NULL. Any thread, once no other is in a call on this watch.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_watch_close(watch: *mut Watch) {
    unsafe { close(watch) }
}
