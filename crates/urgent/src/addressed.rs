//! Without broadcast, finds what one teammate lacks of this node's records (P6).
//!
//! A part is *needed* until it is sent, and again once the teammate denies it. It then asks for a frame at once. In
//! between it is [`Unacknowledged`], and the scheduler says when to try it again.

use std::time::Duration;

use rille_link::Links;
use rille_link::scheduler::Unacknowledged;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::ms;
use rille_wire::{Draft, Feedback, Item};

use super::feed::{Feed, Held};
use super::pick::{Pick, Purpose};
use super::{DEADLINE, Urgent};

/// A replaced version is finished if at most one in this many of its parts is missing.
const NEARLY_WHOLE: u64 = 4;
/// A node cannot see its radio's queue, and new records would wait behind any more frames of a backlog than this.
const FLIGHT_FRAMES: usize = 8;
/// How long a frame may wait for the channel when teammates begin to flood together.
const FLOOD_QUEUE: Duration = ms(150);
/// Of each feed, this many parts are offered at a time.
const WINDOW: usize = 256;

impl Urgent {
    /// The records that `node` has not acknowledged and can still get in time.
    pub fn unacknowledged(&self, now: Time, links: &Links, node: NodeId) -> Option<Unacknowledged> {
        let (hubs, mut found) = (&self.hubs[links.radio], None::<Unacknowledged>);
        for (_, feed) in self.feeds_for(now, links, node).filter(|(_, feed)| hubs.is_duty(now, feed, node)) {
            let Some(newest) = newest_awaited(now, feed, node) else { continue };
            let awaited = feed.lacking(node).rev().take(WINDOW);
            let awaited =
                awaited.filter(|(_, part)| part.is_live(now) && (!feed.is_latest || part.is_young(now)));
            let (mut born, mut sent, mut unsent) = (newest.born_at(), Time::NEVER, 0);
            for (_, part) in awaited.chain(feed.closing(now, node)) {
                if part.is_young(now) {
                    born = born.min(part.born_at());
                }
                match part.sent[links.link_to(node)] {
                    Time::ZERO => unsent += part.bytes.len(),
                    at => sent = sent.min(at),
                }
            }
            let found = found.get_or_insert(Unacknowledged {
                born,
                sent,
                unsent_frames: 0.0,
                is_for_hub: hubs.is_hub(now, node),
                has_forwarded: false,
            });
            found.has_forwarded |= !feed.is_own && unsent > 0;
            (found.born, found.sent) = (found.born.min(born), found.sent.min(sent));
            // Those that it forwards share a frame.
            found.unsent_frames +=
                if feed.is_own { unsent.div_ceil(links.intervals.frame_bytes) as f64 } else { 0.0 };
        }
        found
    }

    /// Asks the addressee of a frame to say at once what it has. Returns whether that fitted.
    pub fn ask(&mut self, now: Time, links: &Links, audience: NodeSet, draft: &mut Draft) -> bool {
        let room = draft.room();
        self.questions[links.radio].ask(now, audience, false, draft);
        draft.room() < room
    }

    /// Tells the addressee of a frame that bulk should make way, unless it has done so too often.
    pub fn ask_for_way(&self, now: Time, links: &Links, draft: &mut Draft) -> bool {
        self.budgets[links.radio].may_pause(now) && draft.push(&Item::Feedback(Feedback::More))
    }

    /// Whether a large part that is in doubt is more likely to wait in a flood's queue than to be lost. Its frame then only
    /// asks, which takes a fraction of the air.
    pub(super) fn is_queued(&self, now: Time, links: &Links, pick: &Pick) -> bool {
        let feed = &self.feeds[pick.feed];
        pick.reason == Purpose::Guess
            && now < pick.waits_since + FLOOD_QUEUE
            && feed.parts[pick.part].bytes.len() > links.intervals.frame_bytes / 4
            && self.load.is_surging(now, feed.kind)
    }

    /// This node's feeds, and those that it forwards, of the types that `node` has, or may have.
    fn feeds_for(&self, now: Time, links: &Links, node: NodeId) -> impl Iterator<Item = (usize, &Feed)> {
        let session = links.peer(node).session.as_ref().filter(|session| session.kinds.is_known());
        let hubs = &self.hubs[links.radio];
        self.feeds_on(links)
            .filter(move |(_, feed)| feed.is_own || hubs.is_duty(now, feed, node))
            .filter(move |(_, feed)| session.is_none_or(|session| session.kinds.shares(feed.kind)))
    }

    /// Finds the parts for a node that is heard, or is calling.
    pub(super) fn pick_addressed(&self, now: Time, links: &Links, node: NodeId, pick: &mut impl FnMut(Pick)) {
        for (index, feed) in self.feeds_for(now, links, node) {
            let lack = Lack { urgent: self, now, links, node, index, feed };
            match feed.is_latest {
                true => lack.pick_values(pick),
                false => feed.starts(now, node).for_each(|start| lack.pick_stream(start, pick)),
            }
        }
    }
}

/// The newest record that `node` can still get in time. One of a stream that has arrived may wait for an older one.
fn newest_awaited(now: Time, feed: &Feed, node: NodeId) -> Option<&Held> {
    let young = |part: &&Held| part.is_young(now);
    match feed.is_latest {
        true => {
            feed.lacking(node).map(|(_, part)| part).rev().take_while(young).find(|part| part.is_live(now))
        }
        false => feed.parts.back().filter(young).filter(|part| feed.acks[node.index()].frontier <= part.seq),
    }
}

/// What one teammate lacks of one feed.
struct Lack<'a> {
    urgent: &'a Urgent,
    now: Time,
    links: &'a Links,
    node: NodeId,
    index: usize,
    feed: &'a Feed,
}

impl Lack<'_> {
    /// An `all` record waits for every living one before it, so they are all as pressing as the newest.
    fn pick_stream(&self, start: u64, pick: &mut impl FnMut(Pick)) {
        let Self { urgent, now, links, node, feed, .. } = *self;
        let (intervals, budget) = (&links.intervals, &urgent.budgets[links.radio]);
        let living = || feed.owed(now, node, start);
        let mut bytes = 0;
        let can_cross = living().all(|(_, part)| {
            bytes += part.bytes.len();
            self.links.rate(NodeSet::of(node)).bytes_time(bytes) < DEADLINE
        });
        let is_awaited = can_cross && newest_awaited(now, feed, node).is_some();
        let closing = || feed.closing(now, node).filter(|(_, part)| part.seq >= start);
        let wanted = || closing().chain(living()).take(WINDOW);
        let in_flight = wanted().filter(|(_, part)| !self.is_needed(part)).map(|(_, part)| part.bytes.len());
        let mut room = (FLIGHT_FRAMES * intervals.frame_bytes).saturating_sub(in_flight.sum());
        for (place, part) in wanted() {
            if self.is_fresh(part) || !self.is_needed(part) || is_awaited && part.is_young(now) {
                pick(self.pick(place));
            } else if room > 0 && self.links.heard.contains(node) {
                room = room.saturating_sub(part.bytes.len());
                let reason = if is_awaited { Purpose::Backlog } else { Purpose::Late };
                let at = budget.open_at(reason);
                let may_open = is_awaited || self.links.neighbours.contains(node);
                let worth_at = if may_open { at } else { Time::NEVER };
                pick(Pick {
                    worth_at,
                    hasty_at: if is_awaited { now } else { Time::NEVER },
                    ..Pick::new(reason, self.index, place, at)
                });
            }
        }
    }

    /// Each version costs a copy for every teammate, so only the newest is sent.
    fn pick_values(&self, pick: &mut impl FnMut(Pick)) {
        let Self { urgent, now, node, feed, .. } = *self;
        let is_recent = |part: &Held| now < part.arrived + DEADLINE;
        let is_duty = urgent.hubs[self.links.radio].is_duty(now, feed, node);
        let recent: Vec<_> = feed
            .lacking(node)
            .rev()
            .take_while(|(_, part)| is_duty && is_recent(part))
            .take(WINDOW)
            .collect();
        for parts in recent.chunk_by(|(_, a), (_, b)| a.seq - a.index == b.seq - b.index) {
            let first = parts[0].1;
            if first.is_live(now) || parts.len() as u64 * NEARLY_WHOLE <= first.count && now < first.expires {
                parts.iter().for_each(|(place, _)| pick(self.pick(*place)));
            }
        }
        let old = feed.lacking(node).take_while(|(_, part)| !is_recent(part));
        let old = old.filter(|(_, part)| part.is_live(now)).chain(feed.closing(now, node));
        for (place, _) in old.take(WINDOW).filter(|(_, part)| self.is_denied(part)) {
            pick(Pick::new(
                Purpose::Spare,
                self.index,
                place,
                urgent.budgets[self.links.radio].open_at(Purpose::Spare),
            ));
        }
    }

    /// A part that P6 covers. Those in flight go with the next try, the least recently sent first.
    fn pick(&self, place: usize) -> Pick {
        let part = &self.feed.parts[place];
        let from = |reason, at| Pick { worth_at: at, ..Pick::new(reason, self.index, place, at) };
        match () {
            () if self.is_fresh(part) => from(Purpose::Fresh, part.arrived),
            () if self.is_needed(part) => Pick { hasty_at: self.now, ..from(Purpose::Repeat, self.now) },
            () => Pick {
                waits_since: part.sent[self.links.link_to(self.node)],
                ..from(Purpose::Guess, Time::NEVER)
            },
        }
    }

    fn is_fresh(&self, part: &Held) -> bool {
        part.sent[self.links.link_to(self.node)] == Time::ZERO && self.now < part.arrived + DEADLINE
    }

    fn is_needed(&self, part: &Held) -> bool {
        part.sent[self.links.link_to(self.node)] == Time::ZERO || self.is_denied(part)
    }

    fn is_denied(&self, part: &Held) -> bool {
        self.links.neighbours.contains(self.node) && self.feed.is_denied(part, self.links.link_to(self.node))
    }
}
