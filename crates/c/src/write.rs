//! Saving records, and waiting for their replication.

use std::ffi::{c_char, c_void};
use std::time::Duration;

use rille_client::{Confirmation, MAX_MESSAGE_BYTES, clock};

use crate::arguments::{array, bytes, required, text};
use crate::client::Client;
use crate::error::{Code, Failure, Result, guard};
use crate::owned::offer;
use crate::record::Receipt;

/// A record to save.
#[repr(C)]
pub struct NewRecord {
    /// Its type.
    pub kind: *const c_char,
    /// What a `latest` record is a version of. Other policies just carry it.
    pub key: *const c_char,
    pub payload: *const c_void,
    pub size: usize,
}

/// The receipts of a batch, in its order.
#[repr(C)]
pub struct Receipts {
    pub items: *const Receipt,
    pub count: usize,
}

/// How a wait for a teammate ended.
#[repr(C)]
pub enum Replication {
    /// The teammate has fsynced the record.
    RilleReplicated = 1,
    /// The record is lost, has been overtaken after a disk fault, or will not reach such a teammate.
    RilleLost = 2,
    /// It may have arrived, and no answer can come any more. It is time-sensitive and has expired, the teammate has been
    /// retired, or it went with its disk before any teammate in reach had heard of it.
    RilleUnconfirmed = 3,
}

impl From<Confirmation> for Replication {
    fn from(confirmation: Confirmation) -> Self {
        match confirmation {
            Confirmation::Received => Self::RilleReplicated,
            Confirmation::Lost => Self::RilleLost,
            Confirmation::Unknown => Self::RilleUnconfirmed,
        }
    }
}

/// Copies records, since a call that has timed out may still be sending them. What is too large is refused uncopied.
pub(crate) unsafe fn copy(records: &[NewRecord]) -> Result<Vec<rille_client::NewRecord>> {
    let size = records.iter().fold(0_usize, |sum, record| sum.saturating_add(record.size));
    if size > MAX_MESSAGE_BYTES {
        let message = format!("the payloads have {size} bytes; a record may have 16 MiB, and a batch 17 MiB");
        return Err(Failure::new(Code::RilleTooLarge, message));
    }
    let copy = |&NewRecord { kind, key, payload, size }: &NewRecord| unsafe {
        let payload = bytes("payload", payload, size)?.to_vec();
        Ok(rille_client::NewRecord::new(text("kind", kind)?, text("key", key)?, payload))
    };
    records.iter().map(copy).collect()
}

/// Saves one record of the type `kind`, and returns once it is fsynced. `receipt` may be NULL; free what it gets with
/// `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_write(
    client: Option<&Client>,
    kind: *const c_char,
    key: *const c_char,
    payload: *const c_void,
    size: usize,
    timeout_ms: i32,
    receipt: *mut *const Receipt,
) -> Code {
    unsafe {
        offer(receipt, |storage| {
            let client = required("client", client)?;
            let record = copy(&[NewRecord { kind, key, payload, size }])?.remove(0);
            let write = client.inner.write(&record.kind, &record.key, record.payload);
            Ok(Receipt::new(client.call(timeout_ms, write)?, storage))
        })
    }
}

/// Saves records together: all of them or none. The age of time-sensitive ones counts from `made_us`, which is an earlier
/// `rille_now_us`, or 0 for now. `receipts` may be NULL; free what it gets with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_write_batch(
    client: Option<&Client>,
    records: *const NewRecord,
    count: usize,
    made_us: u64,
    timeout_ms: i32,
    receipts: *mut *const Receipts,
) -> Code {
    unsafe {
        offer(receipts, |storage| {
            let client = required("client", client)?;
            let now = clock::now();
            let made = if made_us == 0 { now } else { Duration::from_micros(made_us) };
            if made > now {
                return Err(Failure::invalid("`made_us` lies in the future; take it from rille_now_us()"));
            }
            let write = client.inner.write_batch_made_at(copy(array("records", records, count)?)?, made);
            let (items, count) = storage.array(client.call(timeout_ms, write)?, Receipt::new);
            Ok(Receipts { items, count })
        })
    }
}

/// Deletes a key of a `latest` type that is not time-sensitive, whoever wrote it, and returns once that is fsynced.
/// `receipt` may be NULL; free what it gets with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_delete(
    client: Option<&Client>,
    kind: *const c_char,
    key: *const c_char,
    timeout_ms: i32,
    receipt: *mut *const Receipt,
) -> Code {
    unsafe {
        offer(receipt, |storage| {
            let client = required("client", client)?;
            let delete = client.inner.delete(text("kind", kind)?, text("key", key)?);
            Ok(Receipt::new(client.call(timeout_ms, delete)?, storage))
        })
    }
}

/// Like `rille_delete`, for all keys that begin with `prefix`, which may have 100 bytes. One record takes the place of their
/// values and deletions, and frees their room. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_delete_prefix(
    client: Option<&Client>,
    kind: *const c_char,
    prefix: *const c_char,
    timeout_ms: i32,
    receipt: *mut *const Receipt,
) -> Code {
    unsafe {
        offer(receipt, |storage| {
            let client = required("client", client)?;
            let delete = client.inner.delete_prefix(text("kind", kind)?, text("prefix", prefix)?);
            Ok(Receipt::new(client.call(timeout_ms, delete)?, storage))
        })
    }
}

/// Waits until another node has fsynced the record, or none will, across restarts of this node. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_wait_replicated(
    client: Option<&Client>,
    receipt: Option<&Receipt>,
    timeout_ms: i32,
    replication: *mut Replication,
) -> Code {
    unsafe { wait(client, receipt, None, timeout_ms, replication) }
}

/// Like `rille_wait_replicated`, for the teammate `node`, however many hops away it is. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_wait_received(
    client: Option<&Client>,
    receipt: Option<&Receipt>,
    node: *const c_char,
    timeout_ms: i32,
    replication: *mut Replication,
) -> Code {
    unsafe { wait(client, receipt, Some(node), timeout_ms, replication) }
}

unsafe fn wait(
    client: Option<&Client>,
    receipt: Option<&Receipt>,
    node: Option<*const c_char>,
    timeout_ms: i32,
    replication: *mut Replication,
) -> Code {
    guard(|| unsafe {
        let (client, receipt) = (required("client", client)?, &Receipt::read(receipt)?);
        let replication = required("replication", std::ptr::NonNull::new(replication))?;
        let node = node.map(|node| text("node", node)).transpose()?;
        replication.write(client.call(timeout_ms, client.inner.confirm(receipt, node))?.into());
        Ok(())
    })
}
