//! The addressee's side: asks for each command, and hands over those that are released to this boot.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rille_core::{DRIFT_DIVISOR, Event, Node, RecordId, Refusal, Start, Subscribe, SubscriptionId, Token};
use rille_types::{NodeId, Team, Time, TypeId};

use crate::EVENTS_AT_ONCE;
use crate::handshake::Handshake;
use crate::queue::CallerQueue;

/// The cursor that has passed each command that was handed over, of any type.
pub const CURSOR: &str = "rille.commands";

/// A command for this node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    /// Its record. The origin is the caller.
    pub id: RecordId,
    /// What is asked.
    pub payload: Bytes,
    /// From this instant on, it must not be handed over.
    pub deadline: Time,
}

/// What an [`Inbox`] has.
#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    /// A command to hand over.
    Taken(Command),
    /// A command that has only been [peeked](Inbox::peek) at.
    Ready,
    /// Nothing, until this time or until the subscription is readable again.
    Wait(Time),
}

/// The commands of one type, for one boot. A boot must have only one for each type, and keep it.
pub struct Inbox {
    me: NodeId,
    team: Team,
    kind: TypeId,
    expiry: Duration,
    subscription: SubscriptionId,
    /// Just before each caller's next command.
    token: Token,
    /// Each caller has a queue of its own, so that an absent one holds up no other.
    callers: BTreeMap<NodeId, CallerQueue>,
}

impl Inbox {
    /// Starts after the last commands that were handed over.
    pub fn open(team: &Team, me: NodeId, node: &mut Node, now: Time, kind: TypeId) -> Result<Self, Refusal> {
        let expiry = crate::expiry(team, kind)?;
        check_server(node, me, &team.nodes[me.index()])?;
        crate::check_party(team, node, kind, me)?;
        let request =
            Subscribe { kinds: vec![kind], start: Start::Cursor(CURSOR.into()), floors: Vec::new() };
        let (subscription, token) = node.subscribe(now, request)?;
        Ok(Self { me, team: team.clone(), kind, expiry, subscription, token, callers: BTreeMap::new() })
    }

    /// Its subscription.
    pub fn subscription(&self) -> SubscriptionId {
        self.subscription
    }

    /// Takes a command that has been released, or else asks each caller for its next.
    pub fn next(&mut self, node: &mut Node, now: Time, wall_ms: u64) -> Result<Next, Refusal> {
        self.advance(node, now, wall_ms, true)
    }

    /// Like [`next`](Self::next), but leaves a released command for whoever takes it.
    pub fn peek(&mut self, node: &mut Node, now: Time, wall_ms: u64) -> Result<Next, Refusal> {
        self.advance(node, now, wall_ms, false)
    }

    fn advance(&mut self, node: &mut Node, now: Time, wall_ms: u64, takes: bool) -> Result<Next, Refusal> {
        check_server(node, self.me, self.name())?;
        if node.is_stopping() {
            return Ok(Next::Wait(Time::NEVER));
        } else if !self.read(node, now) {
            return Ok(Next::Wait(now));
        }
        self.callers.values_mut().for_each(|caller| caller.skip_to_command(now, &mut self.token));
        if !takes && self.callers.values().any(CallerQueue::is_ready) {
            return Ok(Next::Ready);
        }
        if let Some(command) = self.callers.values_mut().find_map(|caller| caller.take(now, &mut self.token))
        {
            node.set_cursor(now, CURSOR, Some(&self.token))?;
            return Ok(Next::Taken(command));
        }
        self.ask(node, now, wall_ms).map(Next::Wait)
    }

    /// Sorts new events by their callers. Returns whether those were all.
    fn read(&mut self, node: &mut Node, now: Time) -> bool {
        for _ in 0..EVENTS_AT_ONCE {
            let Some(event) = node.next_event(now, self.subscription) else { return true };
            let command = self.command_in(&event);
            let answer = event.record.as_ref().and_then(|record| Handshake::parse(self.name(), &record.key));
            let caller = self.callers.entry(event.place.origin).or_default();
            if let Some(answer) = answer {
                caller.hear(answer, node);
            }
            caller.push(event, command);
        }
        false
    }

    /// Asks each caller that is due, and returns when the next is.
    fn ask(&mut self, node: &mut Node, now: Time, wall_ms: u64) -> Result<Time, Refusal> {
        let mut next_at = Time::NEVER;
        for (origin, caller) in &mut self.callers {
            if caller.needs_question() {
                // These are durable before the question leaves, and so before the hand-over.
                node.set_cursor(now, CURSOR, Some(&self.token))?;
                if !caller.begin_question(node, now) {
                    return Ok(now);
                }
            }
            if let Some(question) = caller.due_question(now) {
                question.send(node, now, wall_ms, self.kind, &self.team.nodes[origin.index()]);
            }
            next_at = next_at.min(caller.next_time());
        }
        Ok(next_at)
    }

    fn name(&self) -> &str {
        &self.team.nodes[self.me.index()]
    }

    /// The command in an event, if it is for this node.
    fn command_in(&self, event: &Event) -> Option<Command> {
        let record = event.record.as_ref()?;
        let (timeout, expires) = (crate::timeout_for(self.name(), &record.key)?, record.expires?);
        // The node has allowed for a slow clock over the whole expiry. Only the timeout's share of that counts.
        let [life, timeout] = [self.expiry, timeout].map(|span| span - span / DRIFT_DIVISOR as u32);
        let deadline = expires - life.saturating_sub(timeout);
        Some(Command { id: record.id, payload: record.payload.clone(), deadline })
    }
}

/// Refuses a node that could not reply.
fn check_server(node: &Node, me: NodeId, name: &str) -> Result<(), Refusal> {
    if node.retired().contains(me) { Err(Refusal::Retired) } else { crate::check_standing(node, me, name) }
}
