//! Sessions with teammates: who is there, who hears whom, and which frames are fresh.
//!
//! A frame counts only once its sender's boot has echoed a stamp of this boot, and only if its own stamp is newer
//! than the last. So a recorded frame, played back at any time, can at most provoke a greeting.

pub mod clock;
mod congestion;
mod kinds;
pub mod pacer;
mod turns;

use std::sync::Arc;
use std::time::Duration;

use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};

use self::clock::{Anchor, LagMeter};
pub use self::kinds::Kinds;
use crate::schema::{Schema, fingerprint};
use crate::tempo::{Class, ms};
use crate::wire::{Draft, Echo, Envelope, Item, Preamble};

/// The bound on a neighbour's clock loosens by a millisecond a second, and a slow echo gives a loose one.
/// It is renewed this often when it is this loose, and far sooner when it is looser.
const ECHO_RENEWAL: Duration = Duration::from_secs(30);
const USUAL_SLACK: Duration = ms(40);
/// Greetings come this many times, and then only in frames that leave anyway.
const GREETINGS: u8 = 8;

pub struct Links {
    schema: Arc<Schema>,
    me: NodeId,
    boot: BootId,
    /// When this boot's stamps were zero.
    pub born: Time,
    peers: Vec<Peer>,
    /// The nodes heard lately.
    pub heard: NodeSet,
    /// Those of them that hear this node.
    pub neighbours: NodeSet,
    /// When a node last came into range.
    pub met_at: Time,
    /// The nodes that are owed an echo.
    unanswered: NodeSet,
    /// For each type, the nodes known to have it.
    sharing: Vec<NodeSet>,
    /// The lines of the type table that a peer has asked for.
    types_to_send: std::ops::Range<u8>,
}

#[derive(Default)]
pub struct Peer {
    pub session: Option<Session>,
    /// Its newest frame, and when that came. It may be of a boot without a session.
    newest: Option<(Envelope, Time)>,
    greetings_left: u8,
    /// When an echo is worth a frame of its own.
    greet_at: Option<Time>,
    /// When a frame last left for that reason, and when one last carried an echo.
    greeted_at: Time,
    echo_sent: Time,
    /// Its team file lists other nodes.
    pub other_roster: bool,
    /// The first class that its disk has no room for.
    pub full: Option<Class>,
    /// The share of its frames that are lost while the link is up.
    pub loss: f64,
}

pub struct Session {
    pub boot: BootId,
    pub kinds: Kinds,
    pub anchor: Anchor,
    /// The newest of our stamps that it has echoed.
    echoed: Time,
    echoed_at: Time,
    /// How many echoes it has given.
    echoes: u8,
    stamp: Time,
    count: u8,
    lag: LagMeter,
    pub heard_at: Time,
    /// When it promised its next frame, and when its silence means that the link is down.
    pub expected_by: Time,
    heard_until: Time,
    /// About when it made its newest frame, on our clock.
    pub spoke_at: Time,
    pub hears: NodeSet,
    /// Since when it has been a neighbour.
    pub since: Time,
}

impl Session {
    fn needs_echo(&self, now: Time) -> bool {
        let slack = (self.spoke_at.0 as i64 - self.anchor.earliest(self.stamp.0 as i64)).max(1) as f64;
        let looseness = slack / USUAL_SLACK.as_micros() as f64;
        let since = now - self.echoed_at;
        // On a crowded channel every anchor is loose, and more echoes only add to the crowd.
        let pause = ECHO_RENEWAL.min(ms(10) * (1 << (2 * self.echoes.min(6))));
        since >= pause && since.as_secs_f64() * looseness * looseness > ECHO_RENEWAL.as_secs_f64()
    }
}

/// What a frame turned out to be.
pub enum Arrival {
    /// Its boot has not proved that it is alive.
    Stranger,
    Replayed,
    Fresh {
        /// The first of a session. Whatever was known of the sender may be out of date.
        first: bool,
        /// How long it waited for the channel.
        wait: Duration,
    },
}

impl Links {
    pub fn new(schema: Arc<Schema>, me: NodeId, boot: BootId, born: Time) -> Self {
        // A radio repeats a frame that has one addressee.
        let loss = if schema.team.radio.broadcast { 0.1 } else { 0.002 };
        Self {
            peers: schema.team.nodes.iter().map(|_| Peer { loss, ..Peer::default() }).collect(),
            sharing: vec![NodeSet::EMPTY; schema.types.len()],
            schema,
            me,
            boot,
            born,
            heard: NodeSet::EMPTY,
            neighbours: NodeSet::EMPTY,
            met_at: Time::ZERO,
            unanswered: NodeSet::EMPTY,
            types_to_send: 0..0,
        }
    }

    pub fn peer(&self, node: NodeId) -> &Peer {
        &self.peers[node.index()]
    }

    /// The session of a node that has been heard.
    pub fn session(&self, node: NodeId) -> &Session {
        self.peers[node.index()].session.as_ref().expect("a node that has been heard")
    }

    pub fn last_heard(&self, node: NodeId) -> Option<Time> {
        self.peer(node).newest.map(|(_, at)| at)
    }

    /// The neighbours that have a type in common with this node, and room for it.
    pub fn sharing(&self, kind: TypeId) -> NodeSet {
        self.sharing[kind.index()] & self.neighbours
    }

    /// The neighbours that have probably heard a frame of `sender` which this node heard.
    pub fn earshot(&self, sender: NodeId) -> NodeSet {
        if !self.schema.team.radio.broadcast {
            return NodeSet::EMPTY;
        }
        self.neighbours.iter().filter(|&node| self.session(node).hears.contains(sender)).collect()
    }

    /// Whether a neighbour hears a node that this one does not, or is deaf to one that this one hears.
    pub fn has_hidden(&self) -> bool {
        let circle = self.heard | NodeSet::of(self.me);
        self.neighbours.iter().any(|node| self.session(node).hears | NodeSet::of(node) != circle)
    }

    pub fn receive(
        &mut self,
        now: Time,
        envelope: Envelope,
        preamble: Preamble,
        echo: Option<&Echo>,
        airtime: Duration,
    ) -> Arrival {
        let from = envelope.sender;
        let echo = echo
            .filter(|echo| echo.boot == self.boot && self.born + (echo.stamp - Time::ZERO) <= now + ms(5));
        let peer = &mut self.peers[from.index()];
        let current = peer.session.as_ref().filter(|session| session.boot == envelope.boot);
        if current.is_some_and(|session| envelope.stamp <= session.stamp) {
            return Arrival::Replayed;
        }
        let first = current.is_none();
        if peer
            .newest
            .is_none_or(|(before, at)| before.boot != envelope.boot || now - at > Duration::from_secs(6))
        {
            (peer.greetings_left, self.met_at) = (GREETINGS, now);
        }
        peer.newest = Some((envelope, now));
        if let Some(echo) = echo {
            peer.other_roster = echo.roster_digest != self.schema.roster_digest;
        }
        let echo = echo.filter(|_| !peer.other_roster);
        if first {
            // Only a boot that outlived the present one can echo a later stamp.
            match echo.filter(|echo| peer.session.as_ref().is_none_or(|old| echo.stamp > old.echoed)) {
                Some(echo) => self.open_session(now, envelope, preamble, echo),
                None => {
                    self.greet(now, from);
                    return Arrival::Stranger;
                }
            }
        }
        if let Some(echo) = echo {
            self.take_echo(now, envelope, echo);
        }
        let wait = self.note_frame(now, envelope, preamble, airtime);
        Arrival::Fresh { first, wait }
    }

    fn anchor(&self, envelope: Envelope, echo: &Echo) -> Anchor {
        Anchor {
            theirs: envelope.stamp.0 as i64 - echo.held_micros as i64,
            ours: (self.born.0 + echo.stamp.0) as i64,
        }
    }

    fn open_session(&mut self, now: Time, envelope: Envelope, preamble: Preamble, echo: &Echo) {
        let same = echo.types_digest == self.schema.types_digest;
        self.peers[envelope.sender.index()].session = Some(Session {
            boot: envelope.boot,
            kinds: if same { Kinds::Same } else { Kinds::Listed(Vec::new()) },
            anchor: self.anchor(envelope, echo),
            echoed: echo.stamp,
            echoed_at: now,
            echoes: 0,
            stamp: envelope.stamp,
            count: preamble.count.wrapping_sub(1),
            lag: LagMeter::default(),
            heard_at: now,
            expected_by: now,
            heard_until: now,
            spoke_at: now,
            hears: NodeSet::EMPTY,
            since: now,
        });
        self.heard.remove(envelope.sender);
        self.neighbours.remove(envelope.sender);
        self.update_sharing(envelope.sender);
    }

    fn take_echo(&mut self, now: Time, envelope: Envelope, echo: &Echo) {
        let anchor = self.anchor(envelope, echo);
        let peer = &mut self.peers[envelope.sender.index()];
        let session = peer.session.as_mut().expect("opened by now");
        session.anchor.improve(anchor);
        session.echoes = session.echoes.saturating_add(1);
        (session.echoed, session.echoed_at) = (session.echoed.max(echo.stamp), now);
        if echo.ask {
            self.unanswered.insert(envelope.sender);
        }
        if echo.ask_types && self.types_to_send.is_empty() {
            self.types_to_send = 0..self.schema.types.len() as u8;
        }
    }

    fn note_frame(
        &mut self,
        now: Time,
        envelope: Envelope,
        preamble: Preamble,
        airtime: Duration,
    ) -> Duration {
        let from = envelope.sender;
        let was_heard = self.heard.contains(from);
        let peer = &mut self.peers[from.index()];
        let session = peer.session.as_mut().expect("opened by now");
        let missed = if was_heard { preamble.count.wrapping_sub(session.count).wrapping_sub(1) } else { 0 };
        peer.loss = (1.0 - (1.0 - peer.loss) * 0.99f64.powi(missed.into())) * 0.99;
        let wait = session.lag.wait(now, envelope.stamp, airtime);
        (session.stamp, session.count, session.hears) = (envelope.stamp, preamble.count, preamble.hears);
        (session.heard_at, session.spoke_at) = (now, now - wait - airtime);
        // A link is down once a silence is too long to be chance: about one in 10^5.
        let least_loss = if self.schema.team.radio.broadcast { 0.05 } else { 0.005 };
        let frames = (-5.0 / peer.loss.clamp(least_loss, 0.8).log10()).min(30.0);
        let pace = Preamble::PACE_STEP * preamble.pace.into();
        session.expected_by = now + pace;
        session.heard_until = now + pace.mul_f64(frames) + wait + airtime * 2;
        if !was_heard {
            self.met_at = now;
        }
        let renew = session.needs_echo(now) || !session.kinds.is_known();
        self.heard.insert(from);
        if preamble.hears.contains(self.me) {
            if !self.neighbours.contains(from) {
                session.since = now;
            }
            self.neighbours.insert(from);
            peer.greetings_left = GREETINGS;
        } else {
            self.neighbours.remove(from);
        }
        if !preamble.hears.contains(self.me) || !was_heard {
            self.hurry(now, from);
        }
        if renew {
            self.unanswered.insert(from);
        }
        wait
    }

    /// Has a frame leave soon with an echo for `node`, and so with the highest version known of its past.
    pub fn greet(&mut self, now: Time, node: NodeId) {
        self.unanswered.insert(node);
        self.hurry(now, node);
    }

    /// Asks for a frame soon, so that `node` learns that the link is up.
    fn hurry(&mut self, now: Time, node: NodeId) {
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

    pub fn learn_type(&mut self, from: NodeId, kind: TypeId, count: u8, fingerprint: u32, name: &str) {
        if let Some(session) = &mut self.peers[from.index()].session {
            session.kinds.learn(&self.schema, kind, count, fingerprint, name);
        }
        self.update_sharing(from);
    }

    /// Notes the first class that `node` has no room for. Returns whether that has changed.
    pub fn set_full(&mut self, node: NodeId, full: Option<Class>) -> bool {
        let changed = std::mem::replace(&mut self.peers[node.index()].full, full) != full;
        if changed {
            self.update_sharing(node);
        }
        changed
    }

    fn update_sharing(&mut self, node: NodeId) {
        for kind in self.schema.ids() {
            let has_room = self.peer(node).full.is_none_or(|full| Class::of(&self.schema, kind) < full);
            match has_room && self.session(node).kinds.shares(kind) {
                true => self.sharing[kind.index()].insert(node),
                false => self.sharing[kind.index()].remove(node),
            }
        }
    }

    /// Drops the nodes that have been silent for too long.
    pub fn expire(&mut self, now: Time) {
        self.heard = self.heard.iter().filter(|&node| self.session(node).heard_until > now).collect();
        self.neighbours &= self.heard;
    }

    /// When a greeting is worth a frame for `audience`. A greeting is given `gap` to be answered.
    pub fn due(&self, audience: NodeSet, gap: Duration) -> Time {
        let peers = || audience.iter().map(|node| self.peer(node));
        let Some(asked) = peers().filter_map(|peer| Some(peer.greet_at?.max(peer.echo_sent + gap))).min()
        else {
            return Time::NEVER;
        };
        peers().map(|peer| peer.greeted_at + gap).fold(asked, Time::max)
    }

    /// Adds the echoes that `audience` is owed, to each node once in `gap` at most.
    /// `past_version` gives the highest version of a node's other boots.
    pub fn fill(
        &mut self,
        now: Time,
        audience: NodeSet,
        gap: Duration,
        draft: &mut Draft,
        past_version: impl Fn(NodeId, BootId) -> u64,
    ) {
        for node in audience.iter() {
            let peer = &mut self.peers[node.index()];
            if self.unanswered.contains(node) && now < peer.echo_sent + gap {
                continue;
            }
            if peer.greet_at.take().is_some() {
                peer.greeted_at = now;
            }
            let Some((newest, at)) = peer.newest.filter(|_| self.unanswered.contains(node)) else { continue };
            let session = peer.session.as_ref().filter(|session| session.boot == newest.boot);
            let ask_types = session.is_some_and(|session| !session.kinds.is_known());
            let echo = Echo {
                node,
                boot: newest.boot,
                stamp: newest.stamp,
                held_micros: (now - at).as_micros() as u64,
                ask: session.is_none_or(|session| session.needs_echo(now)),
                ask_types,
                roster_digest: self.schema.roster_digest,
                types_digest: self.schema.types_digest,
                version: past_version(node, newest.boot),
            };
            if draft.push(&Item::Echo(echo)) {
                peer.echo_sent = now;
                self.unanswered.remove(node);
            }
            if session.is_none() && !peer.other_roster {
                self.greet(now, node);
            }
        }
    }

    /// Adds the lines of the type table that a peer has asked for.
    pub fn fill_types(&mut self, draft: &mut Draft) {
        let count = self.schema.types.len() as u8;
        while !self.types_to_send.is_empty() {
            let kind = TypeId(self.types_to_send.start);
            let def = &self.schema[kind];
            if !draft.push(&Item::Type { kind, count, fingerprint: fingerprint(def), name: &def.name }) {
                break;
            }
            self.types_to_send.start += 1;
        }
    }
}
