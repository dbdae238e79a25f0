//! Allows for the error with which a kernel measures a suspend (P5).
//!
//! The clock itself is left alone, since much rests on its never gaining. All that was born before a suspend is made older instead.

use std::time::Duration;

use rille_link::clock::SUSPEND_ERROR;
use rille_store::{Section, Store};
use rille_types::Time;
use rille_wire::Record;

use super::Urgent;

/// The key of a clock's name and its time in suspend, in the section of the running time.
const KEY: &[u8] = &[1];
/// Less is the error of reading that time.
const LEAST_SUSPEND: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub struct Suspends {
    clock: Option<u64>,
    /// The clock's time in suspend that has been allowed for.
    total: Duration,
    /// When the last was noticed.
    ended: Time,
}

impl Suspends {
    pub(super) fn load(store: &Store, clock: Option<u64>) -> Self {
        let saved =
            store.load(Section::UrgentBoots, KEY).filter(|(name, _): &(Option<u64>, _)| *name == clock);
        Self { clock, total: saved.map_or(Duration::ZERO, |(_, total)| total), ended: Time::ZERO }
    }

    /// Whether another boot's times mean the same here.
    pub(super) fn match_those(&self, other: Self) -> bool {
        self.clock.is_some() && self.clock == other.clock && self.total < other.total + LEAST_SUSPEND
    }

    /// Whether there has been one since `time`.
    pub(super) fn follow(&self, time: Time) -> bool {
        time < self.ended
    }
}

pub(super) fn age(record: &mut Record) {
    record.expires = record.expires.map(|expires| expires - SUSPEND_ERROR);
}

impl Urgent {
    /// Takes the clock's `total` time in suspend. Returns whether that shows a new one.
    pub fn follow_suspends(&mut self, now: Time, store: &mut Store, total: Duration) -> bool {
        if total < self.suspends.total + LEAST_SUSPEND {
            return false;
        }
        (self.suspends.total, self.suspends.ended) = (total, now);
        store.save(Section::UrgentBoots, KEY, &(self.suspends.clock, total));
        store.age_births(SUSPEND_ERROR);
        self.dating.count_suspend(now, store);
        for part in self.feeds.iter_mut().flat_map(|feed| &mut feed.parts) {
            part.born -= SUSPEND_ERROR.as_micros() as i64;
            part.expires = part.expires - SUSPEND_ERROR;
        }
        self.board.records_mut().chain(self.staged.iter_mut().map(|post| &mut post.record)).for_each(age);
        self.thinning.values_mut().for_each(|thinning| thinning.age());
        self.revivals.age();
        self.copies.age(store);
        true
    }
}
