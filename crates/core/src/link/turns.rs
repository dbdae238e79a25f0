//! Keeps the order in which neighbours send bulk, without a token.
//!
//! Each node holds a ticket, and the lowest goes first. A turn is one frame. It raises the ticket by a step that is
//! the shorter the more the node's bulk is worth. Frames carry their sender's ticket, so every listener can count
//! the turns before its own. Listeners that disagree cost one frame of queue or of idle air, and nothing else.

use rille_types::{NodeId, NodeSet};

use crate::wire::{Bid, Rumour};

/// The step of the node with the best offer.
const STEP: u16 = 16;
/// A bid's worth rises by this much each time that the value of a byte doubles, and is this for a value of one.
const WORTH_PER_DOUBLING: f32 = 12.0;
const WORTH_OF_ONE: f32 = 128.0;
/// A node's share of the turns follows this power of its value.
const PREFERENCE: f32 = 2.4;
/// A node's value follows this power of its listeners. That number is known at once and lasts, while what a frame
/// is worth to each of them is a noisy guess.
const LISTENER_POWER: f32 = 2.0;
/// A node that meets fewer teammates than this has no better moment to wait for, and its value is raised to match.
/// Otherwise a hub's poorest repairs would go before the new records of the nodes around it.
const EDGE_CIRCLE: f32 = 3.0;
/// The poorest offer gets one turn for this many of the best. Only a turn shows a node what its offer is worth.
const RAREST: f32 = 24.0;
/// How much the newest frame counts in a node's value.
const VALUE_GAIN: f32 = 0.3;
/// A ticket that is further ahead than this many rounds comes from a group with other tickets.
const MOST_ROUNDS: f64 = 3.0;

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
    /// The binary logarithm of what a byte of this node's bulk has lately been worth to each of its listeners.
    value: f32,
    listeners: f32,
    /// How many teammates it meets, up to [`EDGE_CIRCLE`].
    circle: f32,
    /// The highest worth among the rivals and this node.
    best: u8,
    ahead: u32,
    crowd: f64,
}

/// How far `ticket` is beyond `other`. Tickets wrap around.
fn beyond(ticket: u16, other: u16) -> i32 {
    ticket.wrapping_sub(other).cast_signed().into()
}

/// How many times as many turns a node gets whose worth is higher by `lead`.
fn preference(lead: f32) -> f32 {
    (lead * PREFERENCE / WORTH_PER_DOUBLING).exp2().clamp(RAREST.recip(), RAREST)
}

impl Turns {
    pub fn new(me: NodeId) -> Self {
        let places = [Place::default(); 32];
        let mut turns = Self {
            me,
            places,
            rivals: NodeSet::EMPTY,
            value: 0.0,
            ahead: 0,
            crowd: 1.0,
            listeners: 1.0,
            circle: EDGE_CIRCLE,
            best: 0,
        };
        turns.revalue();
        turns
    }

    pub fn bid(&self, slack: u8, rumour: Option<Rumour>) -> Bid {
        Bid { worth: self.worth(), ticket: self.mine().ticket, slack, rumour }
    }

    pub fn worth(&self) -> u8 {
        self.mine().worth
    }

    /// The turns that a node out of hearing should get for each one of the best node here.
    pub fn share_of(&self, worth: u8) -> f64 {
        f64::from(preference(f32::from(worth) - f32::from(self.best)))
    }

    pub fn has_rivals(&self) -> bool {
        !self.rivals.is_empty()
    }

    /// The turns before this node's next.
    pub fn ahead(&self) -> f64 {
        self.ahead.into()
    }

    /// The turns that must pass after this node's last, whatever the tickets say.
    ///
    /// In an outage nobody else is heard to take a turn, so the count of those ahead stops at its limit.
    pub fn least_gap(&self) -> f64 {
        if self.ahead == self.most_ahead() { self.round() } else { 0.0 }
    }

    fn most_ahead(&self) -> u32 {
        (self.round() * MOST_ROUNDS) as u32
    }

    /// The turns from one of the best node's to its next.
    pub fn crowd(&self) -> f64 {
        self.crowd
    }

    /// The turns from one of this node's to its next.
    pub fn round(&self) -> f64 {
        self.crowd * f64::from(self.mine().step) / f64::from(STEP)
    }

    /// Notes what a byte of this node's last frame was worth.
    pub fn note_value(&mut self, value: f32) {
        self.value += ((value / self.listeners).max(0.01).log2() - self.value) * VALUE_GAIN;
        self.revalue();
    }

    fn revalue(&mut self) {
        let value = self.value + self.listeners.log2() * LISTENER_POWER + (EDGE_CIRCLE / self.circle).log2();
        let worth = value * WORTH_PER_DOUBLING + WORTH_OF_ONE;
        self.places[self.me.index()].worth = worth.clamp(1.0, 255.0) as u8;
        self.weigh();
        self.count_ahead();
    }

    pub fn take_turn(&mut self) {
        self.advance(self.me);
        self.count_ahead();
    }

    /// Takes the bid in a frame of `node`. Before that frame there was time for `unheard` turns, so those who were
    /// first in line have had theirs: their frames were lost, or they are gone.
    pub fn hear(&mut self, node: NodeId, bid: Option<Bid>, unheard: u32) {
        self.rivals.remove(node);
        for _ in 0..unheard.min(32) {
            let place_in_line =
                |rival: &NodeId| beyond(self.places[rival.index()].ticket, self.mine().ticket);
            let Some(first) = self.rivals.iter().min_by_key(place_in_line) else { break };
            self.advance(first);
        }
        if let Some(Bid { worth, ticket, .. }) = bid {
            self.rivals.insert(node);
            self.places[node.index()] = Place { ticket, worth, step: STEP };
        }
        self.weigh();
        if bid.is_some() {
            self.catch_up_with(node);
        }
        self.count_ahead();
    }

    /// Follows the neighbours, which are both the listeners and the possible rivals, and the `usual` ones.
    pub fn keep(&mut self, neighbours: NodeSet, usual: NodeSet) {
        let (listeners, circle) =
            (neighbours.len().max(1) as f32, (usual.len() as f32).clamp(1.0, EDGE_CIRCLE));
        if !neighbours.covers(self.rivals) || (listeners, circle) != (self.listeners, self.circle) {
            self.rivals &= neighbours;
            (self.listeners, self.circle) = (listeners, circle);
            self.revalue();
        }
    }

    fn mine(&self) -> Place {
        self.places[self.me.index()]
    }

    fn advance(&mut self, node: NodeId) {
        let place = &mut self.places[node.index()];
        place.ticket = place.ticket.wrapping_add(place.step);
    }

    /// Nobody saves up turns by being idle or away: tickets far behind that of `node` move up.
    fn catch_up_with(&mut self, node: NodeId) {
        let heard = self.places[node.index()];
        let least = heard.ticket.wrapping_sub(2 * heard.step + STEP);
        for other in (self.rivals | NodeSet::of(self.me)).iter() {
            let ticket = &mut self.places[other.index()].ticket;
            if beyond(*ticket, least) < 0 {
                *ticket = least;
            }
        }
    }

    fn weigh(&mut self) {
        let nodes = self.rivals | NodeSet::of(self.me);
        self.best = nodes.iter().map(|node| self.places[node.index()].worth).max().unwrap_or(0);
        self.crowd = 0.0;
        for node in nodes.iter() {
            let place = &mut self.places[node.index()];
            let rarity = preference(f32::from(self.best - place.worth));
            place.step = (f32::from(STEP) * rarity) as u16;
            self.crowd += f64::from(1.0 / rarity);
        }
    }

    fn count_ahead(&mut self) {
        let turns_first = |rival: NodeId| {
            let place = self.places[rival.index()];
            let lead = beyond(self.mine().ticket, place.ticket) + i32::from(rival < self.me);
            lead.max(0).unsigned_abs().div_ceil(place.step.into())
        };
        self.ahead = self.rivals.iter().map(turns_first).sum::<u32>().min(self.most_ahead());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes whose bytes are worth `values`, after each has heard the others.
    fn team(values: &[f32]) -> Vec<Turns> {
        let mut nodes: Vec<_> = (0..values.len() as u8).map(|node| Turns::new(NodeId(node))).collect();
        for (turns, &value) in nodes.iter_mut().zip(values) {
            (0..50).for_each(|_| turns.note_value(value));
        }
        (0..nodes.len()).for_each(|sender| announce(&mut nodes, sender));
        nodes
    }

    fn announce(nodes: &mut [Turns], sender: usize) {
        let (from, bid) = (nodes[sender].me, nodes[sender].bid(0, None));
        nodes.iter_mut().filter(|node| node.me != from).for_each(|node| node.hear(from, Some(bid), 0));
    }

    #[test]
    fn one_node_is_next_and_shares_follow_worth_while_tickets_wrap() {
        let (mut nodes, mut turns) = (team(&[2.44, 2.44, 1.025]), [0; 3]);
        for _ in 0..17_000 {
            let next: Vec<_> = (0..3).filter(|&node| nodes[node].ahead == 0).collect();
            assert_eq!(next.len(), 1);
            turns[next[0]] += 1;
            nodes[next[0]].take_turn();
            announce(&mut nodes, next[0]);
        }
        assert_eq!(turns, [8000, 8000, 1000]);
    }

    #[test]
    fn a_silent_node_loses_its_turn() {
        let mut nodes = team(&[1.0, 1.0, 1.0]);
        assert_eq!(nodes[2].ahead, 2);
        nodes[1].take_turn();
        let bid = nodes[1].bid(0, None);
        nodes[2].hear(NodeId(1), Some(bid), 1);
        assert_eq!(nodes[2].ahead, 0);
    }
}
