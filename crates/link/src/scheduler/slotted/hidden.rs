//! Decides whether there are hidden nodes to guard against.
//!
//! Only a node at the edge can see one: a neighbour hears a node that it does not. It says so in its home frames, and
//! the nodes around follow.
//!
//! Invariant: the evidence is bounded, so guards end about a minute after hidden nodes do.

use std::time::Duration;

use rille_types::Time;

use crate::Links;

/// The evidence fades this many times more slowly than it grows, and is kept up to this many times what it takes. So
/// slots stay guarded for about a minute, and a link that returns finds them so.
const FADING: f64 = 4.0;
const MOST_EVIDENCE: f64 = 16.0;
/// A neighbour's word counts for this long.
const HEARSAY_TIME: Duration = Duration::from_millis(1500);
/// A meeting shows hidden nodes for less than this. Any that last longer are guarded against at once.
const MEETING_TIME: Duration = Duration::from_millis(250);

pub struct Hidden {
    /// The seconds for which hidden nodes have lately been seen, and how many it takes.
    evidence: f64,
    enough: f64,
    /// A node that has just started allows for hidden nodes until it has seen none for this many more seconds.
    caution: f64,
    /// When no hidden node was last seen.
    clear_at: Time,
    hearsay_until: Time,
    updated: Time,
}

impl Hidden {
    pub fn new(enough: f64, now: Time) -> Self {
        Self {
            evidence: 0.0,
            enough,
            caution: enough / 2.0,
            clear_at: now,
            hearsay_until: Time::ZERO,
            updated: now,
        }
    }

    pub fn check_invariants(&self) {
        let Self { evidence, enough, .. } = *self;
        assert!((0.0..=enough * MOST_EVIDENCE).contains(&evidence), "{evidence} s of hidden nodes");
    }

    /// Follows the links and the time. Returns whether slots must be guarded.
    pub fn advance(&mut self, now: Time, links: &Links) -> bool {
        let elapsed = (now - std::mem::replace(&mut self.updated, now)).as_secs_f64();
        if links.has_hidden(now) {
            self.evidence = (self.evidence + elapsed).min(self.enough * MOST_EVIDENCE);
        } else {
            self.clear_at = now;
            if !links.neighbours.is_empty() {
                self.evidence = (self.evidence - elapsed / FADING).max(0.0);
                self.caution -= elapsed;
            }
        }
        self.is_seen() || self.caution > 0.0 || now < self.hearsay_until
    }

    /// Whether this node has seen hidden nodes itself.
    pub fn is_seen(&self) -> bool {
        self.evidence > self.enough || self.updated > self.clear_at + MEETING_TIME
    }

    /// Notes that a neighbour has.
    pub fn hear_of(&mut self, now: Time) {
        self.hearsay_until = now + HEARSAY_TIME;
    }
}
