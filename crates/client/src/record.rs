//! Records, as applications give and get them.

use std::time::Duration;

use bytes::Bytes;

use crate::{Error, Policy, RecordId, Result, clock, proto};

/// A record to save.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewRecord {
    /// Its type.
    pub kind: String,
    /// What a `latest` record is a version of. Other policies just carry it.
    pub key: String,
    /// Its content.
    pub payload: Bytes,
}

impl NewRecord {
    /// A record of type `kind`.
    pub fn new(kind: impl Into<String>, key: impl Into<String>, payload: impl Into<Bytes>) -> Self {
        Self { kind: kind.into(), key: key.into(), payload: payload.into() }
    }
}

/// Proof of a saved write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The record's identity.
    pub id: RecordId,
    /// Its key. That of a deleted prefix ends in a zero byte and `…`.
    pub key: String,
    /// See [`Record::version`].
    pub version: u64,
}

/// A record as applications get it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// Its identity: type, origin, boot and sequence number.
    pub id: RecordId,
    /// Its key.
    pub key: String,
    /// Orders the values of a key: the highest wins. Zero for bulk `all` records.
    pub version: u64,
    /// Its content.
    pub payload: Bytes,
    /// For a time-sensitive record: when it expires, by [`clock::now`].
    pub expires: Option<Duration>,
    /// For such a record: what [`clock::suspended`] gave when the node worked that out.
    pub suspended: Duration,
    /// The policy of its type.
    pub policy: Policy,
    /// From a subscription: it is the first of its `all` stream after a fault of its origin's disk. Earlier ones may be lost, or
    /// may yet come late. A gap says that too, and may come in place of this.
    pub follows_break: bool,
    /// From a subscription: it is from before a disk fault, and later records of its stream have been passed.
    /// Together with `follows_break`, it says that the node cannot tell which came first.
    pub is_late: bool,
}

impl Record {
    /// Whether it has expired by now. It had not when the client handed it over.
    pub fn is_expired(&self) -> bool {
        self.expires.is_some_and(|expires| clock::has_passed(expires, self.suspended))
    }
}

impl TryFrom<proto::Record> for Record {
    type Error = Error;

    fn try_from(record: proto::Record) -> Result<Self> {
        Ok(Self {
            policy: record.policy(),
            id: record.id.ok_or(Error::BadAnswer("record identity"))?,
            key: record.key,
            version: record.version,
            payload: record.payload,
            expires: record.expires_us.map(Duration::from_micros),
            suspended: record.expires_us.map_or(Duration::ZERO, |_| clock::suspended_by(record.suspended_us)),
            follows_break: false,
            is_late: false,
        })
    }
}

/// Says that a key has no value with a lower version, from any origin.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deletion {
    /// Its identity. The origin is the node that deleted the key.
    pub id: RecordId,
    /// The key.
    pub key: String,
    /// See [`Record::version`].
    pub version: u64,
    /// Whether every key that begins with `key` is meant. Their values with a higher version stay, and do not come again.
    pub is_prefix: bool,
}

impl Deletion {
    /// Whether it removes this version of a key.
    pub fn removes(&self, key: &str, version: u64) -> bool {
        version < self.version && if self.is_prefix { key.starts_with(&self.key) } else { key == self.key }
    }

    /// Its key, or the one that stands for its prefix.
    pub(crate) fn stored_key(&self) -> String {
        if self.is_prefix { rille_types::prefix_key(&self.key) } else { self.key.clone() }
    }
}

impl TryFrom<proto::Deletion> for Deletion {
    type Error = Error;

    fn try_from(proto::Deletion { id, key, version, is_prefix }: proto::Deletion) -> Result<Self> {
        Ok(Self { id: id.ok_or(Error::BadAnswer("deletion identity"))?, key, version, is_prefix })
    }
}

/// One step of a subscription.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The next record.
    Record(Record),
    /// A key or a prefix of a `latest` type has been deleted.
    Deletion(Deletion),
    /// Records of an `all` or `none` stream, up to this place, expired, were pruned or were lost with a disk.
    Gap(RecordId),
}
