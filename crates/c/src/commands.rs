//! Commands and their replies.

use std::ffi::{c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::time::Instant;

use crate::arguments::{required, text, time_limit};
use crate::client::Client;
use crate::error::{Code, Result, guard};
use crate::owned::{Bytes, close, give, offer, open};
use crate::polled::Polled;
use crate::write::{NewRecord, copy, rille_write};

/// How long a call gives the node to hand over a command that is there, whatever its own limit.
const HAND_OVER_MS: i32 = 200;

/// A command, as its addressee gets it.
#[repr(C)]
pub struct Request {
    /// The node that has sent it.
    pub caller: *const c_char,
    pub payload: *const c_void,
    pub size: usize,
    /// The end of the caller's time limit or of the type's expiry, whichever is first, by `rille_now_us`.
    pub deadline_us: u64,
    /// Its type.
    pub kind: *const c_char,
    /// The key of the record that answers it.
    pub reply_key: *const c_char,
    /// Both this node and the caller's have restarted since the call. If both were put back to images unannounced, it may have run before.
    pub may_have_run: bool,
}

/// The commands of one type for this node.
pub struct Requests {
    requests: Polled<rille_client::Requests, Option<rille_client::Request>>,
}

impl Requests {
    fn next(&mut self, timeout_ms: i32) -> Result<rille_client::Request> {
        let called = Instant::now();
        loop {
            let is_taking = self.requests.idle.as_ref().is_some_and(rille_client::Requests::is_taking);
            let least = if is_taking { HAND_OVER_MS } else { 0 };
            let left = time_limit(timeout_ms).map(|limit| limit.saturating_sub(called.elapsed()));
            let limit_ms = left.map_or(-1, |left| least.max(left.as_micros().div_ceil(1000) as i32));
            let step = self.requests.next(limit_ms, |mut requests| {
                Box::pin(async move {
                    let request = requests.advance().await;
                    (requests, request)
                })
            });
            if let Some(request) = step? {
                return Ok(request);
            }
        }
    }
}

/// Sends a command to the node `to`, as a record of a time-sensitive `all` type, and gives the reply. The command is handed
/// over at most once, and never after the time limit or the type's expiry. Without a limit, the expiry is one. Silence is
/// `RILLE_OUTCOME_UNKNOWN`. `reply` may be NULL. Free the reply with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_call(
    client: Option<&Client>,
    kind: *const c_char,
    to: *const c_char,
    payload: *const c_void,
    size: usize,
    timeout_ms: i32,
    reply: *mut *const Bytes,
) -> Code {
    unsafe { rille_call_checked(client, kind, to, payload, size, timeout_ms, None, reply) }
}

/// Like `rille_call`, and sets `may_be_cut` if the server could not tell whether more of the reply was to come. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_call_checked(
    client: Option<&Client>,
    kind: *const c_char,
    to: *const c_char,
    payload: *const c_void,
    size: usize,
    timeout_ms: i32,
    may_be_cut: Option<&mut MaybeUninit<bool>>,
    reply: *mut *const Bytes,
) -> Code {
    unsafe {
        offer(reply, |storage| {
            let (client, to) = (required("client", client)?, text("to", to)?);
            let command = copy(&[NewRecord { kind, key: c"".as_ptr(), payload, size }])?.remove(0);
            let call = client.inner.call_checked(&command.kind, to, command.payload, time_limit(timeout_ms));
            let answer = client.call(-1, call)?;
            if let Some(flag) = may_be_cut {
                flag.write(answer.may_be_cut);
            }
            Ok(Bytes::new(answer.payload.into(), storage))
        })
    }
}

/// Takes the commands of one type that are for this node, across any restart of it. If several programs serve a type, each
/// command goes to one of them. Free the handle with `rille_requests_close`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_serve(
    client: Option<&Client>,
    kind: *const c_char,
    timeout_ms: i32,
    requests: *mut *mut Requests,
) -> Code {
    unsafe {
        open("requests", requests, || {
            let client = required("client", client)?;
            Ok(Requests {
                requests: Polled::open(client, timeout_ms, client.inner.serve(text("kind", kind)?))?,
            })
        })
    }
}

/// Gives the next command. `RILLE_TIMED_OUT` loses nothing, and a limit of 0 never waits for a command to come. One that has
/// come takes a call to the node, which gets up to 200 ms beyond the limit. Free the request with `rille_free`.
/// One thread at a time.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_requests_next(
    requests: Option<&mut Requests>,
    timeout_ms: i32,
    request: *mut *const Request,
) -> Code {
    unsafe {
        give("request", request, |storage| {
            let request = required("requests", requests)?.next(timeout_ms)?;
            Ok(Request {
                caller: storage.text(request.caller),
                size: request.payload.len(),
                payload: storage.bytes(request.payload),
                deadline_us: request.deadline.as_micros() as u64,
                kind: storage.text(request.kind),
                reply_key: storage.text(request.reply_key),
                may_have_run: request.may_have_run,
            })
        })
    }
}

/// Saves the reply to a command, as `rille_write` does. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_reply(
    client: Option<&Client>,
    request: Option<&Request>,
    payload: *const c_void,
    size: usize,
    timeout_ms: i32,
) -> Code {
    match required("request", request) {
        Ok(Request { kind, reply_key, .. }) => unsafe {
            rille_write(client, *kind, *reply_key, payload, size, timeout_ms, std::ptr::null_mut())
        },
        Err(failure) => guard(|| Err(failure)),
    }
}

/// Like `rille_subscription_fd`, for `rille_requests_next`. One thread at a time.
#[unsafe(no_mangle)]
pub extern "C" fn rille_requests_fd(requests: Option<&Requests>) -> c_int {
    requests.map_or(-1, |handle| handle.requests.descriptor())
}

/// Frees the handle. A command that the node has just passed to it is lost. It does nothing with NULL. Any thread, once no
/// other is in a call on this handle.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_requests_close(requests: *mut Requests) {
    unsafe { close(requests) }
}
