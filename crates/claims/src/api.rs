//! What the host and the claims say to each other.

use rille_types::{BootId, NodeId, NodeSet};

/// Who this node is.
#[derive(Clone, Debug, Hash)]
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

impl Config {
    /// The votes that decide. Retirements do not change it.
    pub(crate) fn majority(&self) -> usize {
        self.team_size / 2 + 1
    }

    /// Every declared node.
    pub(crate) fn team(&self) -> NodeSet {
        NodeSet::all(self.team_size)
    }

    /// Whether `node` is declared. Unlike a [`NodeSet`], this is safe to ask about any number.
    pub(crate) fn declares(&self, node: NodeId) -> bool {
        node.index() < self.team_size
    }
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
    /// Set or remove an entry of the state that [`Claims::new`](crate::Claims::new) gets back after a restart.
    Save(Vec<u8>, Option<Vec<u8>>),
    /// Deliver this to every other node, however long that takes.
    Broadcast(Vec<u8>),
    /// Answer the call with this number.
    Answer(u64, Outcome),
    /// Tell those who watch claims.
    Changed(TaskView),
}
