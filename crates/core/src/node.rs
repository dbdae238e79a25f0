//! The state machine that drivers run.

use std::io;
use std::sync::Arc;

use rille_claims::{Request, TaskView};
use rille_log::{Commit, Committed, Disk};
use rille_types::{BootId, NodeId, Team, TeamKey, Time};

use crate::*;

/// Who a node is.
#[derive(Clone)]
pub struct Config {
    /// Its team.
    pub team: Arc<Team>,
    /// The team's secret.
    pub key: TeamKey,
    /// Its place in the team.
    pub me: NodeId,
    /// Fresh random bits at every start. Nonces and record identities rest on them.
    pub boot: BootId,
}

/// Why a node could not start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The log could not be opened.
    #[error(transparent)]
    Log(#[from] rille_log::OpenError),
    /// The first commit failed.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The directory does not fit the team file.
    #[error("{0}")]
    Mismatch(String),
}

/// A frame to give to the radio at once.
#[derive(Clone, Debug)]
pub struct Transmit {
    /// The addressee, or `None` for a broadcast.
    pub to: Option<NodeId>,
    /// The UDP payload.
    pub frame: Vec<u8>,
    /// What its bytes are for.
    pub bytes: FrameBytes,
}

/// One node of a team.
///
/// A driver makes any number of input calls, or reaches [`poll_at`](Self::poll_at), and then:
/// 1. calls [`poll_frame`](Self::poll_frame) until it gives `None`, which also runs the timers;
/// 2. calls [`poll_commit`](Self::poll_commit), runs the commit elsewhere, and later gives its outcome to
///    [`handle_commit`](Self::handle_commit);
/// 3. calls [`poll_notice`](Self::poll_notice) until it gives `None`;
/// 4. sleeps until the next input or [`poll_at`](Self::poll_at).
pub struct Node {}

#[allow(unused_variables)]
impl Node {
    /// Marks an empty disk as that of a brand-new node, which has no past to catch up with. Blocks on the disk.
    pub fn format(team: &Team, me: NodeId, disk: Arc<dyn Disk>) -> Result<(), OpenError> {
        todo!()
    }
    /// Starts a boot.
    pub fn open(config: Config, disk: Arc<dyn Disk>, now: Time) -> Result<Self, OpenError> {
        todo!()
    }
    /// Takes a UDP payload. Returns its sender if it is authentic and fresh.
    pub fn handle_frame(&mut self, now: Time, frame: &[u8]) -> Option<NodeId> {
        todo!()
    }
    /// The frame to send now, if any.
    pub fn poll_frame(&mut self, now: Time) -> Option<Transmit> {
        todo!()
    }
    /// The commit to run now, if any. `wall_ms` is the Unix time, which no promise rests on.
    pub fn poll_commit(&mut self, now: Time, wall_ms: u64) -> Option<Commit> {
        todo!()
    }
    /// After an error, fail every open call, drop the node and open it again as a new boot.
    pub fn handle_commit(&mut self, now: Time, outcome: Committed) -> io::Result<()> {
        todo!()
    }
    /// The next news for applications.
    pub fn poll_notice(&mut self) -> Option<Notice> {
        todo!()
    }
    /// When to poll again if nothing else happens.
    pub fn poll_at(&self) -> Time {
        todo!()
    }
    /// Accepts all of `records` or none. Answered by [`Notice::Saved`].
    pub fn write(&mut self, now: Time, wall_ms: u64, records: Vec<Write>) -> Result<CallId, Refusal> {
        todo!()
    }
    /// Answered by [`Notice::Replicated`] or [`Notice::Expired`]. Works for receipts of earlier boots too.
    pub fn wait_replicated(&mut self, now: Time, receipt: Receipt) -> Result<CallId, Refusal> {
        todo!()
    }
    /// Forgets a wait whose caller has gone.
    pub fn cancel_wait(&mut self, call: CallId) {
        todo!()
    }
    /// Reads current values.
    pub fn read(&mut self, now: Time, read: &Read) -> Result<Values, Refusal> {
        todo!()
    }
    /// Opens a subscription. Also returns the token of its starting place.
    pub fn subscribe(&mut self, now: Time, request: Subscribe) -> Result<(SubscriptionId, Token), Refusal> {
        todo!()
    }
    /// The subscription's next event. After a `None`, [`Notice::Readable`] says when to ask again.
    pub fn next_event(&mut self, now: Time, subscription: SubscriptionId) -> Option<Event> {
        todo!()
    }
    /// Closes a subscription.
    pub fn unsubscribe(&mut self, subscription: SubscriptionId) {
        todo!()
    }
    /// Moves a named cursor to `token`, or deletes it. Answered by [`Notice::CursorSaved`].
    pub fn set_cursor(&mut self, now: Time, name: &str, token: Option<&Token>) -> Result<CallId, Refusal> {
        todo!()
    }
    /// Answered by [`Notice::Claim`].
    pub fn claim(&mut self, now: Time, request: Request) -> Result<CallId, Refusal> {
        todo!()
    }
    /// Every task that this node has heard of.
    pub fn tasks(&self) -> Vec<TaskView> {
        todo!()
    }
    /// A snapshot of links, debts and problems.
    pub fn status(&self, now: Time) -> Status {
        todo!()
    }
    /// Totals since this boot.
    pub fn counters(&self) -> Counters {
        todo!()
    }
}
