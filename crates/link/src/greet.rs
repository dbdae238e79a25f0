//! Greetings: the echoes and type tables that this node owes, and when they are worth a frame.

use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::schema::{Schema, fingerprint};
use rille_wire::{Draft, Echo, Envelope, Greeting, Item};

use super::{Links, Session};

/// Greetings come this many times, and then only in frames that leave anyway.
pub(super) const GREETINGS: u8 = 8;
/// A time-sensitive part or a question hastens the greetings to its sender for this long.
pub(super) const PRESSED_TIME: Duration = ms(500);
/// Where a round of echoes takes longer than this, the others then wait.
const LONG_ROUND: Duration = ms(60);
/// How long frames wait in the radios while 32 nodes meet at 1 Mbps.
const THRONG_QUEUE: Duration = ms(30);
/// So many nodes that meet are a throng in any team. The echoes for fewer take little air.
const THRONG: usize = 8;
/// A neighbour is new for this long.
const NEW_TIME: Duration = ms(1000);
/// Where a loss is followed by another this often, a silence of up to this length may be a burst of them.
const BURST_RISK: f64 = 0.5;
const LONGEST_BURST: Duration = ms(3000);

impl Links {
    /// Has a frame leave soon with an echo for `node`.
    pub fn greet(&mut self, now: Time, node: NodeId) {
        self.unanswered.insert(node);
        self.hurry(now, node);
    }

    /// Greets a node whose time-sensitive part could not be used, and asks for an echo if its anchor is loose.
    pub fn doubt(&mut self, now: Time, node: NodeId) {
        self.peers[node.index()].session.iter_mut().for_each(Session::distrust_anchor);
        self.greet(now, node);
    }

    /// Notes that a time-sensitive part of `node` could not be used, because that boot has given no echo yet.
    pub fn press(&mut self, now: Time, node: NodeId) {
        self.peers[node.index()].pressed_until = now + PRESSED_TIME;
    }

    /// Whether a record of `node` waits for a frame of this node's to reach it.
    pub fn is_pressed(&self, now: Time, node: NodeId) -> bool {
        let peer = self.peer(node);
        now < peer.pressed_until
            && !peer.other_roster
            && (!self.neighbours.contains(node) || self.is_calling(now, node))
    }

    /// The nodes for whose echo such a part waits.
    fn pressed(&self, now: Time, audience: NodeSet) -> NodeSet {
        let is_pressed = |&node: &NodeId| {
            now < self.peer(node).pressed_until && !self.peer(node).other_roster && self.is_calling(now, node)
        };
        (audience & self.unanswered).iter().filter(is_pressed).collect()
    }

    /// How many nodes have such parts.
    pub fn pressing(&self, now: Time) -> usize {
        self.peers.iter().filter(|peer| now < peer.pressed_until).count()
    }

    /// Whether any such part waits.
    pub fn is_holding_up(&self, now: Time) -> bool {
        !self.pressed(now, self.schema.team.everyone()).is_empty()
    }

    /// When the next echo may leave for a node that is pressed.
    fn pressed_at(&self, node: NodeId) -> Time {
        let sent = self.peer(node).echo_sent;
        if sent == Time::ZERO { sent } else { sent + self.pressed_gap }
    }

    /// Asks for a frame soon, so that `node` learns that the link is up.
    pub(super) fn hurry(&mut self, now: Time, node: NodeId) {
        let peer = &mut self.peers[node.index()];
        if peer.greet_at.is_none() && peer.greetings_left > 0 {
            peer.greetings_left -= 1;
            peer.greet_at = Some(now);
        }
    }

    /// Whether frames of `node` are arriving from a boot that has not answered a greeting.
    pub fn is_calling(&self, now: Time, node: NodeId) -> bool {
        let without_session = |(newest, at): (Envelope, Time)| {
            now - at < Duration::from_secs(6)
                && self.peer(node).session.as_ref().is_none_or(|session| session.boot != newest.boot)
        };
        self.peer(node).newest.is_some_and(without_session)
    }

    /// Whether `node` is heard, or may be listening all the same: it has just come into range and may have a session
    /// before this node does, or it has just fallen silent, which a burst of losses may explain.
    pub fn may_be_near(&self, now: Time, node: NodeId) -> bool {
        let peer = self.peer(node);
        match self.is_calling(now, node) {
            _ if self.heard.contains(node) => true,
            true => now < peer.called_at + PRESSED_TIME * 2 && !peer.other_roster,
            false => {
                self.losses.radio_risk() > BURST_RISK
                    && peer.session.as_ref().is_some_and(|session| now < session.heard_at + LONGEST_BURST)
            }
        }
    }

    /// Notes that a fresh frame of `from` has an echo for `node`.
    pub fn overhear_echo(&mut self, now: Time, from: NodeId, node: NodeId) {
        if !self.session(from).hears.contains(node) {
            self.peers[from.index()].strangers = (self.strangers(now, from) | NodeSet::of(node), now);
        }
    }

    /// The nodes whose frames reach `listener`, which cannot use them until its greetings are answered.
    pub fn strangers(&self, now: Time, listener: NodeId) -> NodeSet {
        let (nodes, greeted_at) = self.peer(listener).strangers;
        if now < greeted_at + PRESSED_TIME { nodes - self.session(listener).hears } else { NodeSet::EMPTY }
    }

    /// The nodes that have just been heard, and are not known to hear this one.
    fn callers(&self, now: Time) -> impl Iterator<Item = NodeId> {
        let others = self.schema.team.everyone() - self.neighbours;
        others.iter().filter(move |node| self.last_heard(*node).is_some_and(|at| now < at + PRESSED_TIME))
    }

    /// Whether there is any.
    pub fn is_greeting(&self, now: Time) -> bool {
        self.callers(now).next().is_some()
    }

    /// Whether there are so many that greetings keep to home slots. The frames of their own would be made before the last had been heard.
    pub fn greets_at_home(&self, now: Time) -> bool {
        self.intervals.broadcast && self.callers(now).nth(THRONG).is_some()
    }

    /// Whether many nodes or most of the team are meeting on a broadcast radio, and as many write time-sensitive records.
    pub fn is_thronged(&self, now: Time) -> bool {
        let team = &self.schema.team;
        let many = THRONG.min(team.nodes.len() / 2 + 1);
        let is_new = |node: &NodeId| {
            self.last_heard(*node).is_some_and(|at| now < at + PRESSED_TIME)
                && !(self.neighbours.contains(*node) && now >= self.session(*node).since + NEW_TIME)
        };
        self.intervals.broadcast
            && self.intervals.echo_round > LONG_ROUND
            && self.writers >= many
            && team.everyone().iter().filter(is_new).count() >= many
    }

    /// When a greeting is worth a frame for `audience`. A greeting is given `gap` to be answered.
    pub fn due(&self, now: Time, audience: NodeSet, gap: Duration) -> Time {
        let peers = || audience.iter().map(|node| self.peer(node));
        let asked = peers().filter_map(|peer| Some(peer.greet_at?.max(peer.echo_sent + gap))).min();
        let usual = asked
            .map_or(Time::NEVER, |asked| peers().map(|peer| peer.greeted_at + gap).fold(asked, Time::max));
        self.pressed(now, audience).iter().map(|node| self.pressed_at(node)).fold(usual, Time::min)
    }

    /// Adds the echoes that `audience` is owed, to each node once in `gap` at most.
    /// `is_racing`: whether this node has time-sensitive records that wait for them.
    /// `greeting` gives what a node is told. Once it hears this one, it has had that.
    pub fn fill(
        &mut self,
        now: Time,
        audience: NodeSet,
        gap: Duration,
        is_racing: bool,
        draft: &mut Draft,
        greeting: impl Fn(NodeId, BootId) -> Greeting,
    ) {
        let (pressed, is_thronged) = (self.pressed(now, audience), self.is_thronged(now));
        if is_thronged {
            self.unanswered |= self.heard - self.neighbours;
        }
        for node in audience.iter() {
            let sent = self.peer(node).echo_sent;
            let echo_at = match () {
                // A throng has air only for the echoes that have been shown to be lost, and for the last few.
                () if is_thronged && sent > Time::ZERO && self.unanswered.len() < THRONG => {
                    sent + THRONG_QUEUE
                }
                () if is_thronged && self.peer(node).deaf_at > sent + THRONG_QUEUE => now,
                () if is_thronged && sent > Time::ZERO => sent + gap * 2,
                () if pressed.contains(node) => self.pressed_at(node).min(sent + gap),
                () => sent + gap,
            };
            if self.unanswered.contains(node) && now < echo_at {
                continue;
            }
            let peer = &mut self.peers[node.index()];
            if peer.greet_at.take().is_some() {
                peer.greeted_at = now;
            }
            // When a large team meets, its echoes take longer than a time-sensitive record may.
            if self.intervals.echo_round > LONG_ROUND
                && !is_racing
                && !pressed.is_empty()
                && !pressed.contains(node)
            {
                continue;
            }
            let Some((newest, at)) = peer.newest.filter(|_| self.unanswered.contains(node)) else { continue };
            let session = peer.session.as_ref().filter(|session| session.boot == newest.boot);
            let has_heard = session.is_some() && self.neighbours.contains(node);
            let echo = Echo {
                ask: session.is_none_or(|session| {
                    session.needs_echo(now, self.intervals.echo_round, self.intervals.full_frame)
                }),
                ask_types: session.is_some_and(|session| !session.kinds.is_known()),
                greeting: if has_heard {
                    Greeting { top: 0, has_met: false, ..greeting(node, newest.boot) }
                } else {
                    greeting(node, newest.boot)
                },
                ..echo_of(&self.schema, newest, now - at)
            };
            if draft.push(&Item::Echo(echo)) {
                (peer.echo_sent, self.has_echoed) = (now, true);
                // On a poor link its next question may be long in getting through, so it is answered until it hears.
                // A large team has air for that only where a record waits, and not for everybody's.
                let persists = self.intervals.echo_round <= LONG_ROUND
                    || is_racing && !is_thronged
                    || !self.intervals.broadcast;
                if now >= peer.asked_until || self.neighbours.contains(node) || !persists {
                    self.unanswered.remove(node);
                }
            }
            if session.is_none() && !peer.other_roster {
                self.greet(now, node);
            }
        }
        self.fill_duplicate_node(now, draft);
    }

    /// Adds the lines of the type table that `audience` has asked for, in up to `most_bytes`.
    pub fn fill_types(&mut self, audience: NodeSet, most_bytes: usize, draft: &mut Draft) {
        let (count, spare) = (self.schema.types.len() as u8, draft.room().saturating_sub(most_bytes));
        let lines = self.schema.ids().zip(&mut self.type_askers);
        for (kind, askers) in lines.filter(|(_, askers)| !(**askers & audience).is_empty()) {
            let def = &self.schema[kind];
            let radio = (kind.0 + 1 == count).then_some(self.figures);
            let line = Item::Type { kind, count, fingerprint: fingerprint(def), name: &def.name, radio };
            if !draft.push_sparing(&line, spare) {
                break;
            }
            *askers -= audience;
        }
    }
}

/// An echo of a frame that came `held` ago, which asks for nothing.
pub(super) fn echo_of(schema: &Schema, frame: Envelope, held: Duration) -> Echo {
    Echo {
        node: frame.sender,
        boot: frame.boot,
        stamp: frame.stamp,
        held_micros: held.as_micros() as u64,
        ask: false,
        ask_types: false,
        roster_digest: schema.roster_digest,
        types_digest: schema.types_digest,
        greeting: Greeting::default(),
    }
}
