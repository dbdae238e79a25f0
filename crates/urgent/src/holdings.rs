//! Says what this node has of teammates' feeds, and keeps what they say of theirs.
//!
//! A feed that has lately grown is in every frame, as a rule in one byte. Once it is quiet, each listener is told of it
//! [`TELLINGS`] more times, with its boot, and then no more: the feed is *settled*. So a frame that leaves a feed out
//! repeats the last holding that named the feed's boot, or says that its sender has nothing of it.
//!
//! Invariant: a frame without [`Feedback::Withheld`] has every active feed that is not settled for its listeners.
//!
//! A listener that has missed all of those tellings thinks that this node has less than it does. It sends a part in vain,
//! and is told again.
//!
//! Invariant: where [holes can last](Feed::has_lasting_holes), none is passed off as filled. Of too many islands a holding has those
//! that parts have just come for, and listeners add holdings up.

use std::ops::Range;
use std::time::Duration;

use rangemap::RangeSet;
use rille_link::{Links, Session};
use rille_types::{NodeId, NodeSet, Time, TypeId};
use rille_wire::intervals::ms;
use rille_wire::{Draft, Feedback, Frontier, Holding, Item};

use super::Urgent;
use super::feed::Feed;

/// A [`Frontier::Near`] is taken to be at most this far beyond the newest part known here.
const NEAR_AHEAD: u64 = 32;
const NEAR_MASK: u64 = 0x7f;
/// It is used while the parts held span fewer than this many, times the half seconds since the last came.
const NEAR_SPAN: u64 = 32;
const NEAR_STEP: Duration = ms(500);
/// So it tells of no part that came longer ago than this.
pub const NEAR_TIME: Duration = NEAR_STEP.saturating_mul(NEAR_SPAN as u32);
/// An origin out of range may have restarted, if none of its parts has come for this long.
const UNHEARD_TIME: Duration = ms(2500);
/// A feed is quiet when no part has come for this many fast beacons, which is 2.5 s or more. By then its short holdings
/// have cost about as much as settling it does.
const QUIET_BEACONS: u32 = 20;
/// How often a listener is told of a quiet feed. At 10% loss, one in a thousand misses that.
const TELLINGS: usize = 3;
/// The most islands that a holding lists, for an origin that has asked and otherwise.
const ASKED_ISLANDS: usize = 48;
const USUAL_ISLANDS: usize = 8;
/// A node is *neglected* once it has lacked the same part for this long. The relays that rank first have had several tries by then.
const NEGLECT_TIME: Duration = ms(1000);

/// The holdings for one frame, each with the index of its feed.
pub type Holdings = Vec<(usize, Holding)>;

/// Who has been sent this node's holding of a feed since that last changed.
#[derive(Default)]
pub struct Tellings {
    /// In any form, and with its boot: once, twice and so on.
    once: NodeSet,
    named: [NodeSet; TELLINGS],
}

impl Tellings {
    /// Notes that the holding has changed.
    pub fn change(&mut self) {
        *self = Self::default();
    }

    /// Notes that `node` may not know it.
    pub fn doubt(&mut self, node: NodeId) {
        self.once.remove(node);
        self.named.iter_mut().for_each(|named| named.remove(node));
    }

    fn is_settled(&self, listeners: NodeSet) -> bool {
        self.named[TELLINGS - 1].covers(listeners)
    }

    fn note(&mut self, listeners: NodeSet, holding: &Holding) {
        self.once |= listeners;
        if let Frontier::OfBoot(..) = holding.frontier {
            let mut next = listeners;
            for named in &mut self.named {
                (*named, next) = (*named | next, *named & next);
            }
        }
    }
}

/// The first part that has come, also in vain, between the last two holdings or since. Its sender needs to hear of that place.
#[derive(Default)]
pub struct Focus {
    seq: u64,
    is_untold: bool,
}

impl Focus {
    pub fn note(&mut self, seq: u64) {
        self.seq = if self.is_untold { self.seq.min(seq) } else { seq };
        self.is_untold = true;
    }
}

/// What one node has said that it has of a feed.
#[derive(Clone, Default)]
pub struct FeedAck {
    pub frontier: u64,
    pub islands: Vec<Range<u64>>,
    /// Of the frame that said it.
    stamp: Time,
    /// The first part that has come since its present boot was met. An earlier boot may have had those before.
    pub met_top: u64,
    /// The frontier and the islands of its last holding that named the boot. The others may have been of another feed,
    /// and so count only until the next frame.
    settled: (u64, Vec<Range<u64>>),
    /// Its frontier, if that is behind this node's newest part, and since when it has stood there.
    stall: Option<(u64, Time)>,
    /// The end of the parts that no holder leaves to another: all while it is neglected, and then those that were here by then.
    pub neglected_end: u64,
}

impl FeedAck {
    pub fn is_empty(&self) -> bool {
        self.frontier == 0 && self.islands.is_empty()
    }

    /// Notes whether the frontier that its node has just given has moved. `top` is that of the feed.
    pub fn note_progress(&mut self, session: &Session, top: u64) {
        let stall = self.stall.filter(|(frontier, _)| *frontier == self.frontier);
        let since = stall.map_or(session.heard_at, |(_, since)| since.max(session.since));
        self.stall = (self.frontier < top).then_some((self.frontier, since));
        let is_neglected = self.stall.is_some() && session.heard_at >= since + NEGLECT_TIME;
        self.neglected_end = if is_neglected { u64::MAX } else { self.neglected_end.min(top) };
    }

    pub fn covers(&self, parts: Range<u64>) -> bool {
        let place = self.islands.partition_point(|island| island.end < parts.end);
        parts.end <= self.frontier
            || self.islands.get(place).is_some_and(|island| island.start <= parts.start)
    }

    /// Adds what its node has said earlier of the gaps that its islands leave untold.
    fn recall_untold(&mut self, follows_untold: u64) {
        let (frontier, islands) = &self.settled;
        let known: RangeSet<_> =
            islands.iter().cloned().chain((*frontier > 0).then_some(0..*frontier)).collect();
        let places = (0..self.islands.len().min(64)).filter(|place| follows_untold >> place & 1 == 1);
        // The first part after an island, or the frontier, is missing in any case.
        let gaps = places.map(|place| self.hole(place)).map(|gap| gap.start + 1..gap.end.saturating_sub(1));
        let untold: RangeSet<_> = gaps.filter(|gap| !gap.is_empty()).collect();
        self.islands.extend(known.intersection(&untold));
        self.islands.sort_unstable_by_key(|island| island.start);
    }

    /// The parts just before the island at `place`, or after the last.
    pub fn hole(&self, place: usize) -> Range<u64> {
        let start = place.checked_sub(1).map_or(self.frontier, |before| self.islands[before].end);
        start..self.islands.get(place).map_or(u64::MAX, |island| island.start)
    }
}

impl Urgent {
    /// Forgets what an earlier boot of `node` had.
    pub fn new_session(&mut self, node: NodeId) {
        for feed in &mut self.feeds {
            let met_top = if feed.is_lasting { feed.top() } else { 0 };
            feed.acks[node.index()] = FeedAck { met_top, ..FeedAck::default() };
            feed.covers.fill_to(&self.schema.team, node, Time::ZERO);
        }
    }

    /// What `audience` is to be told. The origins among them that have asked come first.
    pub(super) fn holdings(&self, now: Time, links: &Links, audience: NodeSet) -> Holdings {
        let (askers, listeners) = (self.questions[links.radio].askers(audience), audience & links.heard);
        let is_quiet = |feed: &Feed| now > feed.updated + links.intervals.fast_beacon * QUIET_BEACONS;
        // An acknowledgement that names no boot is taken for the origin's present one. For a lasting type that mistake would outlast
        // the frame: a hole would be given up, or this node called level.
        let has_sibling = |feed: &Feed| {
            let first = self.feeds.partition_point(|it| (it.kind, it.origin) < (feed.kind, feed.origin));
            self.feeds.get(first + 1).is_some_and(|it| (it.kind, it.origin) == (feed.kind, feed.origin))
        };
        let may_be_past = |feed: &Feed| match links.heard.contains(feed.origin) {
            _ if feed.is_outlived(links) => true,
            true => feed.is_lasting && !feed.is_latest && has_sibling(feed),
            false => feed.is_lasting || now > feed.updated + UNHEARD_TIME,
        };
        let asked_islands = (links.intervals.frame_bytes / 8).min(ASKED_ISLANDS);
        let holding = |(index, feed): (usize, &Feed)| {
            let islands = if askers.contains(feed.origin) { asked_islands } else { USUAL_ISLANDS };
            let mut holding =
                holding(now, feed, islands, !(self.questions[links.radio].unsure & audience).is_empty());
            if is_quiet(feed) || may_be_past(feed) || holding.follows_untold > 0 {
                holding.frontier = Frontier::OfBoot(feed.boot_bits(), feed.frontier());
            }
            (index, holding)
        };
        let is_left_out = |feed: &Feed| feed.is_own || is_quiet(feed) && feed.told.is_settled(listeners);
        let mut list: Vec<_> =
            self.feeds_on(links).filter(|(_, feed)| !is_left_out(feed)).map(holding).collect();
        let rotation = self.questions[links.radio].rotation % list.len().max(1);
        list.rotate_left(rotation);
        list.sort_by_key(
            |&(_, Holding { origin, .. })| if askers.contains(origin) { origin.index() } else { usize::MAX },
        );
        list
    }

    /// Adds as many of `holdings` as leave `spare` bytes, and answers those in `audience` that this tells all. What has
    /// changed or is asked for is always sent, and the rest as far as the budget allows.
    pub(super) fn fill_holdings(
        &mut self,
        now: Time,
        links: &Links,
        audience: NodeSet,
        mut holdings: Holdings,
        spare: usize,
        draft: &mut Draft,
    ) {
        let (askers, room) =
            (self.questions[links.radio].askers(audience), draft.room().saturating_sub(spare + 1));
        let (listeners, may_repeat) =
            (audience & links.heard, self.budgets[links.radio].may_repeat_holdings(now));
        let spares_acks = self.parities[links.radio].spares_acks(now);
        let is_needless = |feed: &Feed| {
            !may_repeat && feed.told.once.covers(listeners) || spares_acks && feed.needs_no_ack(now, links)
        };
        let needless = holdings.extract_if(.., |(feed, holding)| {
            !askers.contains(holding.origin) && is_needless(&self.feeds[*feed])
        });
        let mut untold: NodeSet = needless.map(|(_, holding)| holding.origin).collect();
        let (mut bytes, mut told, mut answered) = (0, Vec::<(TypeId, NodeId)>::new(), NodeSet::EMPTY);
        let fits = |(feed, holding): &&(usize, Holding)| {
            let feed = &self.feeds[*feed];
            bytes += holding.bytes();
            // Each further boot of an origin may take an item of its own.
            if told.iter().all(|(kind, _)| *kind != feed.kind) || told.contains(&(feed.kind, feed.origin)) {
                bytes += Feedback::HAS_BYTES + links.intervals.extra_set_bytes;
            }
            told.push((feed.kind, feed.origin));
            if askers.contains(feed.origin) && !answered.contains(feed.origin) {
                answered.insert(feed.origin);
                bytes += Feedback::ANSWER_BYTES;
            }
            bytes <= room
        };
        let count = holdings.iter().take_while(fits).count();
        untold |= holdings.drain(count..).map(|(_, holding)| holding.origin).collect();
        if !untold.is_empty() {
            self.questions[links.radio].rotation += count;
            draft.push(&Item::Feedback(Feedback::Withheld));
        }
        if count > 0 {
            self.questions[links.radio].unsure -= audience;
        }
        let room = draft.room();
        self.push_holdings(listeners, holdings, draft);
        if may_repeat {
            self.budgets[links.radio].pay_holdings(now, room - draft.room());
        }
        self.questions[links.radio].answer(audience - untold, draft);
    }

    /// An item has one type, and each origin once at most.
    fn push_holdings(&mut self, listeners: NodeSet, mut holdings: Holdings, draft: &mut Draft) {
        holdings.sort_by_key(|(feed, _)| *feed);
        let mut items = Vec::<(TypeId, Vec<Holding>)>::new();
        for (feed, holding) in holdings {
            let feed = &mut self.feeds[feed];
            feed.told.note(listeners, &holding);
            feed.focus.is_untold = false;
            let mut of_type = items.iter_mut().filter(|(kind, _)| *kind == feed.kind);
            match of_type.find(|(_, item)| item.last().is_some_and(|last| last.origin < holding.origin)) {
                Some((_, item)) => item.push(holding),
                None => items.push((feed.kind, vec![holding])),
            }
        }
        for (kind, holdings) in items {
            draft.push(&Item::Feedback(Feedback::Has { kind, holdings }));
        }
    }
}

/// What this node has of a feed. Of too many holes it shows the oldest, which are filled first, and the newest.
/// Those between are passed off as filled until their turn comes, or all around them would be sent again.
/// Where that turn may never come, it shows those in [focus](Focus) and the newest, and says nothing of the others.
fn holding(now: Time, feed: &Feed, most_islands: usize, is_exact: bool) -> Holding {
    let frontier = feed.frontier();
    let mut islands: Vec<_> =
        feed.islands().map(|island| island.start - frontier..island.end - frontier).collect();
    let (newest, mut follows_untold) = (most_islands.div_ceil(4), 0);
    if islands.len() > most_islands && feed.has_lasting_holes() {
        let (older, left_out) = (most_islands - newest, islands.len() - most_islands);
        let begun = islands.partition_point(|island| frontier + island.start <= feed.focus.seq);
        let first = begun.saturating_sub(1).min(left_out);
        islands.drain(first + older..left_out + older);
        islands.drain(..first);
        follows_untold = u64::from(first > 0) | u64::from(first < left_out) << older;
    } else if islands.len() > most_islands {
        let middle = most_islands - newest - 1..islands.len() - newest;
        let joined = islands[middle.start].start..islands[middle.end - 1].end;
        islands.splice(middle, [joined]);
    }
    let span = feed.top() - feed.parts.front().map_or(0, |part| part.seq).min(frontier);
    let steps = 1 + ((now - feed.updated).as_millis() / NEAR_STEP.as_millis()) as u64;
    let frontier = match span.saturating_mul(steps) < NEAR_SPAN && !is_exact {
        true => Frontier::Near((frontier & NEAR_MASK) as u8),
        false => Frontier::Exact(frontier),
    };
    Holding { origin: feed.origin, frontier, islands, follows_untold }
}

/// Takes a frame's holding of a feed, or that it has none.
///
/// Returns false if the frontier could stand for several numbers. It is then taken for the lowest, so that a long burst
/// which has not reached the listener never looks as if it had.
pub fn acknowledge(feed: &mut Feed, from: NodeId, holding: Option<&Holding>, stamp: Time) -> bool {
    let (top, oldest, is_own) = (feed.top(), feed.oldest_recent(), feed.is_own);
    let ack = &mut feed.acks[from.index()];
    // A faster radio has overtaken it.
    if stamp < ack.stamp {
        return true;
    }
    ack.stamp = stamp;
    // A listener that has yet to meet this boot tells of an earlier one, whose parts may have higher numbers.
    let is_of_past =
        |holding: &&Holding| matches!(holding.frontier, Frontier::Exact(seq) if is_own && seq > top);
    let Some(holding) = holding.filter(|holding| !is_of_past(holding)) else {
        ack.frontier = ack.settled.0;
        ack.islands.clone_from(&ack.settled.1);
        return true;
    };
    // A node keeps no word of a feed until it has some of it.
    if ack.is_empty() {
        feed.told.doubt(from);
    }
    let mut is_sure = true;
    ack.frontier = match holding.frontier {
        Frontier::Exact(seq) | Frontier::OfBoot(_, seq) => seq,
        Frontier::Near(low) => {
            let highest = top + if is_own { 0 } else { NEAR_AHEAD };
            let most = highest.saturating_sub(highest.wrapping_sub(low.into()) & NEAR_MASK);
            let is_unchanged = ack.frontier > 0 && ack.frontier & NEAR_MASK == u64::from(low);
            let least = if is_unchanged { ack.frontier } else { ack.frontier.max(oldest) };
            let doubt = most.saturating_sub(least.saturating_sub(NEAR_SPAN)) & !NEAR_MASK;
            is_sure = doubt == 0;
            most - doubt
        }
    };
    ack.islands.clear();
    let islands = holding.islands.iter();
    ack.islands.extend(islands.map(|island| ack.frontier + island.start..ack.frontier + island.end));
    if holding.follows_untold > 0 {
        ack.recall_untold(holding.follows_untold);
    }
    if let Frontier::OfBoot(..) = holding.frontier {
        ack.settled = (ack.frontier, ack.islands.clone());
    }
    is_sure
}
