//! Reading current values.

use std::ffi::c_char;

use crate::arguments::{required, text};
use crate::client::Client;
use crate::error::{Code, Failure};
use crate::owned::{Storage, close, give, open};
use crate::record::Record;
use crate::subscription::Event;

/// The node has each value and deletion of a type that a teammate had some time ago, or a later one.
#[repr(C)]
pub struct Level {
    pub node: *const c_char,
    /// How long before the read that was, at most.
    pub age_us: u64,
}

impl Level {
    fn new(level: rille_client::Level, storage: &mut Storage) -> Self {
        Self { node: storage.text(level.node), age_us: level.age.as_micros() as u64 }
    }
}

/// Current values, in order of key and then of origin. Expired and deleted ones are left out.
#[repr(C)]
pub struct Values {
    pub items: *const Record,
    pub count: usize,
    /// Whether the node has been level with a teammate, for this type, since it started, and knows of nothing that it lacks.
    pub in_step: bool,
    /// The teammates that it has been level with, the most recent first. A time-sensitive type has none.
    pub level_with: *const Level,
    pub level_count: usize,
    /// The records and deletions that are later than their keys' winners, and lose because of a disk fault, a power cut or a wrong
    /// clock. A key has one at most, until it is written again.
    pub conflicts: *const Event,
    pub conflict_count: usize,
}

impl Values {
    fn new(values: rille_client::Values, storage: &mut Storage) -> Self {
        let (items, count) = storage.array(values.records, Record::new);
        let (level_with, level_count) = storage.array(values.level_with, Level::new);
        let (conflicts, conflict_count) =
            storage.array(values.conflicts, |it, storage| Event::new(it.into(), storage));
        Self { items, count, in_step: values.in_step, level_with, level_count, conflicts, conflict_count }
    }
}

/// A scan in progress.
pub struct Scan {
    pages: rille_client::Scan,
    client: Client,
}

/// Reads a key of a `latest` or `none` type: the one value that all nodes converge on, if it has any, or with
/// `each_origin` that of every writer. Free the values with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_get(
    client: Option<&Client>,
    kind: *const c_char,
    key: *const c_char,
    each_origin: bool,
    timeout_ms: i32,
    values: *mut *const Values,
) -> Code {
    unsafe {
        give("values", values, |storage| {
            let (client, kind, key) = (required("client", client)?, text("kind", kind)?, text("key", key)?);
            let values = if each_origin {
                client.call(timeout_ms, client.inner.get_each_origin(kind, key))?
            } else {
                client.call(timeout_ms, client.inner.get(kind, key))?.into()
            };
            Ok(Values::new(values, storage))
        })
    }
}

/// Prepares to read the keys that start with `prefix`, as `rille_get` reads one. Free the scan with `rille_scan_close`.
/// Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_scan_open(
    client: Option<&Client>,
    kind: *const c_char,
    prefix: *const c_char,
    each_origin: bool,
    scan: *mut *mut Scan,
) -> Code {
    unsafe {
        open("scan", scan, || {
            let client = required("client", client)?.clone();
            let pages =
                client.inner.scan(text("kind", kind)?, text("prefix", prefix)?).each_origin(each_origin);
            Ok(Scan { pages, client })
        })
    }
}

/// Reads the next page, which may be empty, or returns `RILLE_END`. Each page is current when it is read, and the whole is
/// no snapshot. After an error it asks for the same page. Free the page with `rille_free`. One thread at a time.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_scan_next(
    scan: Option<&mut Scan>,
    timeout_ms: i32,
    page: *mut *const Values,
) -> Code {
    unsafe {
        give("page", page, |storage| {
            let Scan { pages, client } = required("scan", scan)?;
            Ok(Values::new(client.call(timeout_ms, pages.next_page())?.ok_or_else(Failure::end)?, storage))
        })
    }
}

/// Frees a scan. It does nothing with NULL. Any thread, once no other is in a call on this scan.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_scan_close(scan: *mut Scan) {
    unsafe { close(scan) }
}
