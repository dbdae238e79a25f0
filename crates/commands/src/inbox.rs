//! Picks out the commands that a node may hand over.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rille_core::{
    CallId, DRIFT_DIVISOR, Event, LastTaken, Node, RecordId, Refusal, Start, Subscribe, SubscriptionId,
    Token, Write,
};
use rille_types::{NodeId, Team, Time, TypeId};

/// The cursor that has passed each command that was handed over, of any type.
pub const CURSOR: &str = "rille.commands";
/// The events that one call looks at. So many take well under a millisecond of the node's thread.
const EVENTS_AT_ONCE: usize = 256;

/// A command for this node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    /// Its record. The origin is the caller.
    pub id: RecordId,
    /// What is asked.
    pub payload: Bytes,
    /// From this instant on, it must not be handed over.
    pub deadline: Time,
    version: u64,
}

/// What an [`Inbox`] has.
#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    /// A command to hand over once the node has answered this call with `CursorSaved`.
    Saving(CallId, Command),
    /// A command that has only been [peeked](Inbox::peek) at.
    Ready,
    /// No verdict yet. Ask again soon.
    Undecided,
    /// Nothing, until the subscription is readable again.
    Empty,
}

/// The commands of one type, for one boot. A boot must have only one for each type, and keep it.
pub struct Inbox {
    me: NodeId,
    team: Team,
    kind: TypeId,
    expiry: Duration,
    subscription: SubscriptionId,
    /// Just before `held`, or else before the subscription's next event.
    token: Token,
    /// The event that has had no verdict.
    held: Option<Event>,
    /// For each caller, a time by which its last command had been handed over, while that may still live.
    handed_at: BTreeMap<NodeId, Time>,
}

impl Inbox {
    /// Starts after the last command that was handed over.
    pub fn open(team: &Team, me: NodeId, node: &mut Node, now: Time, kind: TypeId) -> Result<Self, Refusal> {
        let expiry = crate::expiry(team, kind)?;
        check_server(node, me, &team.nodes[me.index()])?;
        crate::check_party(team, node, kind, me)?;
        let request =
            Subscribe { kinds: vec![kind], start: Start::Cursor(CURSOR.into()), floors: Vec::new() };
        let (subscription, token) = node.subscribe(now, request)?;
        node.note_expiry(now, kind, expiry);
        let handed_at = team.everyone().iter().map(|caller| (caller, node.started())).collect();
        Ok(Self { me, team: team.clone(), kind, expiry, subscription, token, held: None, handed_at })
    }

    /// Its subscription.
    pub fn subscription(&self) -> SubscriptionId {
        self.subscription
    }

    /// Moves on to the next command.
    pub fn next(&mut self, node: &mut Node, now: Time, wall_ms: u64) -> Result<Next, Refusal> {
        self.advance(node, now, wall_ms, true)
    }

    /// Moves up to it, so that it is still there for any program and any boot.
    pub fn peek(&mut self, node: &mut Node, now: Time, wall_ms: u64) -> Result<Next, Refusal> {
        self.advance(node, now, wall_ms, false)
    }

    fn advance(&mut self, node: &mut Node, now: Time, wall_ms: u64, takes: bool) -> Result<Next, Refusal> {
        check_server(node, self.me, self.name())?;
        node.note_uptime(now, self.expiry);
        for (caller, _) in self.handed_at.extract_if(.., |_, at| *at + self.expiry < now) {
            node.set_last_taken(self.kind, caller, None);
        }
        for _ in 0..EVENTS_AT_ONCE {
            let Some(event) = self.held.take().or_else(|| node.next_event(now, self.subscription)) else {
                return Ok(Next::Empty);
            };
            let command = match self.command_in(&event, now) {
                None => None,
                Some((command, age)) if !self.is_in_order(node, now, wall_ms, &command, age) => None,
                Some((command, age)) => match node.remembers(now, wall_ms, age) {
                    // The neighbour that brought it is about to answer. One from the own disk would wait for that in vain.
                    None if command.id.origin != self.me || node.has_taken_back(self.kind) => {
                        self.held = Some(event);
                        break;
                    }
                    Some(false) => None,
                    None | Some(true) => Some(command),
                },
            };
            if command.is_some() && !takes {
                self.held = Some(event);
                return Ok(Next::Ready);
            }
            self.token.advance(&event);
            if let Some(command) = command {
                self.handed_at.insert(command.id.origin, now);
                let last = LastTaken { boot: command.id.boot, version: command.version, wall_ms };
                node.set_last_taken(self.kind, command.id.origin, Some(last));
                // A type that has no room for this record still gets its command.
                let key = crate::taken_key(&self.team, command.id);
                let taken = Write { kind: self.kind, key, payload: Bytes::new(), after: 0 };
                node.write_unmetered(now, wall_ms, taken).ok();
                return Ok(Next::Saving(node.set_cursor(now, CURSOR, Some(&self.token))?, command));
            }
        }
        Ok(Next::Undecided)
    }

    fn name(&self) -> &str {
        &self.team.nodes[self.me.index()]
    }

    /// Whether a command is later than its caller's last one. A stream does not order boots across a disk fault, and names none
    /// whose records have expired.
    fn is_in_order(&self, node: &Node, now: Time, wall_ms: u64, command: &Command, age: Duration) -> bool {
        let id = command.id;
        let Some((last, &at)) = node.last_taken(id.kind, id.origin).zip(self.handed_at.get(&id.origin))
        else {
            return true;
        };
        // Only wall clocks span this node's sleep. Both the caller's and its own must say so.
        let clocks_agree = command.version > last.version
            && age < Duration::from_millis(wall_ms.saturating_sub(last.wall_ms));
        node.follows(id, last.boot) || age < now - at || at == node.started() && clocks_agree
    }

    /// A command for this node whose deadline lies ahead, and the most that its age can be.
    fn command_in(&self, event: &Event, now: Time) -> Option<(Command, Duration)> {
        let record = event.record.as_ref()?;
        let (timeout, expires) = (crate::timeout_for(self.name(), &record.key)?, record.expires?);
        // The node has allowed for a slow clock over the whole expiry. Only the timeout's share of that counts.
        let [life, timeout] = [self.expiry, timeout].map(|span| span - span / DRIFT_DIVISOR as u32);
        let deadline = expires - life.saturating_sub(timeout);
        let command =
            Command { id: record.id, payload: record.payload.clone(), deadline, version: record.version };
        (now < deadline).then_some((command, life.saturating_sub(expires - now)))
    }
}

/// Refuses a node that could not reply.
fn check_server(node: &Node, me: NodeId, name: &str) -> Result<(), Refusal> {
    if node.retired().contains(me) { Err(Refusal::Retired) } else { crate::check_standing(node, me, name) }
}
