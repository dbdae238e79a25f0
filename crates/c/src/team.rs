//! The state of every node of the team, and what it has last said of itself.

use std::ffi::c_char;

use rille_client::proto;
use rille_client::proto::teammate::State;

use crate::arguments::required;
use crate::client::Client;
use crate::error::Code;
use crate::owned::{Storage, give};

/// A node that a teammate hears.
#[repr(C)]
pub struct Hearing {
    pub node: *const c_char,
    /// The share of its frames that are lost.
    pub loss: f64,
}

/// What waits on a teammate of one type.
#[repr(C)]
pub struct Backlog {
    pub kind: *const c_char,
    /// The most that any one node has yet to acknowledge.
    pub bytes: u64,
}

/// Whether records can get to a node.
#[repr(C)]
pub enum Reach {
    /// The word that would tell has yet to come.
    RilleReachUnknown = 0,
    /// A chain of links leads to it.
    RilleReachUp = 1,
    /// A node in reach hears it, but it has no link that works both ways.
    RilleReachOneWay = 2,
    /// Nobody in reach hears it.
    RilleReachNone = 3,
}

/// A node's state, and its last word on itself.
#[repr(C)]
pub struct Teammate {
    pub node: *const c_char,
    /// It said so at most this long ago. With UINT64_MAX no word has come, and what it says is empty.
    pub age_ms: u64,
    /// Its release.
    pub version: *const c_char,
    /// The 64 nodes that it hears best.
    pub hears: *const Hearing,
    pub hears_count: usize,
    /// Its six largest backlogs.
    pub waiting: *const Backlog,
    pub waiting_count: usize,
    /// The time that the slowest node needs, of those to which they flow.
    pub drain_ms: u64,
    /// What keeps some of them from flowing, in a few words. Empty if nothing does.
    pub blocked: *const c_char,
    pub reach: Reach,
    /// The age of the newest sign that it runs, or UINT64_MAX.
    pub seen_ms: u64,
}

impl Teammate {
    fn new(it: proto::Teammate, storage: &mut Storage) -> Self {
        let reach = match it.state() {
            State::Unknown => Reach::RilleReachUnknown,
            State::Up => Reach::RilleReachUp,
            State::OneWay => Reach::RilleReachOneWay,
            State::OutOfReach => Reach::RilleReachNone,
        };
        let blocked = it.blocked.iter().map(|debt| format!("{}: {}", debt.node, debt.reason));
        let (blocked, seen_ms) =
            (storage.text(Vec::from_iter(blocked).join("; ")), it.seen_ms.unwrap_or(u64::MAX));
        let (hears, hears_count) = storage
            .array(it.hears, |link, storage| Hearing { node: storage.text(link.node), loss: link.loss });
        let (waiting, waiting_count) = storage
            .array(it.waiting, |of, storage| Backlog { kind: storage.text(of.r#type), bytes: of.bytes });
        let (node, version) = (storage.text(it.node), storage.text(it.version));
        let (age_ms, drain_ms) = (it.age_ms.unwrap_or(u64::MAX), it.drain_ms);
        Self {
            node,
            age_ms,
            version,
            hears,
            hears_count,
            waiting,
            waiting_count,
            drain_ms,
            blocked,
            reach,
            seen_ms,
        }
    }
}

/// Every node that is not retired, this one too.
#[repr(C)]
pub struct Teammates {
    pub items: *const Teammate,
    pub count: usize,
}

/// Gives each node's state and last word at once, and has the team send news for a minute. Free it with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_team_status(
    client: Option<&Client>,
    timeout_ms: i32,
    team: *mut *const Teammates,
) -> Code {
    unsafe {
        give("team", team, |storage| {
            let client = required("client", client)?;
            let nodes = client.call(timeout_ms, client.inner.team_status())?.nodes;
            let (items, count) = storage.array(nodes, Teammate::new);
            Ok(Teammates { items, count })
        })
    }
}
