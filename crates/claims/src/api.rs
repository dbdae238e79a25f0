//! What the host and the claims say to each other.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Roles};
use serde::{Deserialize, Serialize};

use crate::{Change, Fingerprint};

/// Who this node is.
#[derive(Clone, Debug, Hash)]
pub struct Config {
    /// This node.
    pub me: NodeId,
    /// This boot.
    pub boot: BootId,
    /// The size of the team before any change.
    pub founders: usize,
    /// The roles with which they began, and this node if it is a newcomer.
    pub roles: Roles,
    /// The disk faults to survive, unless the roster allows fewer.
    pub disk_faults: usize,
    /// What the host knows of the disk that this boot starts from.
    pub disk: DiskState,
    /// Where this boot runs.
    pub fingerprint: Fingerprint,
}

/// What opening a disk has shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DiskState {
    /// Nothing. It may still be an old one.
    Used,
    /// Nothing, and an earlier version has left it.
    Upgraded,
    /// It has been emptied, damaged or restored since the last boot.
    Behind,
    /// The same, but it lacks nothing from before its node's last boot. Nor does it lack a roster that its node has known to be chosen.
    OfLastBoot,
    /// It has been set up for a node that has never run, and this is its first boot.
    New,
}

/// What an application asks for.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    /// Take a task. Claiming a task that this node holds grants it again, with the same fencing number, unless that has been renewed.
    Claim(String),
    /// The same, but given up after so long.
    ClaimWithin(String, Duration),
    /// Take the first of these tasks that is free, unless this node holds one of them already. It may be given up too.
    ClaimAny(Vec<String>, Option<Duration>),
    /// Give a task back.
    Release(String),
    /// Finish a task for good.
    Complete(String),
    /// Which tasks are this node's? Answered once fresh rounds have confirmed them.
    Mine,
    /// Remove a dead node for good: free its tasks, and shrink the majority.
    Retire(NodeId),
    /// Take a task away from whoever has it. One call ends at most one grant.
    Revoke(String, Revocation),
    /// Add nodes, change roles, close names, or lower the disk faults to survive.
    Change(Change),
}

/// What a [`Request::Revoke`] may take away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Revocation {
    /// Only the grant with this fencing number. With it, the call is safe to repeat.
    pub fence: Option<u64>,
    /// A completed task too.
    pub reopen: bool,
}

impl Request {
    /// The task that it is about.
    pub fn task(&self) -> Option<&String> {
        match self {
            Self::Claim(task)
            | Self::ClaimWithin(task, _)
            | Self::Release(task)
            | Self::Complete(task)
            | Self::Revoke(task, _) => Some(task),
            Self::ClaimAny(..) | Self::Mine | Self::Retire(_) | Self::Change(_) => None,
        }
    }

    /// The same for a request that may name several.
    pub fn tasks(&self) -> &[String] {
        match self {
            Self::ClaimAny(tasks, _) => tasks,
            _ => self.task().map_or(&[], std::slice::from_ref),
        }
    }

    /// Whether it asks for a task.
    pub fn is_claim(&self) -> bool {
        matches!(self, Self::Claim(_)) || self.can_be_given_up()
    }

    /// Whether it may be answered with [`Outcome::GivenUp`].
    pub fn can_be_given_up(&self) -> bool {
        matches!(self, Self::ClaimWithin(..) | Self::ClaimAny(..))
    }
}

/// The answer to a [`Request`]. A request stays pending until it has one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Outcome {
    /// The task is this node's.
    Granted {
        /// Higher than that of every earlier grant of the task.
        fence: u64,
    },
    /// This one of the tasks of a [`Request::ClaimAny`] is this node's.
    Picked {
        /// Its name.
        task: String,
        /// As for [`Granted`](Self::Granted).
        fence: u64,
    },
    /// Each of them was another node's, completed or closed at some moment during the call.
    NoneFree,
    /// The claim has been given up. This node's disk has that, and the node ends any grant that the call has made or yet makes.
    GivenUp,
    /// Another node held the task at some moment during the call.
    Refused {
        /// That node.
        holder: NodeId,
    },
    /// The team has forgotten the task, and never grants it again.
    Closed,
    /// The prefix has not been closed, since a task there may be held.
    StillHeld {
        /// One such task.
        task: String,
        /// Its holder.
        holder: NodeId,
        /// The grant's fencing number.
        fence: u64,
    },
    /// The task was completed earlier.
    AlreadyCompleted {
        /// The node that completed it.
        by: NodeId,
    },
    /// The release, completion, retirement or change has a majority, or the task to be taken away is free.
    Done,
    /// The release or completion is on this node's disk, which repeats it until a majority has answered.
    Saved,
    /// The grant has ended. Its node believes otherwise until it hears of that.
    Revoked {
        /// The node that held or had completed the task.
        from: NodeId,
        /// The grant's fencing number. The next grant's is higher.
        fence: u64,
    },
    /// The team cannot be changed in that way, or this node has become a relay. The text says why.
    Impossible(String),
    /// This node does not hold the task that it tried to release or complete.
    NotHolder,
    /// The tasks that this node holds, with their fencing numbers.
    Mine(Vec<(String, u64)>),
    /// This node has been retired.
    Retired,
    /// This node has been retired or made a relay in the middle of the call, which teammates may yet carry through.
    /// Or the grant has ended, and the task has been taken away so often since that it no longer shows by which call.
    Unknown,
    /// The node that was to be retired if it is dead stays in the team.
    Spared {
        /// The node that has objected.
        witness: NodeId,
        /// Why.
        objection: Objection,
    },
}

/// Why a node is retired only by force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Objection {
    /// It has been heard since the call.
    Running,
    /// So many bytes of its records have yet to reach the witness.
    Missing(u64),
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
    /// The name is a prefix, whose tasks the team has forgotten. Only watchers are told this.
    Closed,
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
    /// Whether it outlasts a restart of the node. Only a release or a completion can. The withdrawal of a claim shows as a release.
    pub is_saved: bool,
}

/// Why this node can be granted nothing, or cannot vote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Obstacle {
    /// Another robot runs a copy of this node.
    Copy,
    /// This node has last run on other hardware, and may still be running there.
    OtherHardware,
    /// This node has last run from another directory, and may still be running there.
    OtherDirectory,
    /// This disk lacks its node's last run, and nothing shows that it was on this machine.
    UnknownHardware,
    /// This node's first log has been used before, perhaps by a robot that is still running.
    UsedBefore,
    /// The team has yet to add this node, as far as it knows.
    NotAdded,
    /// The voters that are not retired are no majority.
    NoMajority,
    /// They are too few for this boot to recover.
    NoRecovery,
    /// More disks are known to be lost than the team survives, so this boot waits for these voters too.
    LostDisks(NodeSet),
    /// A majority of its roster have lost their disks, and with them any growth. It waits for a later roster, or an operator.
    LostMajority,
    /// It votes once so many more of these voters have answered its start, as for a moment after every boot.
    Recovering(usize, NodeSet),
    /// It waits for these voters, as it does for a moment in every call.
    Silence(NodeSet),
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
    /// This call can be given up, and has made a grant with this fencing number. Once that is durable, [say so](crate::Claims::hand_over).
    Granting(u64, u64),
    /// The release, completion or withdrawal of this task has just been saved. Make that durable at once.
    Ending(String),
    /// Warn that such a request has been dropped, since a boot that this disk has missed may have taken the task up again.
    Dropped(String),
    /// Tell those who watch claims.
    Changed(TaskView),
}
