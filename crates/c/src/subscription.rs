//! Records as they arrive, and the places from which a program resumes.

use std::ffi::{c_char, c_int, c_void};

use rille_client::Token;

use crate::arguments::{array, bytes, required, text};
use crate::client::Client;
use crate::error::{Code, Failure, Result, guard};
use crate::owned::{Bytes, Storage, close, give, open};
use crate::polled::Polled;
use crate::record::Record;

/// Where a subscription starts: by one of `token`, `cursor` and `now`. With all fields zero, it starts at the beginning.
#[repr(C)]
pub struct Start {
    /// After what this token has passed.
    pub token: *const c_void,
    pub token_size: usize,
    /// After what this named cursor has acknowledged. A new cursor starts at the beginning.
    pub cursor: *const c_char,
    /// After what the node holds now.
    pub now: bool,
    /// Makes it a replay, which ends once the node has no more.
    pub replay: bool,
}

impl Start {
    unsafe fn read(&self) -> Result<rille_client::Start> {
        Ok(
            match (
                unsafe { bytes("start->token", self.token, self.token_size) }?,
                self.cursor.is_null(),
                self.now,
            ) {
                ([], true, false) => rille_client::Start::beginning(),
                (token, true, false) => rille_client::Start::Token(Token::from_bytes(token)?),
                ([], false, false) => {
                    rille_client::Start::Cursor(unsafe { text("start->cursor", self.cursor) }?.into())
                }
                ([], true, true) => rille_client::Start::Now,
                _ => {
                    return Err(Failure::invalid("`start` may have only one of `token`, `cursor` and `now`"));
                }
            },
        )
    }
}

/// What an event says.
#[repr(C)]
pub enum EventKind {
    /// The next record.
    RilleRecord = 1,
    /// The record's `key` has no value below its `version`, from any origin. It has no payload.
    RilleDeletion = 2,
    /// Records of an `all` or `none` stream, up to the record's `id`, expired, were pruned or were lost with a disk. It has
    /// no key and no payload.
    RilleGap = 3,
    /// A deletion of every key that begins with the record's `key`. Their values with a higher `version` stay, and do not
    /// come again.
    RillePrefixDeletion = 4,
}

/// One step of a subscription.
#[repr(C)]
pub struct Event {
    pub kind: EventKind,
    pub record: Record,
}

impl Event {
    pub(crate) fn new(event: rille_client::Event, storage: &mut Storage) -> Self {
        let (kind, record) = match event {
            rille_client::Event::Record(record) => (EventKind::RilleRecord, Record::new(record, storage)),
            rille_client::Event::Deletion(it) => {
                let kind =
                    if it.is_prefix { EventKind::RillePrefixDeletion } else { EventKind::RilleDeletion };
                (kind, Record::empty(it.id, it.key, it.version, storage))
            }
            rille_client::Event::Gap(id) => {
                (EventKind::RilleGap, Record::empty(id, String::new(), 0, storage))
            }
        };
        Self { kind, record }
    }
}

/// An open subscription.
pub struct Subscription {
    events: Polled<rille_client::Subscription, Option<rille_client::Event>>,
    /// The token from before the step that is under way.
    token_before: Token,
}

impl Subscription {
    fn next(&mut self, timeout_ms: i32) -> Result<rille_client::Event> {
        self.events.process.check()?;
        if let Some(events) = &mut self.events.idle {
            if let Some(event) = events.next_received()? {
                return Ok(event);
            }
            self.token_before.clone_from(events.token());
        }
        let event = self.events.next(timeout_ms, |mut events| {
            Box::pin(async move {
                let event = events.next().await;
                (events, event)
            })
        });
        event?.ok_or_else(Failure::end)
    }
}

/// Follows the records of `count` types, this node's own included, across any restart of the node. A NULL `start` is the
/// beginning. Free the subscription with `rille_subscription_close`. A client's first subscription or watch starts one
/// thread. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_subscribe(
    client: Option<&Client>,
    kinds: *const *const c_char,
    count: usize,
    start: Option<&Start>,
    timeout_ms: i32,
    subscription: *mut *mut Subscription,
) -> Code {
    unsafe {
        open("subscription", subscription, || {
            let client = required("client", client)?;
            let kinds = array("kinds", kinds, count)?.iter().map(|&kind| text("kinds[]", kind));
            let kinds = kinds.collect::<Result<Vec<_>>>()?;
            let place = start.map_or(Ok(rille_client::Start::beginning()), |start| start.read())?;
            let events = if start.is_some_and(|start| start.replay) {
                Polled::open(client, timeout_ms, client.inner.replay(kinds, place))
            } else {
                Polled::open(client, timeout_ms, client.inner.subscribe(kinds, place))
            };
            Ok(Subscription { events: events?, token_before: Token::default() })
        })
    }
}

/// Gives the next event. `RILLE_TIMED_OUT` loses nothing, and a limit of 0 never waits. Only a replay returns `RILLE_END`.
/// Free the event with `rille_free`. One thread at a time.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_subscription_next(
    subscription: Option<&mut Subscription>,
    timeout_ms: i32,
    event: *mut *const Event,
) -> Code {
    unsafe {
        give("event", event, |storage| {
            Ok(Event::new(required("subscription", subscription)?.next(timeout_ms)?, storage))
        })
    }
}

/// A descriptor for poll, select or epoll, or -1 for NULL. When it is readable, call `rille_subscription_next` with a limit
/// of 0. It stays readable until that times out, so with edge triggers call it until then. It is the subscription's, and the
/// same across restarts of the node: do not read or close it. One thread at a time.
#[unsafe(no_mangle)]
pub extern "C" fn rille_subscription_fd(subscription: Option<&Subscription>) -> c_int {
    subscription.map_or(-1, |subscription| subscription.events.descriptor())
}

/// Gives the place just after the last event that was handed over. Store it together with that event's results, and each
/// record is processed once, whoever crashes. Free the token with `rille_free`. One thread at a time.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_subscription_token(
    subscription: Option<&Subscription>,
    token: *mut *const Bytes,
) -> Code {
    unsafe {
        give("token", token, |storage| {
            let Subscription { events, token_before } = required("subscription", subscription)?;
            Ok(Bytes::new(
                events.idle.as_ref().map_or(token_before, |events| events.token()).to_bytes(),
                storage,
            ))
        })
    }
}

/// Frees a subscription. It does nothing with NULL. Any thread, once no other is in a call on this subscription.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_subscription_close(subscription: *mut Subscription) {
    unsafe { close(subscription) }
}

/// Moves a named cursor on to a token, and returns once that is fsynced. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_acknowledge(
    client: Option<&Client>,
    cursor: *const c_char,
    token: *const c_void,
    size: usize,
    timeout_ms: i32,
) -> Code {
    guard(|| unsafe {
        let (client, token) = (required("client", client)?, Token::from_bytes(bytes("token", token, size)?)?);
        client.call(timeout_ms, client.inner.acknowledge(text("cursor", cursor)?, &token))
    })
}

/// Forgets a named cursor, so that it no longer keeps records from being pruned. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_delete_cursor(
    client: Option<&Client>,
    cursor: *const c_char,
    timeout_ms: i32,
) -> Code {
    guard(|| {
        let client = required("client", client)?;
        client.call(timeout_ms, client.inner.delete_cursor(unsafe { text("cursor", cursor) }?))
    })
}
