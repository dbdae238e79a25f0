//! The addressee's side: asks for each command, and hands over those that are released to this boot.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rille_core::{
    DRIFT_DIVISOR, Event, Node, Question, RecordId, Refusal, Start, Subscribe, SubscriptionId, Token,
};
use rille_types::{BootId, NodeId, Team, Time, TypeId};

use crate::EVENTS_AT_ONCE;
use crate::handshake::{Handshake, Step};

/// The cursor that has passed each command that was handed over, of any type.
pub const CURSOR: &str = "rille.commands";
/// How soon a question is repeated, in case either node had no air or room for its record. Each further pause is twice as long.
const FIRST_PAUSE: Duration = Duration::from_millis(250);
/// How many restarts in a row a command outlasts between the question and the hand-over.
const MOST_RETURNS: usize = 4;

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
    callers: BTreeMap<NodeId, Caller>,
}

/// Each caller has a queue of its own, so that an absent one holds up no other.
#[derive(Default)]
struct Caller {
    asked: Option<Asked>,
    /// Its events from the next command on.
    queue: VecDeque<(Event, Option<Command>)>,
}

struct Asked {
    command: Command,
    event: Event,
    /// The earlier boots that have asked for it, and have stopped without handing it over.
    earlier: Vec<BootId>,
    is_released: bool,
    repeat_at: Time,
    pause: Duration,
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
        if !takes && self.callers.values().any(Caller::is_ready) {
            return Ok(Next::Ready);
        }
        let take = |caller: &mut Caller| caller.asked.take_if(|asked| asked.is_released);
        if let Some(released) = self.callers.values_mut().find_map(take) {
            self.token.advance(&released.event);
            node.set_cursor(now, CURSOR, Some(&self.token))?;
            return Ok(Next::Taken(released.command));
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
                caller.hear(answer, node.boot());
            }
            caller.queue.push_back((event, command));
        }
        false
    }

    /// Asks each caller that is due, and returns when the next is.
    fn ask(&mut self, node: &mut Node, now: Time, wall_ms: u64) -> Result<Time, Refusal> {
        let mut next_at = Time::NEVER;
        for (origin, caller) in &mut self.callers {
            if caller.asked.is_none()
                && let Some((event, Some(command))) = caller.queue.pop_front()
            {
                // These are durable before the question leaves, and so before the hand-over.
                node.set_cursor(now, CURSOR, Some(&self.token))?;
                let Some(earlier) = note_question(node, command.id) else {
                    self.token.advance(&event);
                    return Ok(now);
                };
                let (repeat_at, pause) = (now, FIRST_PAUSE);
                caller.asked = Some(Asked { command, event, earlier, is_released: false, repeat_at, pause });
            }
            let Some(asked) = &mut caller.asked else { continue };
            if asked.repeat_at <= now {
                let ask = Handshake {
                    step: Step::Ask(asked.earlier.clone()),
                    boot: asked.command.id.boot,
                    seq: asked.command.id.seq,
                };
                ask.send(node, now, wall_ms, self.kind, &self.team.nodes[origin.index()]);
                (asked.repeat_at, asked.pause) = (now + asked.pause, asked.pause * 2);
            }
            next_at = next_at.min(asked.repeat_at).min(asked.command.deadline);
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

impl Caller {
    /// Takes an answer, which may be to an earlier boot than `mine`, and drops the commands that it rules out.
    fn hear(&mut self, answer: Handshake, mine: BootId) {
        let rules_out = |Command { id, .. }: &mut Command| match answer.step {
            Step::Ask(_) => false,
            Step::Release(_) => id.boot == answer.boot && id.seq < answer.seq,
            Step::Refuse => id.boot == answer.boot,
        };
        self.queue.iter_mut().for_each(|(_, command)| drop(command.take_if(rules_out)));
        let Some(asked) = self.asked.as_mut().filter(|asked| !asked.is_released) else { return };
        let is_named = (asked.command.id.boot, asked.command.id.seq) == (answer.boot, answer.seq);
        match answer.step {
            Step::Release(taker) if is_named && taker == mine => asked.is_released = true,
            Step::Release(taker) if is_named && !asked.earlier.contains(&taker) => self.give_up(),
            _ if rules_out(&mut asked.command) => self.give_up(),
            _ => {}
        }
    }

    fn give_up(&mut self) {
        if let Some(asked) = self.asked.take() {
            self.queue.push_front((asked.event, None));
        }
    }

    /// Passes all that comes before the first command whose deadline lies ahead.
    fn skip_to_command(&mut self, now: Time, token: &mut Token) {
        if self.asked.as_ref().is_some_and(|asked| now < asked.command.deadline) {
            return;
        }
        self.give_up();
        let lives =
            |(_, command): &(_, Option<Command>)| command.as_ref().is_some_and(|it| now < it.deadline);
        let first = self.queue.iter().position(lives).unwrap_or(self.queue.len());
        self.queue.drain(..first).for_each(|(event, _)| token.advance(&event));
    }

    /// Whether a program could take a command.
    fn is_ready(&self) -> bool {
        self.asked.as_ref().is_some_and(|asked| asked.is_released)
    }
}

/// Notes that this boot asks for a command, and gives the earlier ones that have. `None` if one of those may have handed it over.
fn note_question(node: &mut Node, command: RecordId) -> Option<Vec<BootId>> {
    let last = node.last_question(command.kind, command.origin);
    let mut earlier = Vec::new();
    if let Some(last) = last.filter(|last| last.command == (command.boot, command.seq)) {
        earlier.push(Some(last.asker).filter(|asker| node.has_stopped_cleanly(*asker))?);
        earlier.extend(last.earlier.iter().take(MOST_RETURNS - 1));
    }
    let question = Question { command: (command.boot, command.seq), asker: node.boot(), earlier };
    node.set_last_question(command.kind, command.origin, &question);
    Some(question.earlier)
}

/// Refuses a node that could not reply.
fn check_server(node: &Node, me: NodeId, name: &str) -> Result<(), Refusal> {
    if node.retired().contains(me) { Err(Refusal::Retired) } else { crate::check_standing(node, me, name) }
}
