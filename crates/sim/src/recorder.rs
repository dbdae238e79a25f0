//! What a machine does to the radio and shows the checker, and the counts of rare paths.

use std::collections::BTreeMap;

use rille_check::{Digest, Observation};
use rille_core::{Counters, Receipt, Transmit};
use rille_types::{NodeId, NodeSet, Time};

/// Something rare that a run went through. The counts show that a set of runs tested what it claims to.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    serde::Serialize,
    serde::Deserialize,
    strum::Display,
    strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[allow(missing_docs)]
pub enum Path {
    PowerCut,
    PowerCutDuringCommit,
    Restart,
    FailedCommit,
    FailedOpen,
    Wipe,
    NewLog,
    Rollback,
    KnownRestore,
    DamagedBlockRead,
    HoleGivenUp,
    FrameWaitedInSocket,
    FrameOverflowedSocket,
    FrameRejected,
    FrameReplayed,
    UndecodableMixByte,
    RadioQueueFull,
    WriteCutOff,
    WriteWaitedForNode,
    BatchSaved,
    BatchCutOff,
    WriteRefusedForSize,
    WriteRefusedForRate,
    WriteRefusedForRoom,
    EmptyRecordDelivered,
    MebibyteRecordDelivered,
    GapInUrgentStream,
    GapInBulkStream,
    ReadWhileCatchingUp,
    ReadPutOffByDisk,
    ReadNotInStep,
    ConflictRead,
    WaitReplicated,
    WaitExpired,
    WaitAcrossBoots,
    WaitForOldRecord,
    CursorRepeat,
    EventForLateSubscriber,
    DeletionDelivered,
    WantAheadOfBacklog,
    DeletionWanted,
    PrefixDeleted,
    MirrorResumed,
    NeighboursCompared,
    FloorsLost,
    ForeignToken,
    AbsurdFloor,
    BulletinRead,
    ClaimCutOff,
    ClaimGranted,
    ClaimRefused,
    ClaimGivenUp,
    FallbackGranted,
    TasksClosed,
    CallOnClosedTask,
    ClaimOfCompletedTask,
    TaskRegainedAfterWipe,
    NodeRetired,
    TaskTakenAway,
    TeamChanged,
    ReopenedForNewcomer,
    ReopenedForRevision,
}

/// How often each path was taken. Those never taken are left out.
pub type PathCounts = BTreeMap<Path, u64>;

/// Something that a machine does to the world outside it.
pub enum Effect {
    Show(Observation),
    Send(Transmit),
    /// Its radio is switched on or off.
    Power(bool),
    /// It has been told that one of these teammates has this `latest` value, which their reads must bear out.
    Trust(NodeSet, Receipt),
}

/// What set a machine going. At one instant, frames come first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Frame,
    Time,
}

/// An effect, and its place among those of all machines.
pub struct Entry {
    pub at: Time,
    pub cause: Cause,
    pub node: NodeId,
    pub effect: Effect,
}

/// Keeps one machine's effects until their turn comes, so that machines can run side by side.
pub struct Recorder {
    me: NodeId,
    pub cause: Cause,
    pub entries: Vec<Entry>,
    pub paths: PathCounts,
    /// The most work of one step, and what that step was.
    pub longest_step: (u64, &'static str),
    calls: u64,
}

impl Recorder {
    pub fn new(me: NodeId) -> Self {
        Self {
            me,
            cause: Cause::Time,
            entries: Vec::new(),
            paths: PathCounts::new(),
            longest_step: (0, ""),
            calls: 0,
        }
    }

    pub fn record(&mut self, at: Time, effect: Effect) {
        self.entries.push(Entry { at, cause: self.cause, node: self.me, effect });
    }

    pub fn observe(&mut self, at: Time, observation: Observation) {
        tracing::trace!("{observation:?}");
        self.record(at, Effect::Show(observation));
    }

    /// Records a violation that only the driver can see.
    pub fn fail(&mut self, at: Time, node: NodeId, what: String) {
        self.observe(at, Observation::Failure(node, what));
    }

    /// Runs one step of the node's thread, and notes its work.
    pub fn step<T>(&mut self, what: &'static str, step: impl FnOnce() -> T) -> T {
        let (outcome, units) = rille_log::work::measure(step);
        self.longest_step = self.longest_step.max((units, what));
        outcome
    }

    /// A number for a call, unique in the run.
    pub fn new_call(&mut self) -> u64 {
        self.calls += 1;
        self.calls * NodeId::PLACES as u64 + u64::from(self.me.0)
    }

    pub fn count(&mut self, path: Path) {
        self.add(path, 1);
    }

    pub fn add(&mut self, path: Path, times: u64) {
        if times > 0 {
            *self.paths.entry(path).or_default() += times;
        }
    }

    /// Records what a boot has counted between two looks at its totals.
    pub fn counters(&mut self, at: Time, node: NodeId, totals: [Counters; 2], device_bytes: u64) {
        let growth = |figure: fn(&Counters) -> u64| figure(&totals[1]) - figure(&totals[0]);
        let counters = rille_check::Counters {
            // Each frame has already come with its parts.
            sent: rille_check::FrameBytes::default(),
            bulk_useful: growth(|total| total.bulk_useful),
            bulk_duplicate: growth(|total| total.bulk_duplicate),
            bulk_undecodable: growth(|total| total.bulk_undecodable),
            device_bytes,
        };
        self.observe(at, Observation::Counters(node, counters));
        self.add(Path::DamagedBlockRead, growth(|total| total.damaged_reads));
        self.add(Path::HoleGivenUp, growth(|total| total.holes_given_up));
        self.add(Path::FrameRejected, growth(|total| total.frames_rejected));
        self.add(Path::FrameReplayed, growth(|total| total.frames_replayed));
        self.add(Path::UndecodableMixByte, counters.bulk_undecodable);
    }
}

// The checker has types of its own, so that it shares nothing with the nodes.

pub fn record_id(id: rille_core::RecordId) -> rille_check::RecordId {
    rille_check::RecordId { kind: id.kind, origin: id.origin, boot: id.boot, seq: id.seq }
}

pub fn record(record: rille_core::Record) -> rille_check::Record {
    let payload = Digest::of(&record.payload);
    rille_check::Record { id: record_id(record.id), key: record.key, version: record.version, payload }
}

/// To the checker, a deletion is a write with a payload that no other has.
pub fn deletion(rille_core::Deletion { id, key, version }: rille_core::Deletion) -> rille_check::Record {
    rille_check::Record { id: record_id(id), key, version, payload: Digest::DELETION }
}

pub fn frame_bytes(bytes: rille_core::FrameBytes) -> rille_check::FrameBytes {
    let rille_core::FrameBytes { header, control, urgent, bulk } = bytes;
    rille_check::FrameBytes { header, control, urgent, bulk }
}
