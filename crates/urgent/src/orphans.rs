//! Passes on a lasting value that has been called dead, and whose successor has not come: an *orphan*.
//!
//! Parts say which before them are dead, and not what has replaced those. A listener acknowledges them, and may never get the
//! successor once the writer has left. So it tells its neighbours which parts it has taken for dead without having had them.
//! A node that holds one says that it is alive, and its neighbours need it again. A stream's [old copies](super::old_copies)
//! spread in the same way.
//!
//! Invariant: only a later version of its own key, or its expiry, ends the relaying of a lasting value.

use std::ops::Range;

use rangemap::RangeSet;
use rille_link::Links;
use rille_types::{NodeId, Time};
use rille_wire::{FeedName, PastItem};

use super::Urgent;
use super::feed::Feed;
use super::past::PATIENCE;

/// The most ranges that a round of [inquiries](super::inquiries) calls alive, and dead.
pub(super) const ROUND_RANGES: usize = 4;
/// The same where there is air, while a neighbour may not have heard of them all.
const MOST_ROUND_RANGES: usize = 32;
/// A neighbour is taken to have heard of all ranges once they have been named so often.
const LAPS: usize = 3;
/// Of more missed ranges, the newest are forgotten. Those are a busy key's, and soon replaced at every holder.
const MOST_MISSED: usize = 1024;

#[derive(Default)]
pub struct Orphans {
    /// The orphans as of the last round, and the parts around held ones that have been called dead since.
    pub(super) known: RangeSet<u64>,
    called_dead: RangeSet<u64>,
    known_turns: Rotation,
    /// For how many more rounds they count as news, since there have been new ones.
    news_rounds: usize,
    /// What neighbours have lately called alive, and until when nobody may call that dead.
    alive: RangeSet<u64>,
    alive_until: Time,
    /// The parts that were taken for dead without having come, until their successors have. And when the last round found them.
    missed: RangeSet<u64>,
    missed_before: (RangeSet<u64>, Time),
    missed_turns: Rotation,
}

/// Goes round a set of ranges, a few at a time.
#[derive(Default)]
struct Rotation {
    next: u64,
    taken_at: Time,
    /// When the last laps began, oldest first.
    laps: [Time; LAPS + 1],
}

impl Rotation {
    fn take(&mut self, now: Time, parts: &RangeSet<u64>, most: usize) -> Vec<Range<u64>> {
        self.taken_at = now;
        if self.next == 0 || !parts.overlaps(&(self.next..u64::MAX)) {
            self.laps.rotate_left(1);
            (self.next, self.laps[LAPS]) = (0, now);
        }
        let named: Vec<_> = parts.overlapping(self.next..u64::MAX).take(most).cloned().collect();
        self.next = named.last().map_or(0, |last| last.end);
        named
    }

    fn have_reached(&self, links: &Links, neighbour: NodeId) -> bool {
        let session = links.session(neighbour);
        self.laps[0] >= session.opened_at.max(session.heard_since)
    }
}

impl Feed {
    /// Takes the word of a part's sender that others are dead.
    pub(super) fn take_dead(&mut self, now: Time, dead: Range<u64>) {
        if !self.is_lasting || dead.is_empty() {
            return self.bury(dead);
        } else if !self.is_latest {
            let dead = Vec::from_iter(self.orphans.alive.gaps(&dead));
            return dead.into_iter().for_each(|dead| self.bury(dead));
        }
        self.note_called_dead(dead.clone());
        if now >= self.orphans.alive_until {
            self.orphans.alive.clear();
        }
        for dead in self.orphans.alive.gaps(&dead).collect::<Vec<_>>() {
            // A feed of copies calls dead only what another one has.
            let room =
                if self.is_copied() { 0 } else { MOST_MISSED.saturating_sub(self.orphans.missed.len()) };
            for missed in self.holes(&dead).take(room).collect::<Vec<_>>() {
                self.orphans.missed.insert(missed);
                self.orphans.missed_turns = Rotation::default();
            }
            self.bury(dead);
        }
    }

    /// Takes a neighbour's word about some parts: that it holds them as orphans, which they will be here too, or has missed them.
    pub(super) fn take_fate(&mut self, now: Time, parts: Range<u64>, is_alive: bool) {
        if !self.is_lasting || self.is_own {
            return;
        } else if !is_alive {
            return self.note_called_dead(parts);
        }
        self.orphans.alive.insert(parts.clone());
        // A stream's later orphans would pass a hole that is closed too soon.
        self.orphans.alive_until = now + PATIENCE * if self.is_latest { 2 } else { 6 };
        self.need_again(parts);
    }

    /// Takes a stream's parts for dead again once nobody calls them alive, since their holes hold up the later ones.
    pub(super) fn close_unfilled_holes(&mut self, now: Time) {
        if now >= self.orphans.alive_until {
            std::mem::take(&mut self.orphans.alive).into_iter().for_each(|parts| self.fill_holes(parts));
        }
    }

    fn note_called_dead(&mut self, parts: Range<u64>) {
        if self.is_latest && self.position(parts.start) < self.position(parts.end) {
            self.orphans.called_dead.insert(parts);
        }
    }

    /// Whether `first` starts an orphan that a neighbour may still take for dead.
    pub(super) fn is_untold_orphan(&self, links: &Links, first: u64, neighbour: NodeId) -> bool {
        let Orphans { known, called_dead, alive, known_turns, .. } = &self.orphans;
        [known, called_dead, alive].iter().any(|parts| parts.contains(&first))
            && !known_turns.have_reached(links, neighbour)
            && !self.has_writer_near(links)
    }

    /// It then sends the successors.
    fn has_writer_near(&self, links: &Links) -> bool {
        links.neighbours.contains(self.origin) && links.session(self.origin).boot == self.boot
    }

    /// The orphans whose successors have had a round's time to come.
    fn due_orphans(&mut self, now: Time, links: &Links) -> RangeSet<u64> {
        let [before, called_dead] =
            [&mut self.orphans.known, &mut self.orphans.called_dead].map(std::mem::take);
        let suspects = &(&before | &called_dead) | &self.orphans.alive;
        let held =
            suspects.iter().flat_map(|it| self.parts.range(self.position(it.start)..self.position(it.end)));
        let living = held.filter(|part| part.is_live(now) && self.can_pass_on(part));
        self.orphans.known = living.map(|part| part.seq..part.seq + 1).collect();
        if now >= self.orphans.alive_until {
            self.orphans.alive.clear();
        }
        if self.orphans.known.iter().any(|parts| before.gaps(parts).next().is_some()) {
            self.orphans.news_rounds = LAPS;
        }
        if self.has_writer_near(links) { RangeSet::new() } else { &before & &self.orphans.known }
    }

    /// The missed parts, once nothing comes any more that could bring their successors.
    fn due_missed(&mut self, now: Time, links: &Links) -> RangeSet<u64> {
        let (is_near, is_whole) = (self.has_writer_near(links), self.frontier() == self.top());
        let has_sent_all = is_near && links.session(self.origin).heard_at > self.updated + PATIENCE;
        let Orphans { missed, missed_before: (before, found_at), missed_turns, .. } = &mut self.orphans;
        if is_whole && (has_sent_all || self.youngest > found_at.0 as i64) {
            before.iter().for_each(|parts| missed.remove(parts.clone()));
        }
        if before != missed {
            (*before, *found_at) = (missed.clone(), now);
        }
        let is_due = !is_near
            && now > self.updated + PATIENCE
            && !links.neighbours.iter().all(|node| missed_turns.have_reached(links, node));
        if is_due { missed.clone() } else { RangeSet::new() }
    }
}

impl Urgent {
    /// What a round of inquiries says of orphans. The air allows for so many `ranges` of each kind.
    pub(super) fn orphan_items(&mut self, now: Time, links: &Links, ranges: usize) -> Vec<PastItem> {
        let mut due = [Vec::new(), Vec::new()];
        for (index, feed) in self.feeds.iter_mut().enumerate().filter(|(_, feed)| feed.is_lasting) {
            let parts = match feed.is_latest {
                true => [feed.due_missed(now, links), feed.due_orphans(now, links)],
                false if feed.has_writer_near(links) => continue,
                false => [RangeSet::new(), feed.orphans.known.clone()],
            };
            let turns = [&feed.orphans.missed_turns, &feed.orphans.known_turns];
            for (list, (parts, turns)) in due.iter_mut().zip(parts.into_iter().zip(turns)) {
                list.extend((!parts.is_empty()).then_some((turns.taken_at, index, parts)));
            }
        }
        // Other inquiries wait until a round has left, so one feed at a time has its turn.
        let mut items = Vec::new();
        for (list, is_alive) in due.into_iter().zip([false, true]) {
            let Some((_, index, parts)) = list.into_iter().min_by_key(|(at, ..)| *at) else { continue };
            let Feed { kind, origin, boot, ref mut orphans, .. } = self.feeds[index];
            let turns = if is_alive { &mut orphans.known_turns } else { &mut orphans.missed_turns };
            let item = |Range { start, end }| PastItem::Fate {
                feed: FeedName { kind, origin, boot },
                start,
                end,
                is_alive,
            };
            let is_news = is_alive && orphans.news_rounds > 0
                || !links.neighbours.iter().all(|node| turns.have_reached(links, node));
            orphans.news_rounds = orphans.news_rounds.saturating_sub(is_alive.into());
            let most = if is_news { ranges.clamp(ROUND_RANGES, MOST_ROUND_RANGES) } else { ROUND_RANGES };
            items.extend(turns.take(now, &parts, most).into_iter().map(item));
        }
        items
    }
}
