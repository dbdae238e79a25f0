//! Codes this node's time-sensitive records on other threads, while their commit runs.
//!
//! A record is coded once, by whichever thread asks first. So a driver that runs no [`Coders`] gets the same frames.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use rille_types::{Policy, TypeDef};

use super::coding;
use crate::Record;
use crate::codec::Put;
use crate::wire::Coding;

/// Added to twice the length of a `latest` record's key, if a sequence follows because its version is not that.
pub const HAS_SEQ: u64 = 512;

/// One record, on its way from its plain bytes to the form in which it stands alone.
#[derive(Clone)]
pub struct Coder {
    /// The version that those bytes have.
    pub version: u64,
    pub plain: Bytes,
    coded: Arc<OnceLock<(Coding, Bytes)>>,
}

/// The coding that the records of a commit need before they are sent. A driver may do it on other threads.
#[derive(Clone, Default)]
pub struct Coders(Vec<Coder>);

impl Coder {
    pub fn new(def: &TypeDef, record: &Record, is_ahead: bool) -> Self {
        Self::behind(Vec::new(), def, record, is_ahead)
    }

    /// For a record of an earlier boot, which was `age` old when this boot began.
    pub fn of_survivor(def: &TypeDef, record: &Record, age: Duration) -> Self {
        let mut head = [&[0][..], &record.id.boot.0].concat();
        head.put_varint(age.as_millis() as u64);
        Self::behind(head, def, record, true)
    }

    fn behind(mut plain: Vec<u8>, def: &TypeDef, record: &Record, is_ahead: bool) -> Self {
        plain.reserve(record.key.len() + record.payload.len() + 16);
        if def.policy == Policy::All {
            plain.put_varint(record.id.seq);
        }
        plain.put_varint(record.version);
        // A byte of its own would shift the payload against the base of its delta.
        let length = record.key.len() as u64 * 2 + u64::from(is_ahead);
        if def.policy == Policy::Latest && def.is_fast() {
            plain.put_varint(length + HAS_SEQ);
            plain.put_varint(record.id.seq);
        } else {
            plain.put_varint(length);
        }
        plain.extend_from_slice(record.key.as_bytes());
        plain.extend_from_slice(&record.payload);
        let plain = Bytes::from(plain);
        let coded =
            if def.compress { OnceLock::new() } else { OnceLock::from((Coding::Plain, plain.clone())) };
        Self { version: record.version, plain, coded: Arc::new(coded) }
    }

    pub fn coded(&self) -> (Coding, Bytes) {
        self.coded.get_or_init(|| coding::alone(&self.plain)).clone()
    }
}

impl Coders {
    /// The bytes that are yet to be coded.
    pub fn bytes(&self) -> usize {
        self.0.iter().filter(|coder| coder.coded.get().is_none()).map(|coder| coder.plain.len()).sum()
    }

    /// Returns once all are coded, by this thread or another.
    pub fn run(&self) {
        self.0.iter().for_each(|coder| drop(coder.coded()));
    }
}

impl FromIterator<Coder> for Coders {
    fn from_iter<I: IntoIterator<Item = Coder>>(coders: I) -> Self {
        Self(Vec::from_iter(coders))
    }
}
