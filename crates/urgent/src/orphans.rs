//! Passes on a lasting value that has been called dead, and whose successor has not come: an *orphan*.
//!
//! Parts say which before them are dead, and not what has replaced those. A listener acknowledges them, and may never get the
//! successor once the writer has left. So a node that holds an orphan says that it is alive, and neighbours need it again.
//!
//! Invariant: only a later version of its own key, or its expiry, ends the relaying of a lasting value.

use std::ops::Range;

use rangemap::RangeSet;
use rille_link::Links;
use rille_types::Time;
use rille_wire::{FeedName, PastItem};

use super::Urgent;
use super::feed::Feed;
use super::past::PATIENCE;

/// The ranges of one feed that a round of [inquiries](super::inquiries) names.
const ROUND_RANGES: usize = 4;
/// A neighbour's acknowledgement of an orphan counts once all have been named to it so often.
const LAPS: usize = 3;

#[derive(Default)]
pub struct Orphans {
    /// The orphans as of the last round, and the parts around held ones that have been called dead since.
    known: RangeSet<u64>,
    called_dead: RangeSet<u64>,
    /// Where the next round goes on, and when the last laps began, oldest first.
    next: u64,
    laps: [Time; LAPS + 1],
    /// What neighbours have lately called alive, and until when nobody may call that dead.
    alive: RangeSet<u64>,
    alive_until: Time,
}

impl Feed {
    /// Takes a sender's word that some parts are dead.
    pub(super) fn take_dead(&mut self, now: Time, dead: Range<u64>) {
        if !self.has_lasting_holes() || dead.is_empty() {
            return self.bury(dead);
        }
        if self.position(dead.start) < self.position(dead.end) {
            self.orphans.called_dead.insert(dead.clone());
        }
        if now >= self.orphans.alive_until {
            self.orphans.alive.clear();
        }
        self.orphans.alive.gaps(&dead).collect::<Vec<_>>().into_iter().for_each(|dead| self.bury(dead));
    }

    /// Takes a neighbour's word that it holds them as orphans. They will be orphans here too.
    pub(super) fn take_alive(&mut self, now: Time, parts: Range<u64>) {
        if self.has_lasting_holes() && !self.is_own {
            self.orphans.alive.insert(parts.clone());
            self.orphans.alive_until = now + PATIENCE * 2;
            self.need_again(parts);
        }
    }

    /// Whether `first` starts an orphan that a neighbour which has been in range `since` may still take for dead.
    pub(super) fn is_untold_orphan(&self, links: &Links, first: u64, since: Time) -> bool {
        let Orphans { known, called_dead, alive, laps, .. } = &self.orphans;
        [known, called_dead, alive].iter().any(|parts| parts.contains(&first))
            && laps[0] < since
            && !self.has_writer_near(links)
    }

    /// It then sends the successors.
    fn has_writer_near(&self, links: &Links) -> bool {
        links.neighbours.contains(self.origin) && links.session(self.origin).boot == self.boot
    }

    /// The next orphans in turn, of those whose successors have had a round's time to come.
    fn orphans_in_turn(&mut self, now: Time, links: &Links) -> Vec<Range<u64>> {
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
        let due = &before & &self.orphans.known;
        if due.is_empty() || self.has_writer_near(links) {
            return Vec::new();
        }
        let Orphans { next, laps, .. } = &mut self.orphans;
        if *next == 0 || !due.overlaps(&(*next..u64::MAX)) {
            laps.rotate_left(1);
            (*next, laps[LAPS]) = (0, now);
        }
        let named: Vec<_> = due.overlapping(*next..u64::MAX).take(ROUND_RANGES).cloned().collect();
        *next = named.last().map_or(0, |last| last.end);
        named
    }
}

impl Urgent {
    /// What a round of inquiries says of orphans.
    pub(super) fn orphan_items(&mut self, now: Time, links: &Links) -> Vec<PastItem> {
        let items = |feed: &mut Feed| {
            let name = FeedName { kind: feed.kind, origin: feed.origin, boot: feed.boot };
            let item = move |Range { start, end }| PastItem::Alive { feed: name, start, end };
            feed.orphans_in_turn(now, links).into_iter().map(item)
        };
        self.feeds.iter_mut().filter(|feed| feed.has_lasting_holes()).flat_map(items).collect()
    }
}
