//! Takes handshakes to their addressees, hop by hop, outside every stream.
//!
//! - A node holds only the latest question of a robot's boot to one caller, and the latest answer. So none waits behind another.
//! - It repeats each until the next nodes have acknowledged it, and carries it while no way is known.
//! - No promise rests on this: a handshake may be lost, come late, or come twice.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_link::AllLinks;
use rille_types::{BootId, NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::ms;
use rille_wire::{Draft, Handshake, HandshakeItem, Item};

/// The pause before a repeat grows by this much each time, or by a beacon's gap on a slow radio.
const PAUSE_STEP: Duration = ms(80);
const MOST_STEPS: u32 = 25;
/// How many of the neighbours that are nearer to the addressee take a handshake.
const MOST_RELAYS: usize = 2;
/// After so many tries without their acknowledgements, all neighbours do.
const ROUNDS_ON_ONE_WAY: u32 = 4;
/// No further handshake enters a frame that has this many bytes of them.
const FRAME_SHARE: usize = 100;

/// The type, the caller, the robot, its boot, and whether it is the question.
type Topic = (TypeId, NodeId, NodeId, BootId, bool);

#[derive(Default)]
pub struct Courier(BTreeMap<Topic, Parcel>);

struct Parcel {
    handshake: Handshake,
    until: Time,
    holders: NodeSet,
    radios: BTreeMap<usize, Attempts>,
}

/// How far a handshake has been told on one radio.
#[derive(Clone, Copy, Default)]
struct Attempts {
    /// The neighbours that wait for this node's acknowledgement.
    waiting: NodeSet,
    /// Those that are not told again before `repeat_at`.
    told: NodeSet,
    repeat_at: Time,
    rounds: u32,
}

impl Parcel {
    /// The neighbours on a radio that are to take it.
    fn takers(&self, now: Time, links: &AllLinks, radio: usize) -> NodeSet {
        let (kind, addressee) = (self.handshake.kind, self.handshake.addressee());
        if self.holders.contains(addressee) || !links[radio].carries(kind) {
            return NodeSet::EMPTY;
        }
        // Distances outlast a change by half a minute. Whom the neighbours hear is known within seconds.
        let is_near = (links.neighbours.iter())
            .any(|it| it == addressee || links.session(it).hears.contains(addressee));
        let is_stuck = self.radios.get(&radio).is_some_and(|it| it.rounds >= ROUNDS_ON_ONE_WAY);
        let is_guided = !is_stuck && (is_near || !self.handshake.is_flooded);
        let nearer = links.nearer_for(now, kind, addressee).filter(|_| is_guided);
        let relays = nearer.map_or(NodeSet::ANYBODY, |nodes| nodes.iter().take(MOST_RELAYS).collect());
        (links[radio].sharing(kind) & (relays | NodeSet::of(addressee))) - self.holders
    }

    fn due(&self, now: Time, links: &AllLinks, radio: usize, audience: NodeSet) -> Time {
        let attempts = self.radios.get(&radio).copied().unwrap_or_default();
        let takers = self.takers(now, links, radio) & audience;
        let waiting = attempts.waiting & audience & links[radio].neighbours;
        match () {
            () if !(waiting | (takers - attempts.told)).is_empty() => Time::ZERO,
            () if takers.is_empty() => Time::NEVER,
            () => attempts.repeat_at,
        }
    }
}

impl Courier {
    /// Keeps a handshake in place of an older one. Returns whether it is news.
    pub fn hold(&mut self, me: NodeId, handshake: &Handshake, until: Time) -> bool {
        let is_news = self.0.get(&topic(handshake)).is_none_or(|it| it.handshake.serial < handshake.serial);
        if is_news {
            let (holders, radios) = (NodeSet::of(me), BTreeMap::new());
            self.0.insert(topic(handshake), Parcel { handshake: handshake.clone(), until, holders, radios });
        }
        is_news
    }

    /// Takes a neighbour's item. Returns whether it is news for this node as its addressee.
    pub fn hear(&mut self, now: Time, me: NodeId, radio: usize, from: NodeId, item: &HandshakeItem) -> bool {
        let HandshakeItem { handshake, life, holders, takers } = item;
        let is_mine = handshake.addressee() == me;
        let is_news = (is_mine || takers.contains(me)) && self.hold(me, handshake, now + *life);
        if let Some(parcel) = self.0.get_mut(&topic(handshake)) {
            if takers.contains(me) {
                parcel.radios.entry(radio).or_default().waiting.insert(from);
            }
            if parcel.handshake.serial <= handshake.serial {
                parcel.holders |= *holders;
            }
        }
        self.note_answered(handshake);
        is_mine && is_news
    }

    /// An answer shows that its question has arrived.
    fn note_answered(&mut self, answer: &Handshake) {
        let (kind, caller, robot, asker, false) = topic(answer) else { return };
        let question = self.0.get_mut(&(kind, caller, robot, asker, true));
        if let Some(question) = question.filter(|it| it.handshake.serial <= answer.serial) {
            question.holders.insert(caller);
        }
    }

    pub fn handshakes_mut(&mut self) -> impl Iterator<Item = &mut Handshake> {
        self.0.values_mut().map(|parcel| &mut parcel.handshake)
    }

    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, parcel| now < parcel.until);
    }

    /// From when a frame for `audience` is needed.
    pub fn due(&self, now: Time, links: &AllLinks, radio: usize, audience: NodeSet) -> Time {
        self.0.values().map(|parcel| parcel.due(now, links, radio, audience)).fold(Time::NEVER, Time::min)
    }

    pub fn fill(&mut self, now: Time, links: &AllLinks, radio: usize, audience: NodeSet, draft: &mut Draft) {
        let end = draft.size() + FRAME_SHARE;
        for parcel in self.0.values_mut().filter(|parcel| parcel.due(now, links, radio, audience) <= now) {
            let takers = parcel.takers(now, links, radio) & audience;
            let (handshake, life) = (parcel.handshake.clone(), parcel.until.max(now) - now);
            let item = HandshakeItem { handshake, life, holders: parcel.holders, takers };
            if draft.size() >= end || !draft.push(&Item::Handshake(Box::new(item))) {
                return;
            }
            let attempts = parcel.radios.entry(radio).or_default();
            if attempts.repeat_at <= now && !takers.is_empty() {
                attempts.rounds = MOST_STEPS.min(attempts.rounds + 1);
                attempts.repeat_at =
                    now + PAUSE_STEP.max(links[radio].intervals.fast_beacon) * attempts.rounds;
                attempts.told = NodeSet::EMPTY;
            }
            attempts.told |= takers;
            attempts.waiting -= audience;
        }
    }
}

fn topic(handshake: &Handshake) -> Topic {
    (handshake.kind, handshake.caller, handshake.robot, handshake.asker, handshake.past.is_some())
}
