//! Asking the team to send some values first.

use std::ffi::{c_char, c_int};

use crate::arguments::{array, required, text};
use crate::client::Client;
use crate::error::{Code, Result};
use crate::owned::{close, give, open};
use crate::polled::Polled;
use crate::record::Record;
use crate::subscription::Event;

/// An open want.
pub struct Want(Polled<rille_client::Want, rille_client::Change>);

/// Has the team send some values first, until the want is freed with `rille_want_close`. The `keys` come in their order.
/// Those that start with any of `prefixes` follow, the newest value first. The type must be `latest`, and not
/// time-sensitive. A node may want 256 keys and prefixes at once, in 4 KiB, and more is `RILLE_OVER_RATE`. It uses the
/// thread of the client's subscriptions. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_want_open(
    client: Option<&Client>,
    kind: *const c_char,
    keys: *const *const c_char,
    key_count: usize,
    prefixes: *const *const c_char,
    prefix_count: usize,
    timeout_ms: i32,
    want: *mut *mut Want,
) -> Code {
    unsafe {
        let texts = |name: &str, texts, count| {
            let owned = |&each| text(&format!("{name}[]"), each).map(str::to_owned);
            array(name, texts, count)?.iter().map(owned).collect::<Result<Vec<_>>>()
        };
        open("want", want, || {
            let (client, kind) = (required("client", client)?, text("kind", kind)?);
            let (keys, prefixes) =
                (texts("keys", keys, key_count)?, texts("prefixes", prefixes, prefix_count)?);
            Polled::open(client, timeout_ms, client.inner.want_all(kind, keys, prefixes)).map(Want)
        })
    }
}

/// Gives a wanted key's winning value or its deletion: first those that the node holds, and then each change, across any
/// restart of the node. `RILLE_TIMED_OUT` loses nothing, and a limit of 0 never waits. Free the event with `rille_free`. One
/// thread at a time.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_want_next(
    want: Option<&mut Want>,
    timeout_ms: i32,
    event: *mut *const Event,
) -> Code {
    unsafe {
        give("event", event, |storage| {
            let change = required("want", want)?.0.next(timeout_ms, |mut want| {
                Box::pin(async move {
                    let change = want.next().await;
                    (want, change)
                })
            });
            Ok(Event::new(change?.into(), storage))
        })
    }
}

/// A descriptor that works as `rille_subscription_fd` does, for `rille_want_next`. One thread at a time.
#[unsafe(no_mangle)]
pub extern "C" fn rille_want_fd(want: Option<&Want>) -> c_int {
    want.map_or(-1, |want| want.0.descriptor())
}

/// Ends a want and frees it. It does nothing with NULL. Any thread, once no other is in a call on this want.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_want_close(want: *mut Want) {
    unsafe { close(want) }
}

/// Wants one key until it has a value whose version is above `newer_than`. With 0, any value will do. Nothing can show that
/// a key does not exist, so such a call ends only in `RILLE_TIMED_OUT`. Free the record with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_fetch(
    client: Option<&Client>,
    kind: *const c_char,
    key: *const c_char,
    newer_than: u64,
    timeout_ms: i32,
    record: *mut *const Record,
) -> Code {
    unsafe {
        give("record", record, |storage| {
            let (client, kind, key) = (required("client", client)?, text("kind", kind)?, text("key", key)?);
            // The thread of the streams closes its connection afterwards, which is what ends the want.
            let fetch = crate::client::within(timeout_ms, client.inner.fetch(kind, key, newer_than));
            Ok(Record::new(client.streams()?.block_on(fetch)?, storage))
        })
    }
}
