//! Records and receipts, as C sees them.

use std::ffi::{c_char, c_void};
use std::time::Duration;

use rille_client::{clock, prefix_in, prefix_key};

use crate::arguments::{c_text, required, text};
use crate::error::Result;
use crate::owned::Storage;

/// Ends the key of a prefix's receipt, since a C string has no zero byte. No key has it.
const ANY_REST: &[u8] = b"\xff";

/// A record's identity, which is never used twice.
#[repr(C)]
pub struct RecordId {
    /// Its type.
    pub kind: *const c_char,
    /// The node that wrote it.
    pub origin: *const c_char,
    /// Names a start of that node. It says nothing about order.
    pub boot: u64,
    /// Rises within a boot, not always by one.
    pub seq: u64,
}

impl RecordId {
    fn new(id: rille_client::RecordId, storage: &mut Storage) -> Self {
        Self { kind: storage.text(id.kind), origin: storage.text(id.origin), boot: id.boot, seq: id.seq }
    }
}

/// Proof of a saved write. A program may also make one of a record's `id`, `key` and `version`.
#[repr(C)]
pub struct Receipt {
    pub id: RecordId,
    /// That of a deleted prefix is the prefix and the byte 0xff.
    pub key: *const c_char,
    pub version: u64,
}

impl Receipt {
    pub(crate) fn new(receipt: rille_client::Receipt, storage: &mut Storage) -> Self {
        Self {
            id: RecordId::new(receipt.id, storage),
            key: match prefix_in(&receipt.key) {
                Some(prefix) => storage.text([prefix.as_bytes(), ANY_REST].concat()),
                None => storage.text(receipt.key),
            },
            version: receipt.version,
        }
    }

    pub(crate) unsafe fn read(receipt: Option<&Self>) -> Result<rille_client::Receipt> {
        let &Self { id: RecordId { kind, origin, boot, seq }, key, version } = required("receipt", receipt)?;
        let text = |name, pointer| unsafe { text(name, pointer) }.map(str::to_owned);
        let (kind, origin) = (text("receipt->id.kind", kind)?, text("receipt->id.origin", origin)?);
        let id = rille_client::RecordId { kind, origin, boot, seq };
        let key = match unsafe { c_text("receipt->key", key) }?.to_bytes().strip_suffix(ANY_REST) {
            Some(prefix) => prefix_key(&String::from_utf8_lossy(prefix)),
            None => text("receipt->key", key)?,
        };
        Ok(rille_client::Receipt { id, key, version })
    }
}

/// A record as programs get it.
#[repr(C)]
pub struct Record {
    pub id: RecordId,
    pub key: *const c_char,
    /// Orders the values of a key: the highest wins. It is 0 for bulk `all` records.
    pub version: u64,
    /// Not aligned, and not followed by a zero byte.
    pub payload: *const c_void,
    pub size: usize,
    /// When it expires, by `rille_now_us`. It is UINT64_MAX unless the record is time-sensitive.
    pub expires_us: u64,
    /// The host's time in suspend when the node worked that out. `rille_is_expired` allows for the error of later suspends.
    pub suspended_us: u64,
    /// From a subscription: it is the first of its `all` stream after a fault of its origin's disk. Earlier ones may be lost, or
    /// may yet come late. A gap says that too, and may come in place of this.
    pub follows_break: bool,
    /// From a subscription: it is from before a disk fault, and later records of its stream have been passed.
    /// Together with `follows_break`, it says that the node cannot tell which came first.
    pub is_late: bool,
}

impl Record {
    pub(crate) fn new(record: rille_client::Record, storage: &mut Storage) -> Self {
        Self {
            id: RecordId::new(record.id, storage),
            key: storage.text(record.key),
            version: record.version,
            size: record.payload.len(),
            payload: storage.bytes(record.payload),
            expires_us: record.expires.map_or(u64::MAX, |expires| expires.as_micros() as u64),
            suspended_us: record.suspended.as_micros() as u64,
            follows_break: record.follows_break,
            is_late: record.is_late,
        }
    }

    /// What a deletion or a gap has of a record.
    pub(crate) fn empty(
        id: rille_client::RecordId,
        key: String,
        version: u64,
        storage: &mut Storage,
    ) -> Self {
        let (id, key) = (RecordId::new(id, storage), storage.text(key));
        Self {
            id,
            key,
            version,
            payload: c"".as_ptr().cast(),
            size: 0,
            expires_us: u64::MAX,
            suspended_us: 0,
            follows_break: false,
            is_late: false,
        }
    }
}

/// Whether a record has expired by now. It had not when it was handed over. NULL counts as expired. Any thread.
#[unsafe(no_mangle)]
pub extern "C" fn rille_is_expired(record: Option<&Record>) -> bool {
    record.is_none_or(|it| {
        clock::has_passed(Duration::from_micros(it.expires_us), Duration::from_micros(it.suspended_us))
    })
}
