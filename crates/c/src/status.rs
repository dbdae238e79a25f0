//! The part of a node's status that a robot's program acts on.

use std::ffi::c_char;

use rille_client::proto::{self, peer};

use crate::arguments::required;
use crate::client::Client;
use crate::error::Code;
use crate::owned::{Storage, give};

/// The state of the link to a teammate.
#[repr(C)]
pub enum Link {
    /// Each hears the other.
    RilleLinkUp = 1,
    /// This node hears the teammate, which does not hear it.
    RilleLinkOneWay = 2,
    /// This node does not hear the teammate.
    RilleLinkDown = 3,
    /// The team has retired the teammate.
    RilleLinkRetired = 4,
}

/// A radio on which a link is up.
#[repr(C)]
pub struct RadioLink {
    /// The name of its table in the team file.
    pub radio: *const c_char,
    /// The rate at which this node sends on it.
    pub rate_bps: u64,
}

/// A teammate, as this node sees it.
#[repr(C)]
pub struct Peer {
    pub node: *const c_char,
    pub link: Link,
    /// The time since its last frame, or UINT64_MAX if this node has heard none since it started.
    pub last_heard_us: u64,
    /// The share of its recent frames that were lost.
    pub loss: f64,
    /// The bytes held here that it has not acknowledged, by urgency.
    pub owed_time_sensitive: u64,
    pub owed_mission_critical: u64,
    pub owed_key: u64,
    /// The time in range that sending it all that would take. UINT64_MAX if more than range is lacking.
    pub drain_us: u64,
    pub radios: *const RadioLink,
    pub radio_count: usize,
    /// What keeps some of its bulk from flowing now, in a few words. Empty if nothing does.
    pub blocked: *const c_char,
}

impl Peer {
    fn new(peer: proto::Peer, storage: &mut Storage) -> Self {
        let radio = |it: proto::RadioLink, storage: &mut Storage| RadioLink {
            radio: storage.text(it.radio),
            rate_bps: it.rate_bps,
        };
        let (radios, radio_count) = storage.array(peer.radios.clone(), radio);
        Self {
            radios,
            radio_count,
            link: match peer.link() {
                peer::Link::Up => Link::RilleLinkUp,
                peer::Link::OneWay => Link::RilleLinkOneWay,
                peer::Link::Down | peer::Link::Unspecified => Link::RilleLinkDown,
                peer::Link::Retired => Link::RilleLinkRetired,
            },
            node: storage.text(peer.node),
            last_heard_us: peer.last_heard_us.unwrap_or(u64::MAX),
            loss: peer.loss,
            owed_time_sensitive: peer.owed_time_sensitive,
            owed_mission_critical: peer.owed_mission_critical,
            owed_key: peer.owed_key,
            drain_us: peer.drain_us,
            blocked: storage.text(peer.blocked.unwrap_or_default()),
        }
    }
}

/// How a node is doing.
#[repr(C)]
pub struct Status {
    pub team: *const c_char,
    /// This node's name.
    pub node: *const c_char,
    /// Names this start of the node.
    pub boot: u64,
    /// Whether every `latest` type that is not time-sensitive has been level with a teammate since this start.
    pub in_step: bool,
    /// Whether the node votes on claims.
    pub voting: bool,
    /// The bytes that the log takes, and that it may still grow by.
    pub disk_used: u64,
    pub disk_room: u64,
    /// Every other node of the team.
    pub peers: *const Peer,
    pub peer_count: usize,
    /// What is wrong and how to fix it, a sentence or two each.
    pub problems: *const *const c_char,
    pub problem_count: usize,
    /// The keys whose reads give a conflict.
    pub conflicts: u64,
}

/// Gives the node's status. Free it with `rille_free`. Any thread.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn rille_get_status(
    client: Option<&Client>,
    timeout_ms: i32,
    status: *mut *const Status,
) -> Code {
    unsafe {
        give("status", status, |storage| {
            let client = required("client", client)?;
            let status = client.call(timeout_ms, client.inner.status())?;
            let (peers, peer_count) = storage.array(status.peers, Peer::new);
            let (problems, problem_count) =
                storage.array(status.problems, |text, storage| storage.text(text));
            let proto::Status { boot, in_step, voting, disk_used, disk_room, .. } = status;
            let (team, node) = (storage.text(status.team), storage.text(status.node));
            Ok(Status {
                team,
                node,
                boot,
                in_step,
                voting,
                disk_used,
                disk_room,
                peers,
                peer_count,
                problems,
                problem_count,
                conflicts: status.types.iter().map(|kind| kind.conflicts).sum(),
            })
        })
    }
}
