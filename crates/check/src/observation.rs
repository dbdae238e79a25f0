//! All that the checker is ever told: what applications sent and got, and the radio's truth.

use std::time::Duration;

use rille_claims::{Outcome, Request};
use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};

use crate::TypeBytes;

/// One fact about a run.
///
/// A run starts with every node awake and every link up. A `call` is any number that the driver has not
/// used for another open call of the same kind, on any node.
#[derive(Clone, Debug)]
pub enum Observation {
    /// An application is about to call `write`. A batch is one of these for each record, in order, and
    /// then [`Batch`](Self::Batch). No two writes of one node and type may have the same key and payload.
    WriteCalled {
        /// Names the call.
        call: u64,
        /// The writer.
        node: NodeId,
        /// The record's type.
        kind: TypeId,
        /// Its key.
        key: String,
        /// Its content.
        payload: Digest,
        /// Whether it is part of the run or of the starting state.
        phase: Phase,
    },
    /// An open call has waited in its client for the node to start, and reaches it now.
    WriteHandedOver(u64),
    /// These open calls are one batch.
    Batch(Vec<u64>),
    /// The write returned its receipt. Teammates may have been given the record already.
    WriteSaved {
        /// The call.
        call: u64,
        /// The identity in the receipt.
        id: RecordId,
        /// The version in the receipt.
        version: u64,
    },
    /// A node lacks the room for a write. [`WriteRefused`](Self::WriteRefused) follows.
    NoRoom(NodeId),
    /// A call is being refused as over the rate, which the checker judges. [`WriteRefused`](Self::WriteRefused) follows.
    OverRate(u64),
    /// The write was refused, so its record must never turn up.
    WriteRefused {
        /// The call.
        call: u64,
        /// The node's words.
        reason: String,
        /// Whether it is over the rate, or broke a limit that the scenario set. If not, this is a violation.
        expected: bool,
    },
    /// The write ended without an answer, as in a crash, so its record may or may not turn up.
    /// [`NodeChange::PowerOff`] implies this for the node's open writes; a receipt may still follow.
    WriteCutOff {
        /// The call.
        call: u64,
    },
    /// A wait for replication ended in "replicated".
    Replicated(RecordId),
    /// A wait for the named node to have a record ended in "replicated".
    Received(RecordId, NodeId),
    /// As a wait for a `latest` value ended, a read on this node gave that value or a newer one. Its subscribers may get it
    /// much later, since they first wait for the records of its origin's earlier boots.
    Readable(RecordId, NodeId),
    /// A wait for replication ended in "expired".
    Expired(RecordId),
    /// A wait for this node to have the record ended in "expired".
    NotReceived(RecordId, NodeId),
    /// A node's subscription to every type handed its application a record. Its own records count too.
    Delivered {
        /// The receiver.
        node: NodeId,
        /// The record.
        record: Record,
    },
    /// A named cursor handed over a record that its application had not acknowledged when it resumed. Unless it has
    /// had that record, or a gap in its place, this is a delivery like any other.
    Repeated {
        /// The receiver.
        node: NodeId,
        /// The record.
        record: Record,
    },
    /// What a real client did about the expiry of the [`Delivered`](Self::Delivered) or [`Read`](Self::Read) that comes next.
    Checked(ExpiryCheck),
    /// The record that this node hands over next is marked as the first after a fault of its origin's disk.
    AfterBreak(NodeId, RecordId),
    /// It is marked as coming after later ones.
    Late(NodeId, RecordId),
    /// It is of a type that lives over 10 s, and the node says that it has this long left.
    Lives(NodeId, RecordId, Duration),
    /// The node's application resumes from its named cursor, which may be behind what it has had.
    Rewound(NodeId),
    /// That subscription told of a gap: records of the stream up to `place` will not come.
    Gap {
        /// The receiver.
        node: NodeId,
        /// The stream, and the place in it that the gap reaches.
        place: RecordId,
    },
    /// A second application on this node subscribes from now on, in place of any that did so before. It resumes
    /// from its token after a restart.
    Joined(NodeId),
    /// That subscription handed over a record of an `all` or `none` type.
    JoinerGot {
        /// The receiver.
        node: NodeId,
        /// The record.
        record: Record,
    },
    /// It told of a gap.
    JoinerGap {
        /// The receiver.
        node: NodeId,
        /// The stream, and the place in it that the gap reaches.
        place: RecordId,
    },
    /// The node's application forgets the versions that it has seen, and keeps its token.
    FloorsLost(NodeId),
    /// Some client has shown the node a past of its own that it never had, so it may think that it is behind.
    Misled(NodeId),
    /// A node's files look as if they had been put back, though no byte has changed. It cannot know that, so it may catch
    /// up and write its held values again. It may lose nothing.
    FalseAlarm(NodeId),
    /// A read of one key was answered.
    Read {
        /// The reader.
        node: NodeId,
        /// When it called. The answer need not reflect anything later.
        called: Time,
        /// The type.
        kind: TypeId,
        /// The key.
        key: String,
        /// Whether it asked for every origin's value rather than the winner.
        each_origin: bool,
        /// The answer.
        records: Vec<Record>,
        /// The write that it reported as later than the winner.
        conflict: Option<Record>,
        /// Whether the node said that it has been level with a peer since it booted.
        in_step: bool,
    },
    /// A want gave a key's winning value, or its deletion.
    Wanted {
        /// Its place in [`Setup::wants`].
        want: usize,
        /// The value need not reflect anything later than this.
        called: Time,
        /// The value.
        record: Record,
    },
    /// A node was asked, without floors, for every origin's values of all `latest` types that are not time-sensitive.
    Holds {
        /// The node.
        node: NodeId,
        /// Its answers.
        records: Vec<Record>,
        /// The writes that it reported as later than their keys' winners.
        conflicts: Vec<Record>,
    },
    /// A node's disk has these records, of the time-sensitive types that live over 10 s and of those for which it has a `keep`.
    /// Their sequences mean nothing.
    Logged(NodeId, Vec<Record>),
    /// The scenario has left this node's application time for every bulk `all` record so far.
    CaughtUp(NodeId),
    /// A read was refused with "catching up".
    CatchingUp {
        /// The reader.
        node: NodeId,
        /// The type.
        kind: TypeId,
        /// Whether its floors may be the only cause, which can last. If not, the driver must read that type again.
        for_floors: bool,
    },
    /// An application is about to claim, release or complete a task, ask which are its own, or retire a node.
    ClaimCalled {
        /// Names the call.
        call: u64,
        /// The caller.
        node: NodeId,
        /// What it asks.
        request: Request,
    },
    /// The call was answered.
    ClaimAnswered {
        /// The call.
        call: u64,
        /// The answer.
        outcome: Outcome,
    },
    /// The call ended without an answer, so it may or may not take effect. [`NodeChange::PowerOff`] implies
    /// this. If the node asks the same again, the delay counts from the first call.
    ClaimCutOff {
        /// The call.
        call: u64,
    },
    /// A node was asked for `held`, and gave these tasks at once, or said that it is catching up.
    Held(NodeId, Option<Vec<String>>),
    /// Something happened to a node.
    Node(NodeId, NodeChange),
    /// A node has heard of newcomers, and lists this many nodes from now on. At first it lists the founders, itself, and
    /// those who join before it.
    TeamGrew(NodeId, usize),
    /// A node has heard of a change of roles, or has forgotten one. It takes these for the voters and members from now on.
    Keepers(NodeId, NodeSet),
    /// The links changed. For each radio, entry `n` holds the nodes that node `n`'s frames can reach, whether or not they
    /// have power. A node whose radio is cut reaches nobody, and nobody reaches it.
    Links(Vec<Vec<NodeSet>>),
    /// A frame starts to hold the channel. Each try of a unicast frame is one.
    Frame(Frame),
    /// A full queue of this radio dropped a frame.
    QueueDrop(usize),
    /// A node's counters, which are added to those given before: give each boot's once, or differences.
    Counters(NodeId, Counters),
    /// What a node has counted of a type, which is added up in the same way.
    Coded(TypeId, TypeBytes),
    /// What a node's real processes used over the whole run.
    Process(NodeId, Process),
    /// The driver saw something wrong that no other observation shows, such as a node that failed to start.
    Failure(NodeId, String),
}

/// When a record was written, in order of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// Before the run, and the whole team holds it. Applications may be given it or start after it.
    /// History that no application is ever given need not be observed.
    History,
    /// Before the run, and nobody else has it. Observe it at [`Time::ZERO`].
    Backlog,
    /// During the run.
    Run,
}

/// Stands for a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Digest {
    /// Its length.
    pub bytes: u32,
    /// A hash of all its bytes.
    pub hash: u64,
}

impl Digest {
    /// Stands for the payload of a write that deletes its key. That of an empty value has another hash.
    pub const DELETION: Self = Self { bytes: 0, hash: 0 };

    /// Digests `payload`.
    pub fn of(payload: &[u8]) -> Self {
        Self { bytes: payload.len() as u32, hash: xxhash_rust::xxh3::xxh3_64(payload) }
    }
}

/// A record's identity, or the place just after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct RecordId {
    /// Its type.
    pub kind: TypeId,
    /// Its writer.
    pub origin: NodeId,
    /// The boot that wrote it.
    pub boot: BootId,
    /// Rises within a boot.
    pub seq: u64,
}

/// A record as an application got it.
#[derive(Clone, Debug)]
pub struct Record {
    /// Its identity.
    pub id: RecordId,
    /// Its key.
    pub key: String,
    /// Its version.
    pub version: u64,
    /// Its content.
    pub payload: Digest,
}

/// What can happen to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeChange {
    /// Its power is cut: a sleep, or the start of a kill, wipe or rollback.
    PowerOff,
    /// Its process is killed, while its host and its clocks run on. [`PowerOn`](Self::PowerOn) starts it again.
    Stop,
    /// Its power returns. It is awake one second later.
    PowerOn,
    /// It is frozen.
    Pause,
    /// It runs again. It is awake one second later.
    Resume,
    /// While it is off, its disk is emptied and its application forgets everything.
    Wipe,
    /// The same, and the disk is then set up as that of a new node.
    NewLog,
    /// Its disk is put back as it was at this time, and nothing tells the node so.
    Rollback(Time),
    /// The same, but the node is told, or can see that its files are copies.
    Restore(Time),
    /// Some of its stored bytes go bad. That excuses the same losses as a rollback to [`Time::ZERO`].
    Damage,
    /// It is dead for good and the team has retired it, so it is owed nothing and holds no task.
    /// The answer to a [`Request::Retire`] implies this.
    Retire,
}

/// One use of the channel.
#[derive(Clone, Copy, Debug)]
pub struct Frame {
    /// Its radio's place among the scenario's.
    pub radio: usize,
    /// The bytes that the node gave.
    pub payload_bytes: u32,
    /// Those that the radio adds.
    pub header_bytes: u32,
    /// How long it holds the channel, `overhead` included.
    pub airtime: Duration,
    /// The radio's fixed cost for each frame.
    pub overhead: Duration,
    /// The nodes that could hear it: the running neighbours, or the addressee if it is one of them.
    pub listeners: u8,
    /// How many of them did.
    pub heard: u8,
    /// How many of those had heard it on another hop.
    pub had: u8,
    /// How many missed it because of another frame.
    pub collided: u8,
    /// What its bytes were for, if the driver knows. Otherwise [`Counters::sent`] gives the proportions.
    pub parts: Option<FrameBytes>,
}

/// What the bytes of frames were for. The parts add up to the UDP payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FrameBytes {
    /// Headers, tags and labels.
    pub header: u64,
    /// Acknowledgements, summaries and beacons.
    pub control: u64,
    /// Time-sensitive records.
    pub urgent: u64,
    /// All other records, and claim messages.
    pub bulk: u64,
}

/// What only a node can count. It explains the figures, and decides no promise.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// What it gave to its radio.
    pub sent: FrameBytes,
    /// Bulk bytes received that were new to it.
    pub bulk_useful: u64,
    /// Bulk bytes received that it had.
    pub bulk_duplicate: u64,
    /// Bulk bytes received in a mix that it could not undo.
    pub bulk_undecodable: u64,
    /// Bytes written to its storage device.
    pub device_bytes: u64,
}

/// What a node's processes used.
#[derive(Clone, Copy, Debug, Default)]
pub struct Process {
    /// The most memory that any of them held.
    pub max_rss_bytes: u64,
    /// Their user and system time.
    pub cpu: Duration,
    /// How long they ran.
    pub running: Duration,
    /// The longest that one took from its start until it served.
    pub max_start: Duration,
}

/// A thread can lose its core after its client has checked a record's expiry, and before it notes the time. No client can
/// prevent that, so P5 goes by these times.
#[derive(Clone, Copy, Debug)]
pub struct ExpiryCheck {
    /// The client's last wait was over by then, so it checked no earlier.
    pub resumed: Time,
    /// It would have let the record pass until then.
    pub passes_until: Option<Time>,
}
