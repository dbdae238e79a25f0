//! Repairs the small records of a crowd without acknowledgements (P6). `journal/parity.md` has the runs.
//!
//! An origin makes a *symbol* of the small new parts in a frame. Home frames carry *parities*: linear combinations of everybody's
//! recent symbols. A listener that lacks `k` symbols solves for them from any `k` parities, so each is a try for every record
//! and every listener. One that [relies](reliance) on that seldom acknowledges busy values, and gets no other tries of symbols.
//!
//! Invariants:
//! - A solved part is what its origin's present boot sent, and is dated by that frame's stamp. It counts as relayed, so it never passes
//!   for its origin's newest.
//! - Nothing counts as acknowledged that has not been. Once a part is too old for P6 it is repaired as any other.

mod reliance;
mod solver;
mod symbols;

use std::collections::VecDeque;
use std::time::Duration;

use rille_link::Links;
use rille_store::Store;
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::ms;
use rille_wire::{Draft, Envelope, Item, Parity, ParityItem, Part, SYMBOL_NUMBERS, SymbolName};
use smallvec::SmallVec;

use self::reliance::{Reliance, Requests};
use self::solver::{Equation, Solver, add_multiple, coefficient};
use self::symbols::{COVER_TIME, LONGEST_WAY, MOST_RECENT, RECENT_TIME, Symbol, Symbols};
use super::Urgent;
use super::feed::{Feed, Held};
use super::receive::PartSource;

/// A parity is as long as its longest symbol, so none has more than this of parts.
const SYMBOL_BYTES: usize = 256;
/// An origin leaves a symbol to parities for this long, and then only if this many nodes that the listener hears have put it in one.
const SPREAD_TIME: Duration = ms(130);
const LEAST_CARRIERS: usize = 3;
/// Busy keys allow a long round while no more than this many nodes need tries. Those then get frames of their own.
const MOST_UNCOVERED: usize = 2;
/// A listener that relies on parities acknowledges busy values this often.
const ACK_GAP: Duration = ms(1000);

/// What a node keeps for one radio.
#[derive(Default)]
pub struct Parities {
    symbols: Symbols,
    solver: Solver,
    reliance: Reliance,
    requests: Requests,
    /// The nodes in range whose small values were busy at this node's last frame.
    pub writers: NodeSet,
    /// This node's recent symbols, the oldest first, and the number of the next.
    own: VecDeque<OwnSymbol>,
    next_number: u8,
    /// The frame that is being filled.
    frame: Option<FrameSymbol>,
    /// The parities that this node owed at this time, and the seed of the last.
    credit: f64,
    credited_at: Time,
    seed: u8,
    acknowledged_at: Time,
}

struct OwnSymbol {
    number: u8,
    at: Time,
    parts: SmallVec<[(TypeId, u64); 2]>,
    /// The nodes whose parities have had it.
    carriers: NodeSet,
}

/// The parts of a frame that make its symbol.
#[derive(Default)]
struct FrameSymbol {
    /// How many parts the frame has, and a bit for the place of each that is in the symbol.
    count: u32,
    places: u8,
    parts: SmallVec<[(TypeId, u64); 2]>,
    bytes: Vec<u8>,
    back: u8,
}

fn is_small(part: &Held) -> bool {
    part.count == 1 && part.bytes.len() <= SYMBOL_BYTES
}

impl Parities {
    pub fn check_invariants(&self) {
        self.solver.check_invariants();
        assert!(self.own.len() <= MOST_RECENT.into(), "numbers of symbols come round too soon");
    }

    /// When a frame must say that this node has ceased to rely on parities.
    pub fn due(&self) -> Time {
        self.reliance.due()
    }

    /// Notes a part that has gone into the frame. `is_new`: whether it is the first copy of a young one of this node's.
    pub fn note_part(&mut self, part: &Part, is_new: bool) {
        let Some(frame) = &mut self.frame else { return };
        let fits = part.count == 1 && frame.bytes.len() + part.bytes.len() <= SYMBOL_BYTES;
        if let Some(place) = 1u8.checked_shl(frame.count).filter(|_| is_new && fits) {
            frame.places |= place;
            frame.parts.push((part.kind, part.seq));
            part.write(&mut frame.bytes);
        }
        frame.count += 1;
    }

    /// Until when `node` needs no tries of a part of this node's.
    pub fn covers_until(&self, links: &Links, node: NodeId, kind: TypeId, part: &Held) -> Time {
        if !(self.requests.reliers & links.neighbours).contains(node) {
            return Time::ZERO;
        }
        // One that has yet to leave is about to be a symbol, or else gets its tries then.
        if part.sent[links.link_to(node)] == Time::ZERO && is_small(part) {
            return Time::NEVER;
        }
        match self.own.iter().rfind(|symbol| symbol.parts.contains(&(kind, part.seq))) {
            Some(symbol) if (symbol.carriers & links.well_heard(node)).len() >= LEAST_CARRIERS => Time::NEVER,
            Some(symbol) => symbol.at + SPREAD_TIME,
            None => Time::ZERO,
        }
    }

    /// Whether `node` needs no help with the newest parts of a teammate's feed.
    pub fn covers(&self, node: NodeId, feed: &Feed) -> bool {
        self.requests.reliers.contains(node) && feed.symbols_end == feed.top()
    }

    /// Whether nearly all the nodes around here rely on parities.
    pub fn serves_most(&self, links: &Links) -> bool {
        let others = (links.neighbours - self.requests.reliers).len() + usize::from(!self.reliance.relies);
        others <= MOST_UNCOVERED && self.requests.strength(links).is_some()
    }

    /// Whether a frame that leaves now may withhold its holdings of the feeds that [need none](Feed::needs_no_ack).
    pub fn spares_acks(&mut self, now: Time) -> bool {
        let spares = self.reliance.relies && now < self.acknowledged_at + ACK_GAP;
        if !spares {
            self.acknowledged_at = now;
        }
        spares
    }

    /// Takes a parity, and returns the symbols that are then solved, of the nodes that are heard.
    fn solve(
        &mut self,
        now: Time,
        links: &Links,
        from: NodeId,
        parity: &Parity,
    ) -> Vec<(SymbolName, Vec<u8>)> {
        // It may have waited on its way or in the host, and its numbers then mean other symbols.
        let made_at = links.session(from).spoke_at - links.session(from).detour * 2;
        if now > made_at + LONGEST_WAY {
            return Vec::new();
        }
        for name in parity.names.iter().filter(|name| name.origin == links.me) {
            let own = self.own.iter_mut().filter(|symbol| symbol.number == name.number);
            own.for_each(|symbol| symbol.carriers.insert(from));
        }
        let symbols = &self.symbols;
        let unknown: SmallVec<[_; 8]> =
            parity.names.iter().filter(|name| symbols.get(now, **name).is_none()).collect();
        let of_heard = unknown.iter().map(|name| **name).filter(|name| links.heard.contains(name.origin));
        self.reliance.note_parity(now, of_heard);
        if unknown.is_empty() {
            return Vec::new();
        }
        let terms = parity.names.iter().map(|name| (*name, coefficient(from, parity.seed, *name))).collect();
        self.solver
            .add(Equation { at: now, terms, body: parity.body.to_vec() }, |name| symbols.get(now, name));
        self.solver.take_solved(|name| links.heard.contains(name.origin))
    }
}

impl Feed {
    /// Whether its origin leaves it to parities, and this node has all of it. A stream is acknowledged while its last record is
    /// young, since the origin would then ask. Values need that only once they have ceased to come.
    pub(super) fn needs_no_ack(&self, now: Time, links: &Links) -> bool {
        self.symbols_end == self.top()
            && self.frontier() == self.top()
            && self.is_latest == (now < self.updated + COVER_TIME)
            && links.heard.contains(self.origin)
    }
}

impl Urgent {
    /// Says whether this node wants parities, and begins the frame's symbol if neighbours do.
    pub(super) fn begin_symbol(&mut self, now: Time, links: &Links, draft: &mut Draft) {
        if !links.intervals.broadcast {
            return;
        }
        let channel = self.budgets[links.radio].channel;
        let busy = self.feeds_on(links).map(|(_, feed)| feed).filter(|feed| {
            feed.is_latest
                && now < feed.updated + channel.round * 3
                && feed.parts.back().is_some_and(is_small)
        });
        let writers = busy.map(|feed| feed.origin).collect::<NodeSet>() & links.heard;
        let parities = &mut self.parities[links.radio];
        parities.writers = writers;
        if let Some(request) = parities.reliance.request(now, links, writers, channel) {
            draft.push(&Item::Parity(request));
        }
        parities.own.retain(|symbol| now < symbol.at + RECENT_TIME);
        // Teammates may still hold the symbols of the boot before, under any number.
        let has_number = parities.own.len() < MOST_RECENT.into() && now > self.born + RECENT_TIME * 2;
        parities.frame =
            (has_number && parities.requests.strength(links).is_some()).then(FrameSymbol::default);
    }

    /// Names the frame's symbol, if it has one.
    pub(super) fn end_symbol(&mut self, now: Time, links: &Links, draft: &mut Draft) {
        let frame = self.parities[links.radio].frame.take();
        let Some(mut frame) = frame.filter(|frame| !frame.parts.is_empty()) else { return };
        let is_of_use = |&(kind, seq): &(TypeId, u64)| {
            let Ok(feed) = self.find_feed(kind, self.me, self.boot).map(|index| &self.feeds[index]) else {
                return false;
            };
            let part = feed.parts.get(feed.position(seq)).filter(|part| part.seq == seq);
            // A version stays of use until its successor has left.
            let is_replaced = |part: &Held| {
                feed.parts
                    .range(feed.position(seq + 1)..)
                    .any(|heir| heir.line == part.line && heir.copies > 0)
            };
            part.is_some_and(|part| {
                part.is_young(now) && (part.is_live(now) || feed.is_latest && !is_replaced(part))
            })
        };
        let Parities { own, next_number: number, .. } = &self.parities[links.radio];
        frame.back = own.iter().skip_while(|symbol| !symbol.parts.iter().any(is_of_use)).count() as u8;
        if draft.push(&Item::Parity(ParityItem::Symbol {
            number: *number,
            back: frame.back,
            parts: frame.places,
        })) {
            self.parities[links.radio].frame = Some(frame);
        }
    }

    /// Adds a parity to a home frame or one with a symbol, if it is this one's turn.
    pub fn fill_parity(&mut self, now: Time, links: &Links, is_home: bool, draft: &mut Draft) {
        let parities = &mut self.parities[links.radio];
        if !is_home && parities.frame.is_none() {
            return;
        }
        let gap = now - std::mem::replace(&mut parities.credited_at, now);
        let Some(strength) = parities.requests.strength(links) else {
            // Nodes begin at different points of their turns.
            parities.credit = (f64::from(self.me.0) * std::f64::consts::SQRT_2).fract();
            return;
        };
        // Fewer frames also lose fewer symbols.
        let rounds = gap.div_duration_f64(self.budgets[links.radio].channel.round);
        parities.credit += (strength * rounds.min(rounds.sqrt())).min(1.0);
        if parities.credit < 1.0 {
            return;
        }
        parities.credit -= 1.0;
        parities.seed = parities.seed.wrapping_add(1);
        let (seed, mut names, mut body) = (parities.seed, Vec::new(), Vec::new());
        for (name, bytes) in parities.symbols.covered(now) {
            names.push(name);
            add_multiple(&mut body, coefficient(self.me, seed, name), bytes);
        }
        if !names.is_empty() {
            draft.push(&Item::Parity(ParityItem::Sum(Parity { seed, names, body: &body })));
        }
    }

    /// Keeps the symbol of the frame that has just been given this envelope.
    pub fn note_sealed(&mut self, now: Time, radio: usize, envelope: Envelope) {
        let parities = &mut self.parities[radio];
        let Some(FrameSymbol { parts, bytes, back, .. }) = parities.frame.take() else { return };
        let number = parities.next_number;
        parities.next_number = (number + 1) % SYMBOL_NUMBERS;
        parities.symbols.keep(now, self.me, Symbol::new(now, envelope, number, back, &bytes));
        parities.own.push_back(OwnSymbol { number, at: now, parts, carriers: NodeSet::EMPTY });
    }

    /// Takes a frame's request, symbol and parity, after its parts.
    pub fn take_parity(
        &mut self,
        now: Time,
        store: &mut Store,
        links: &Links,
        envelope: Envelope,
        items: &[Item],
    ) {
        let mut request = None;
        for item in items {
            match *item {
                Item::Parity(ParityItem::Request { strength, relies }) => request = Some((strength, relies)),
                Item::Parity(ParityItem::Symbol { number, back, parts: places }) => {
                    let parts = items.iter().filter_map(|item| match item {
                        Item::Part(part) => Some(part),
                        _ => None,
                    });
                    let mut bytes = Vec::new();
                    for (_, part) in (0..u8::BITS).zip(parts).filter(|(place, _)| places >> place & 1 == 1) {
                        part.write(&mut bytes);
                        self.note_in_symbol(links, envelope, part);
                    }
                    let symbol =
                        Symbol::new(links.session(envelope.sender).spoke_at, envelope, number, back, &bytes);
                    self.parities[links.radio].symbols.keep(now, envelope.sender, symbol);
                }
                Item::Parity(ParityItem::Sum(ref parity)) => {
                    for (name, bytes) in self.parities[links.radio].solve(now, links, envelope.sender, parity)
                    {
                        self.take_solved(now, store, links, name, &bytes);
                    }
                }
                _ => {}
            }
        }
        let Parities { requests, reliance, symbols, .. } = &mut self.parities[links.radio];
        requests.note(envelope.sender, request);
        reliance.follow(now, |name| symbols.lacks(now, name));
    }

    fn take_solved(&mut self, now: Time, store: &mut Store, links: &Links, name: SymbolName, bytes: &[u8]) {
        let session = links.session(name.origin);
        let newest = Envelope { sender: name.origin, boot: session.boot, stamp: session.stamp };
        let parities = &mut self.parities[links.radio];
        let Some((symbol, envelope, parts)) = Symbol::read(session.spoke_at, newest, name.number, bytes)
        else {
            tracing::debug!(?name, "a solved symbol is wrong");
            parities.solver = Solver::default();
            return;
        };
        tracing::trace!(?name, after = ?(now - symbol.at), "solved");
        parities.symbols.keep(now, name.origin, symbol);
        for part in parts.iter().filter(|part| part.relayed.is_none()) {
            self.take_part(now, store, links, envelope, part, PartSource::Parity);
            self.note_in_symbol(links, envelope, part);
        }
    }

    fn note_in_symbol(&mut self, links: &Links, envelope: Envelope, part: &Part) {
        let kind = links.session(envelope.sender).kinds.ours(&self.schema, part.kind);
        if let Some(Ok(feed)) = kind.map(|kind| self.find_feed(kind, envelope.sender, envelope.boot)) {
            self.feeds[feed].symbols_end = self.feeds[feed].symbols_end.max(part.seq + 1);
        }
    }
}
