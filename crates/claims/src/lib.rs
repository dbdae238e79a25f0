//! Majority claims on tasks, as a state machine over reliable, ordered broadcast.

use rille_types::{BootId, NodeId, NodeSet, Time};

/// Who this node is.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node.
    pub me: NodeId,
    /// This boot.
    pub boot: BootId,
    /// The size of the declared team.
    pub team_size: usize,
    /// The disk faults to survive.
    pub disk_faults: usize,
}

/// What an application asks for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    /// Take a task. Claiming a task that this node holds grants it again, with the same fencing number.
    Claim(String),
    /// Give a task back.
    Release(String),
    /// Finish a task for good.
    Complete(String),
    /// Which tasks are this node's? Answered once fresh rounds have confirmed them.
    Mine,
    /// Remove a dead node for good, and free its tasks.
    Retire(NodeId),
}

/// The answer to a [`Request`]. A request stays pending until it has one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// The task is this node's.
    Granted {
        /// Higher than that of every earlier grant of the task.
        fence: u64,
    },
    /// Another node held the task at some moment during the call.
    Refused {
        /// That node.
        holder: NodeId,
    },
    /// The task was completed earlier.
    AlreadyCompleted {
        /// The node that completed it.
        by: NodeId,
    },
    /// The release, completion or retirement has a majority.
    Done,
    /// This node does not hold the task that it tried to release or complete.
    NotHolder,
    /// The tasks that this node holds, with their fencing numbers.
    Mine(Vec<(String, u64)>),
    /// This node has been retired.
    Retired,
}

/// What this node has learned of a task.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TaskView {
    /// The task's name.
    pub task: String,
    /// Its newest known state.
    pub state: TaskState,
    /// The fencing number of its newest known grant.
    pub fence: u64,
}

/// Where a task stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TaskState {
    /// Nobody holds it.
    Free,
    /// A node holds it.
    Held(NodeId),
    /// This node held it before it booted, and no fresh round has confirmed that yet.
    Unconfirmed,
    /// A node has completed it.
    Completed(NodeId),
}

/// A request that has no answer yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pending {
    /// What was asked.
    pub request: Request,
    /// What it waits for, in words.
    pub reason: String,
    /// The nodes whose answer could help.
    pub waiting_for: NodeSet,
}

/// What the host must do. It acts on outputs in order, and lets nobody see one before all that precede it are durable.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Output {
    /// Set or remove an entry of the state that [`Claims::new`] gets back after a restart.
    Save(Vec<u8>, Option<Vec<u8>>),
    /// Deliver this to every other node, however long that takes.
    Broadcast(Vec<u8>),
    /// Answer the call with this number.
    Answer(u64, Outcome),
    /// Tell those who watch claims.
    Changed(TaskView),
}

/// One node's part in the team's claims.
pub struct Claims {}

#[allow(unused_variables)]
impl Claims {
    /// Starts a boot from the saved state, which may be old or empty.
    pub fn new<'a>(config: Config, saved: impl Iterator<Item = (&'a [u8], &'a [u8])>, now: Time) -> Self {
        Self {}
    }
    /// Starts the call with number `call`.
    pub fn request(&mut self, now: Time, call: u64, request: Request) {}
    /// Takes a broadcast of `from`, which may be an earlier boot of this node.
    ///
    /// A node's broadcasts come once and in order, across its boots too, while its disk and this node's last.
    /// What it sent in a past that its disk has lost may come at any time, in order within each boot.
    pub fn receive(&mut self, now: Time, from: NodeId, boot: BootId, message: &[u8]) {}
    /// Some broadcasts of `from` will never come: they were pruned, or lost with a disk.
    pub fn missed(&mut self, now: Time, from: NodeId) {}
    /// Acts on timers.
    pub fn tick(&mut self, now: Time) {}
    /// When [`tick`](Self::tick) is next due.
    pub fn poll_at(&self) -> Time {
        Time::NEVER
    }
    /// The next thing to do.
    pub fn poll(&mut self) -> Option<Output> {
        None
    }
    /// Every task that this node has heard of.
    pub fn tasks(&self) -> Vec<TaskView> {
        Vec::new()
    }
    /// The requests without an answer.
    pub fn pending(&self) -> Vec<Pending> {
        Vec::new()
    }
    /// Whether this boot may vote yet.
    pub fn recovered(&self) -> bool {
        false
    }
    /// The nodes that are known to be retired.
    pub fn retired(&self) -> NodeSet {
        NodeSet::EMPTY
    }
}
