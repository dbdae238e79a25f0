//! A part that waits for a frame, with why and from when.

use rille_types::{NodeSet, Time};

/// Why a part is sent, most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Fresh,
    /// A neighbour has denied it, and it can still arrive in time.
    Repeat,
    /// A neighbour has denied it, and it is too old for P6 or waits behind such a part. New records wait for it.
    Backlog,
    /// A neighbour has not said whether it arrived.
    Guess,
    /// It is another origin's, and a neighbour of both is falling behind.
    Help,
    /// As a backlog, but no record that can still arrive in time waits for it.
    Late,
    /// P6 does not cover it: it is relayed, or an old value.
    Spare,
}

/// A part that may be sent from `at` on.
pub struct Pick {
    pub reason: Purpose,
    pub feed: usize,
    pub part: usize,
    pub at: Time,
    /// From when a repeat is worth a frame of its own, and who is then asked for an answer.
    pub worth_at: Time,
    pub asks: NodeSet,
    /// Whether its neighbour is in such danger of getting it late that bulk should make way.
    pub needs_way: bool,
    /// From when its frame waits neither for a slot nor for the usual back-off.
    pub hasty_at: Time,
    /// Orders parts of one reason: since when a backlog's neighbour has been one, or when a guess was last sent.
    pub waits_since: Time,
    /// If it may not be needed, how many origins share the air for such guesses.
    pub guessers: u32,
}

impl Pick {
    /// Its place in a frame. A repeat that only rides along must not take the room of one that the frame leaves for.
    pub fn rank(&self, now: Time, broadcast: bool) -> (Purpose, bool) {
        let rides = self.worth_at > now
            && (self.reason == Purpose::Guess || self.reason == Purpose::Repeat && broadcast);
        (if rides { Purpose::Guess } else { self.reason }, rides)
    }

    pub fn not_before(self, time: Time) -> Self {
        Self { at: self.at.max(time), worth_at: self.worth_at.max(time), ..self }
    }

    /// One that asks for no frame as a repeat.
    pub fn new(reason: Purpose, feed: usize, part: usize, at: Time) -> Self {
        Self {
            reason,
            feed,
            part,
            at,
            worth_at: Time::NEVER,
            asks: NodeSet::EMPTY,
            needs_way: false,
            hasty_at: Time::NEVER,
            waits_since: Time::ZERO,
            guessers: 0,
        }
    }
}
