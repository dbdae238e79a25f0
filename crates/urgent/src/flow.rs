//! What one time-sensitive type of this node has lately taken of the air.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{DEADLINE, Time};
use rille_wire::AirDemand;

use super::congestion::OfferedLoad;
use super::thinning::VERSION_GAP;

/// A meter that has only begun to rise is taken to show at least this share of its flow, from this many writes on.
const LEAST_FILLED: f64 = 0.15;
const LEAST_WRITES: u64 = 3;

#[derive(Default)]
pub struct Flow {
    pub priority: i32,
    pub offer: OfferedLoad,
    /// Whether it floods, and a neighbour is slow to acknowledge its records.
    pub is_in_arrears: bool,
    pub accepted: Usage,
    /// While writes wait: what that would be with them.
    pub wanted: Option<Usage>,
    /// The share of their coded bytes that deltas have lately saved.
    pub saved_by_deltas: f64,
    pub slow_start: Time,
    /// When its need last began to rise from next to nothing, and the writes since.
    quiet_at: Time,
    writes: u64,
    pub refused_at: Option<Time>,
    pub thinned_at: Option<Time>,
}

/// The air for one copy of each record.
#[derive(Clone, Default)]
pub struct Usage {
    pub needed: Meter,
    pub optional: Meter,
    /// What of the need was taken beyond the flow's limit.
    pub borrowed: Meter,
    /// For each busy key, its last needed version.
    pub slots: BTreeMap<String, Slot>,
}

/// When a needed version leaves, and the air that is paid for it. Until then a newer one can take its place.
#[derive(Clone, Copy)]
pub struct Slot {
    pub at: Time,
    pub paid: Duration,
}

/// A [`Usage`] with one more write, of whose slots it has only those that change.
pub struct Charge<'a> {
    pub needed: Meter,
    pub optional: Meter,
    pub borrowed: Meter,
    pub slots: BTreeMap<&'a str, Slot>,
}

/// A share of the air, averaged over the deadline. A burst that stays within an allowance so crosses in time.
#[derive(Clone, Copy, Default)]
pub struct Meter {
    share: f64,
    at: Time,
}

impl Flow {
    pub fn new(now: Time, priority: i32) -> Self {
        Self { priority, slow_start: now, ..Self::default() }
    }

    pub fn wanted(&self) -> &Usage {
        self.wanted.as_ref().unwrap_or(&self.accepted)
    }

    /// Notes a write that is about to be charged.
    pub fn note_write(&mut self, now: Time) {
        if self.wanted().needed.read(now) < AirDemand::UNIT {
            (self.quiet_at, self.writes) = (now, 0);
        }
        self.writes += 1;
    }

    /// `is_spent`: whether earlier writes are the cause, and not this one's size.
    pub fn note_refusal(&mut self, now: Time, is_spent: bool) {
        self.refused_at = Some(now);
        if is_spent {
            self.offer.note_excess(now);
        }
    }

    /// Whether it has only just begun to write often.
    pub fn is_new(&self, now: Time) -> bool {
        self.writes >= LEAST_WRITES && now < self.quiet_at + DEADLINE * 2
    }

    /// The share of the flow's rate that its meters show as yet.
    pub fn filled(&self, now: Time) -> f64 {
        let age = (now - self.quiet_at).div_duration_f64(DEADLINE);
        if self.writes < LEAST_WRITES { 1.0 } else { (1.0 - (-age).exp()).max(LEAST_FILLED) }
    }

    pub fn sweep(&mut self, now: Time) {
        self.offer.sweep(now);
        for usage in self.wanted.iter_mut().chain([&mut self.accepted]) {
            usage.slots.retain(|_, slot| slot.at + VERSION_GAP > now);
        }
    }
}

impl Usage {
    pub fn charge<'a>(&self) -> Charge<'a> {
        Charge {
            needed: self.needed,
            optional: self.optional,
            borrowed: self.borrowed,
            slots: BTreeMap::new(),
        }
    }

    pub fn take(&mut self, Charge { needed, optional, borrowed, slots }: Charge) {
        (self.needed, self.optional, self.borrowed) = (needed, optional, borrowed);
        self.slots.extend(slots.into_iter().map(|(key, slot)| (key.to_owned(), slot)));
    }
}

impl Meter {
    pub fn read(self, now: Time) -> f64 {
        self.share * (-(now - self.at).div_duration_f64(DEADLINE)).exp()
    }

    pub fn add(&mut self, now: Time, air: Duration) {
        *self = Self { share: self.read(now) + air.div_duration_f64(DEADLINE), at: now };
    }
}
