//! What nodes tell each other of a file, as `crates/daemon/files.md` lists it.

use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use rille_client::proto::transfer::State;
use rille_types::{file_lane, offer_lane};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// [Names](super::ids) a file. It is never 0.
pub type FileId = u64;

/// Stands for a type and a name. It is saved.
pub type NameHash = u64;

pub fn name_hash(kind: &str, name: &str) -> NameHash {
    let digest = Sha256::new().chain_update(name).chain_update("/").chain_update(kind).finalize();
    u64::from_le_bytes(digest.as_chunks().0[0])
}

/// The wall clock, as in [`Manifest::sent_ms`].
pub fn now_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// The key under which 0.6.0 kept the highest [`Manifest::sent_ms`] of the files that it had cancelled, by deleting their notes.
/// A recipient may still have those, and later files must outrank them.
pub const CANCELLED: &str = "cancelled";

/// A value of the type of notes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Note {
    Manifest(Manifest, Source),
    Progress(Progress),
}

impl Note {
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Manifest(Manifest { follows, revision, .. }, _) if !follows.is_empty() || *revision > 0 => {
                encode(&(self, follows, revision))
            }
            _ => encode(self),
        }
    }

    pub fn decode(payload: &[u8]) -> Option<Self> {
        // A recipient's note of 0.6.0 lacks the last three fields. What is left over is ignored.
        match postcard::take_from_bytes(&[payload, &[0; 3]].concat()).ok()? {
            (Self::Manifest(manifest, source), rest) => {
                let (follows, revision) = postcard::from_bytes(rest).ok()?;
                Some(Self::Manifest(Manifest { follows, revision, ..manifest }, source))
            }
            (progress, _) => Some(progress),
        }
    }
}

/// What a file is. Only its time, its epoch and what it follows change, if it is sent again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub kind: String,
    pub name: String,
    pub origin: String,
    pub size: u64,
    pub sha256: [u8; 32],
    pub offered: bool,
    pub carry: bool,
    /// Orders files. It is the origin's wall clock in milliseconds, or above its earlier files and those of this name.
    pub sent_ms: u64,
    /// The epoch in the version of the origin's first note, which leaves it out. An origin that has forgotten its files with a
    /// disk starts a new one.
    pub epoch: Option<u64>,
    /// For each teammate whose times were ahead of this one, the last of its files that the origin knew of. Those may since have been
    /// forgotten, so no time can be sure to outrank them. It is encoded at the end of a note or a state, where 0.8.0 had nothing.
    #[serde(skip)]
    pub follows: Vec<Place>,
    /// The revision of the team in which it was first sent. It is encoded behind those.
    #[serde(skip)]
    pub revision: u32,
}

/// As much of a manifest as orders the files of a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The CRC-32 of its name.
    pub origin: u32,
    pub rank: (u64, u64),
}

impl Place {
    pub fn of(file: &Manifest) -> Self {
        Self { origin: crc32fast::hash(file.origin.as_bytes()), rank: file.rank() }
    }

    pub fn sent_ms(self) -> u64 {
        self.rank.1
    }

    pub fn is_after(self, other: Self) -> bool {
        if self.origin == other.origin { self.rank > other.rank } else { self.sent_ms() > other.sent_ms() }
    }
}

impl Manifest {
    pub fn name_hash(&self) -> NameHash {
        name_hash(&self.kind, &self.name)
    }

    /// Its place among its origin's files. Those that have no note yet come last.
    pub fn rank(&self) -> (u64, u64) {
        (self.epoch.unwrap_or(u64::MAX), self.sent_ms)
    }

    /// Whether it is known to have been sent after a teammate's file, whatever their times say.
    pub fn follows(&self, other: Place) -> bool {
        self.follows.iter().any(|last| last.origin == other.origin && last.rank >= other.rank)
    }

    /// The type of its chunks and markers.
    pub fn lane(&self) -> String {
        if self.offered { offer_lane(&self.kind) } else { file_lane(&self.kind, self.size) }
    }
}

/// Whether the origin still has its copy.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Kept,
    Delivered,
    Lost,
    Cancelled,
}

/// How far a recipient has got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub stage: Stage,
    pub bytes: u64,
    pub ask: Option<Ask>,
    /// Whether it was removed before any program had read it.
    pub is_dropped_unread: bool,
    /// Whether its writer knows that the origin has lost the file. Nodes that are no recipients say that too.
    pub knows_of_loss: bool,
    /// Which sending it speaks of, or 0 for any.
    pub sent_ms: u64,
}

impl Progress {
    /// Whether its writer is fetching the file. Any node answers a loss, with a note that speaks of no sending.
    pub fn asks(&self) -> bool {
        self.stage == Stage::Receiving && (self.sent_ms > 0 || !self.knows_of_loss)
    }

    /// Whether a program may have had the file, which has `size` bytes, before it was removed.
    pub fn is_taken(&self, size: u64) -> bool {
        self.stage == Stage::Removed && self.bytes == size && !self.is_dropped_unread
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Receiving,
    NoRoom,
    Whole,
    Removed,
    /// It has twice arrived with a wrong checksum, or the origin's last chunk has come and some are missing.
    Lost,
}

impl Stage {
    pub fn is_done(self) -> bool {
        matches!(self, Self::Whole | Self::Removed)
    }

    pub fn state(self) -> State {
        match self {
            Self::Receiving => State::Receiving,
            Self::NoRoom => State::NoRoom,
            Self::Whole => State::Whole,
            Self::Removed => State::Removed,
            Self::Lost => State::Lost,
        }
    }
}

/// What a recipient lacked at the end of a pass.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    pub pass: u32,
    pub ranges: Vec<Range<u64>>,
}

/// What a record of a file's type is, by its key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Piece {
    Chunk {
        offset: u64,
    },
    EndOf {
        pass: u32,
    },
    /// No pass will follow.
    End,
}

impl Piece {
    pub fn key(self, id: FileId) -> String {
        match self {
            Self::Chunk { offset } => format!("{id:016x}+{offset}"),
            Self::EndOf { pass } => format!("{id:016x}.{pass}"),
            Self::End => format!("{id:016x}.end"),
        }
    }

    pub fn parse(key: &str) -> Option<(FileId, Self)> {
        let (id, rest) = key.split_at_checked(16)?;
        let piece = match rest.split_at_checked(1)? {
            ("+", offset) => Self::Chunk { offset: offset.parse().ok()? },
            (".", "end") => Self::End,
            (".", pass) => Self::EndOf { pass: pass.parse().ok()? },
            _ => return None,
        };
        Some((parse_id(id)?, piece))
    }
}

/// The key of a file's notes, and its name in `files/`.
pub fn id_text(id: FileId) -> String {
    format!("{id:016x}")
}

pub fn parse_id(text: &str) -> Option<FileId> {
    FileId::from_str_radix(text, 16).ok().filter(|id| *id != 0 && id_text(*id) == text)
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}
