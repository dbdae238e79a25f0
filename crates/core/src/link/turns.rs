//! Decides whose bulk frame is next, without a token.
//!
//! Each node holds a ticket, and the lowest goes first. A turn raises the ticket by a step that is the shorter the
//! more the node's bulk is worth. Frames carry their sender's ticket, so every listener knows how many turns come
//! before its own, and sends as those end. A frame that is lost, or a node that dies, costs one turn's time.

use rille_types::{NodeId, NodeSet};

use crate::tempo::knob;
use crate::wire::Bid;

/// The step of the node with the best offer.
const STEP: f32 = 16.0;
/// A bid's worth rises by this much each time that the value doubles.
const WORTH_PER_DOUBLING: f32 = 12.0;

#[derive(Clone, Copy, Default)]
struct Place {
    ticket: u16,
    worth: u8,
    step: u16,
}

pub struct Turns {
    me: NodeId,
    places: [Place; 32],
    /// The neighbours that want turns.
    rivals: NodeSet,
    /// The binary logarithm of what a byte of this node's bulk has lately been worth.
    value: f32,
    /// The turns before this node's next.
    pub ahead: u32,
    /// The turns from one of this node's to the next, on average.
    pub round: f64,
    /// The rivals and this node, each counted by its share of the best one's turns.
    pub crowd: f64,
    pub typical: f64,
    pub strength: f64,
}

/// How far `ticket` is beyond `other`. Tickets wrap around.
fn beyond(ticket: u16, other: u16) -> i32 {
    (ticket.wrapping_sub(other) as i16).into()
}

impl Turns {
    pub fn new(me: NodeId) -> Self {
        let mut turns = Self {
            me,
            places: [Place::default(); 32],
            rivals: NodeSet::EMPTY,
            value: 2.0,
            ahead: 0,
            round: 1.0,
            crowd: 1.0,
            typical: 152.0,
            strength: 1.0,
        };
        turns.note_value(4.0);
        turns
    }

    /// This node's worth and ticket.
    pub fn place(&self) -> (u8, u16) {
        let mine = self.places[self.me.index()];
        (mine.worth, mine.ticket)
    }

    pub fn rivals(&self) -> NodeSet {
        self.rivals
    }

    /// Notes what a byte of the last frame was worth.
    pub fn note_value(&mut self, value: f32) {
        self.value += (value.max(0.01).log2() - self.value) * knob("VEW", 0.3) as f32;
        self.places[self.me.index()].worth =
            (self.value * WORTH_PER_DOUBLING + 128.0).clamp(1.0, 255.0) as u8;
        self.rank();
    }

    pub fn take_turn(&mut self) {
        self.advance(self.me);
        self.rank();
    }

    /// Takes the bid in a frame of `node`, before which there was time for `unheard` turns.
    pub fn hear(&mut self, node: NodeId, bid: Option<Bid>, unheard: u32) {
        self.rivals.remove(node);
        let mine = self.places[self.me.index()].ticket;
        for _ in 0..unheard.min(32) {
            let first =
                self.rivals.iter().min_by_key(|rival| beyond(self.places[rival.index()].ticket, mine));
            first.into_iter().for_each(|rival| self.advance(rival));
        }
        if let Some(Bid { worth, ticket, .. }) = bid {
            self.rivals.insert(node);
            self.places[node.index()] = Place { ticket, worth, step: 0 };
            self.typical += (f64::from(worth) - self.typical) * knob("TYP", 0.001);
            self.weigh();
            self.catch_up(node);
        }
        self.rank();
    }

    pub fn keep(&mut self, neighbours: NodeSet) {
        if !neighbours.covers(self.rivals) {
            self.rivals &= neighbours;
            self.rank();
        }
    }

    fn advance(&mut self, node: NodeId) {
        let place = &mut self.places[node.index()];
        place.ticket = place.ticket.wrapping_add(place.step);
    }

    /// Nobody saves up turns by being idle or away: tickets far behind that of `node` move up.
    fn catch_up(&mut self, node: NodeId) {
        let heard = self.places[node.index()];
        let back = (f64::from(heard.step) * knob("BACK", 2.0) + knob("BACK2", 1.0) * f64::from(STEP)) as u16;
        let least = heard.ticket.wrapping_sub(back);
        for other in (self.rivals | NodeSet::of(self.me)).iter() {
            let ticket = &mut self.places[other.index()].ticket;
            if beyond(*ticket, least) < 0 {
                *ticket = least;
            }
        }
    }

    fn weigh(&mut self) {
        let nodes = self.rivals | NodeSet::of(self.me);
        let best = nodes.iter().map(|node| self.places[node.index()].worth).max().unwrap_or(0);
        let (gamma, most) = (knob("GAMMA", 3.0) as f32, knob("MOST", 24.0) as f32);
        self.crowd = 0.0;
        for node in nodes.iter() {
            let place = &mut self.places[node.index()];
            let rarity = (f32::from(best - place.worth) * gamma / WORTH_PER_DOUBLING).exp2().min(most);
            place.step = (STEP * rarity) as u16;
            self.crowd += f64::from(1.0 / rarity);
        }
        self.strength =
            self.crowd * ((f64::from(best) - self.typical) * knob("ABS", 0.0) / 12.0).clamp(-3.0, 3.0).exp2();
    }

    fn rank(&mut self) {
        self.weigh();
        let mine = self.places[self.me.index()];
        self.round = self.crowd * f64::from(mine.step) / f64::from(STEP);
        let turns_before = |rival: NodeId| {
            let place = self.places[rival.index()];
            let lead = beyond(mine.ticket, place.ticket) + i32::from(rival < self.me);
            (lead.max(0) as u32).div_ceil(place.step.into())
        };
        self.ahead = self.rivals.iter().map(turns_before).sum::<u32>().min((self.round * 3.0) as u32);
    }
}
