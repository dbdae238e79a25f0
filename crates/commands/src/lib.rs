//! Commands: requests to one robot, with a deadline and a reply.
//!
//! A command is a record of a time-sensitive `all` type, whose key names the addressee and the caller's timeout. Its reply
//! is a record of the same type, whose key names the command.
//!
//! Invariants:
//! - A command is handed over only by its addressee, and only before its deadline.
//! - Its caller has released it to that very boot, which has not given it back. The core keeps and carries that handshake.
//! - Its caller was still waiting for it then.

mod inbox;
mod queue;
mod window;

use std::time::Duration;

pub use inbox::{CURSOR, Command, Inbox, Next};
use rille_core::{Event, Node, Record, RecordId, Refusal};
use rille_types::{MAY_BE_CUT, NodeId, Policy, REPLY, Team, TypeId};
pub use window::Appetite;

/// The events that one call looks at. So many take well under a millisecond of the node's thread.
const EVENTS_AT_ONCE: usize = 256;

/// The expiry of a type, if it can carry commands.
pub fn expiry(team: &Team, kind: TypeId) -> Result<Duration, Refusal> {
    let def = &team.types[kind.index()];
    def.limits.filter(|_| def.policy == Policy::All).map(|limits| limits.expiry).ok_or_else(|| {
        Refusal::Invalid(format!(
            "type {:?} cannot carry commands: that takes the policy \"all\" and the urgency \"time-sensitive\"",
            def.name
        ))
    })
}

/// Refuses a node that would not get a type's commands or replies.
pub fn check_party(team: &Team, node: &Node, kind: TypeId, party: NodeId) -> Result<(), Refusal> {
    let (def, name) = (&team.types[kind.index()], &team.nodes[party.index()]);
    if def.to.is_some_and(|to| !to.contains(party)) {
        let cause =
            format!("{name:?} is not in the `to` of type {:?}, so it gets no command or reply", def.name);
        return Err(node.refusal_by_setting(Refusal::Invalid(cause)));
    }
    check_standing(node, party, name)
}

/// The part of that which can change while a node runs.
fn check_standing(node: &Node, party: NodeId, name: &str) -> Result<(), Refusal> {
    if node.retired().contains(party) {
        return Err(Refusal::Invalid(format!("{name:?} has been retired from the team")));
    }
    if !node.roles().readers().contains(party) {
        return Err(Refusal::Invalid(format!("{name:?} is a relay, and has no application")));
    }
    Ok(())
}

/// The key of a command. The timeout is rounded down, so that the addressee's deadline is never after the caller's.
pub fn command_key(addressee: &str, timeout: Duration) -> String {
    format!("call/{addressee}/{}", timeout.as_millis())
}

/// The timeout in a key, if that is of a command for `me`.
fn timeout_for(me: &str, key: &str) -> Option<Duration> {
    let (addressee, millis) = key.strip_prefix("call/")?.rsplit_once('/')?;
    millis.parse().ok().filter(|_| addressee == me).map(Duration::from_millis)
}

/// The key of the reply to a command.
pub fn reply_key(team: &Team, command: RecordId) -> String {
    format!("{REPLY}{}/{}/{:x}", team.nodes[command.origin.index()], command.boot, command.seq)
}

/// The record of an event, if it is the addressee's reply with this [key](reply_key), and whether it may be cut.
pub fn reply_in(event: Event, addressee: NodeId, key: &str) -> Option<(Record, bool)> {
    let reply = event.record.filter(|record| record.id.origin == addressee)?;
    let rest = reply.key.strip_prefix(key).filter(|rest| ["", MAY_BE_CUT].contains(rest))?;
    let may_be_cut = rest == MAY_BE_CUT;
    Some((reply, may_be_cut))
}
