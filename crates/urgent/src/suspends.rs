//! Allows for the error with which a kernel measures a suspend (P5).
//!
//! The clock itself is left alone, since much rests on its never gaining. All that was born before a suspend is made older instead.

use std::time::Duration;

use rille_link::clock::SUSPEND_ERROR;
use rille_store::{Section, Store};
use rille_types::Time;
use rille_wire::Record;

use super::Urgent;

/// The key of a clock's name, its time in suspend and their count, in the section of the running time.
const KEY: &[u8] = &[1];
/// Less is the error of reading that time.
const LEAST_SUSPEND: Duration = Duration::from_millis(10);
/// A node that has not looked at its clock while the host ran for this long may have missed a suspend.
const LONGEST_LOOK_AWAY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Suspends {
    clock: Option<u64>,
    /// The clock's time in suspend that has been allowed for.
    total: Duration,
    /// The kernel's count of them then, if it keeps one.
    count: u32,
    /// When this boot has noticed some, and how many.
    noticed: Vec<(Time, u32)>,
    /// When this boot last looked.
    looked: Option<Time>,
}

impl Suspends {
    pub(super) fn load(store: &Store, clock: Option<u64>) -> Self {
        let saved: Option<((Option<u64>, _), _)> = store.load_extended(Section::UrgentBoots, KEY);
        let ((_, total), count) = saved.filter(|((name, _), _)| *name == clock).unwrap_or_default();
        Self { clock, total, count, noticed: Vec::new(), looked: None }
    }

    /// The most suspends that can have been mismeasured since the last call. A kernel that errs by a second counts in seconds.
    fn count_new(&mut self, now: Time, total: Duration, count: impl FnOnce() -> Option<u32>) -> u32 {
        let (looked, grown) = (self.looked.replace(now), total.saturating_sub(self.total));
        if grown < LEAST_SUSPEND {
            return 0;
        }
        self.total = total;
        let most = match count() {
            Some(count) => count.saturating_sub(std::mem::replace(&mut self.count, count)),
            None if looked.is_some_and(|looked| now <= looked + grown + LONGEST_LOOK_AWAY) => 1,
            None => u32::MAX,
        };
        let new = most.clamp(1, errors_in(grown));
        self.noticed.push((now, new));
        new
    }

    /// Whether another boot's times mean the same here.
    pub(super) fn match_those(&self, other: &Self) -> bool {
        self.clock.is_some() && self.clock == other.clock && self.total < other.total + LEAST_SUSPEND
    }

    /// The most that the clock can have missed since `time`. A boot's first count can have suspends from before that.
    pub(super) fn error_since(&self, time: Time) -> Duration {
        let later = self.noticed.iter().rev().take_while(|(at, _)| time < *at);
        later.map(|&(at, count)| SUSPEND_ERROR * count.min(errors_in(at - time))).sum()
    }
}

pub(super) fn age(record: &mut Record, error: Duration) {
    record.expires = record.expires.map(|expires| expires - error);
}

impl Urgent {
    /// Takes the clock's `total` time in suspend. If that has grown, it asks for the kernel's `count` of suspends. Returns how many
    /// new ones it has allowed for.
    pub fn follow_suspends(
        &mut self,
        now: Time,
        store: &mut Store,
        total: Duration,
        count: impl FnOnce() -> Option<u32>,
    ) -> u32 {
        let new = self.suspends.count_new(now, total, count);
        if new == 0 {
            return 0;
        }
        store.save(Section::UrgentBoots, KEY, &((self.suspends.clock, total), self.suspends.count));
        let error = SUSPEND_ERROR * new;
        store.age_births(error);
        self.dating.count_suspends(now, store, new);
        for part in self.feeds.iter_mut().flat_map(|feed| &mut feed.parts) {
            part.born -= error.as_micros() as i64;
            part.expires = part.expires - error;
        }
        let records = self.board.records_mut().chain(self.staged.iter_mut().map(|post| &mut post.record));
        records.for_each(|record| age(record, error));
        let longest = self.schema.ids().filter_map(|kind| Some(self.schema[kind].limits?.expiry)).max();
        for _ in 0..new.min(errors_in(longest.unwrap_or_default())) {
            self.thinning.values_mut().for_each(|thinning| thinning.age());
            self.revivals.age();
            self.copies.age(store);
        }
        new
    }
}

/// How many suspends' errors cover `span`.
fn errors_in(span: Duration) -> u32 {
    span.div_duration_f64(SUSPEND_ERROR).ceil() as u32
}
