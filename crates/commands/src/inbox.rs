//! The addressee's side: asks for each command, and hands over those that are released to this boot.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use rille_core::{DRIFT_DIVISOR, Event, Node, RecordId, Refusal, Start, Subscribe, SubscriptionId, Token};
use rille_types::{NodeId, Team, Time, TypeId};

use crate::queue::{CallerQueue, QueuedCommand};
use crate::{Appetite, EVENTS_AT_ONCE};

/// The cursor that has passed each command that was handed over, of any type.
pub const CURSOR: &str = "rille.commands";
/// How soon the inbox looks again while its node has yet to learn whether its disk is behind.
const UNDECIDED_PAUSE: Duration = Duration::from_millis(20);

/// A command for this node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Command {
    /// Its record. The origin is the caller.
    pub id: RecordId,
    /// What is asked.
    pub payload: Bytes,
    /// From this instant on, it must not be handed over.
    pub deadline: Time,
    /// Both nodes have restarted since the call. If both disks have gone back unnoticed, it has perhaps been handed over before.
    pub may_have_run: bool,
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

    /// Takes a command that has been released, or else asks for the next.
    pub fn next(&mut self, node: &mut Node, now: Time) -> Result<Next, Refusal> {
        if let Some(at) = self.update(node, now)? {
            return Ok(Next::Wait(at));
        }
        let ready = self.callers.values_mut().filter_map(|caller| Some((caller.ready_since()?, caller)));
        let Some((_, caller)) = ready.min_by_key(|(since, _)| *since) else {
            return Ok(Next::Wait(self.ask(node, now, Appetite::Next)));
        };
        let command = caller.take(node, now, &mut self.token);
        node.set_cursor(now, CURSOR, Some(&self.token))?;
        self.ask(node, now, Appetite::Busy);
        Ok(Next::Taken(command))
    }

    /// Like [`next`](Self::next), but leaves a released command for whoever takes it.
    pub fn peek(&mut self, node: &mut Node, now: Time) -> Result<Next, Refusal> {
        let at = self.prepare(node, now, Appetite::Next)?;
        let is_ready = self.callers.values().any(|caller| caller.ready_since().is_some());
        Ok(if is_ready && !node.is_stopping() { Next::Ready } else { Next::Wait(at) })
    }

    /// Gets as many commands ready as programs will soon take, and gives back the rest. Call it while none of them waits.
    ///
    /// Returns when to call it again, unless the subscription is readable sooner.
    pub fn prepare(&mut self, node: &mut Node, now: Time, appetite: Appetite) -> Result<Time, Refusal> {
        Ok(self.update(node, now)?.unwrap_or_else(|| self.ask(node, now, appetite)))
    }

    /// How long the slowest caller takes to release a command.
    pub fn round_trip(&self) -> Duration {
        self.callers.values().filter_map(CallerQueue::round_trip).max().unwrap_or_default()
    }

    /// Takes new events and answers. Returns a time if nothing may be asked for or handed over until then.
    fn update(&mut self, node: &mut Node, now: Time) -> Result<Option<Time>, Refusal> {
        check_server(node, self.me, self.name())?;
        if node.is_stopping() {
            return Ok(Some(Time::NEVER));
        } else if !self.read(node, now) {
            return Ok(Some(now));
        }
        for (origin, caller) in &mut self.callers {
            if let Some(release) = node.take_release(self.kind, *origin) {
                caller.hear(node, now, release);
            }
            caller.skip_to_command(node, now, &mut self.token);
        }
        Ok(None)
    }

    /// Sorts new events by their callers. Returns whether those were all.
    fn read(&mut self, node: &mut Node, now: Time) -> bool {
        for _ in 0..EVENTS_AT_ONCE {
            let Some(event) = node.next_event(now, self.subscription) else { return true };
            let command = self.command_in(&event, now);
            self.callers.entry(event.place.origin).or_default().push(event, command);
        }
        false
    }

    fn ask(&mut self, node: &mut Node, now: Time, appetite: Appetite) -> Time {
        let times = self.callers.iter_mut().map(|(origin, caller)| match caller.age(now) {
            // The neighbour that has brought it is about to answer. An own command might wait for one in vain.
            Some(age) if *origin != self.me && node.awaits_word_on_past(now, age) => now + UNDECIDED_PAUSE,
            _ => caller.ask(node, now, appetite, self.subscription),
        });
        times.fold(Time::NEVER, Time::min)
    }

    fn name(&self) -> &str {
        &self.team.nodes[self.me.index()]
    }

    /// The command in an event, if it is for this node.
    fn command_in(&self, event: &Event, now: Time) -> Option<QueuedCommand> {
        let record = event.record.as_ref()?;
        let (timeout, expires) = (crate::timeout_for(self.name(), &record.key)?, record.expires?);
        // The node has allowed for a slow clock over the whole expiry. Only the timeout's share of that counts.
        let [life, timeout] = [self.expiry, timeout].map(|span| span - span / DRIFT_DIVISOR as u32);
        let deadline = expires - life.saturating_sub(timeout);
        let command =
            Command { id: record.id, payload: record.payload.clone(), deadline, may_have_run: false };
        Some(QueuedCommand { command, age: (now, life.saturating_sub(expires - now)), is_released: false })
    }
}

/// Refuses a node that could not reply.
fn check_server(node: &Node, me: NodeId, name: &str) -> Result<(), Refusal> {
    if node.retired().contains(me) { Err(Refusal::Retired) } else { crate::check_standing(node, me, name) }
}
