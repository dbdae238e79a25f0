//! The versions below which a client shows no value.

use std::ffi::{c_char, c_void};

use crate::arguments::{bytes, required, text};
use crate::client::Client;
use crate::error::{Code, guard};
use crate::owned::{Bytes, give};

/// Gives the versions of `latest` values that this client has written or handed over. Store them, and no value regresses
/// across a restart of the program either. Free the bytes with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_save_floors(client: Option<&Client>, floors: *mut *const Bytes) -> Code {
    unsafe {
        give("floors", floors, |storage| {
            Ok(Bytes::new(required("client", client)?.inner.save_floors(), storage))
        })
    }
}

/// Raises this client's floors to those of an earlier `rille_save_floors`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_restore_floors(
    client: Option<&Client>,
    floors: *const c_void,
    size: usize,
) -> Code {
    guard(|| {
        Ok(required("client", client)?.inner.restore_floors(unsafe { bytes("floors", floors, size) }?)?)
    })
}

/// Drops the floors of a type's keys that start with `prefix`. That frees their memory, and lets reads go on when a version
/// that this client saw was lost with a disk. Those keys may then regress. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_forget_floors(
    client: Option<&Client>,
    kind: *const c_char,
    prefix: *const c_char,
) -> Code {
    guard(|| unsafe {
        required("client", client)?.inner.forget_floors(text("kind", kind)?, text("prefix", prefix)?);
        Ok(())
    })
}
