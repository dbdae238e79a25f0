//! Finds out whether the radio is *serial*: it keeps hidden nodes apart by itself, as one with its own schedule does.
//!
//! A hub hears two nodes that do not hear each other. On a serial radio it often sees one's frame wait for the other's, and
//! then follow it at once. Where frames collide, the second would have left without waiting. Hubs tell their neighbours.
//!
//! A radio is never taken for serial against the recent word of a hub in range.
//!
//! Invariant: no pair counts for more than one in [`PAIRS`], so a few chance ones never drop the guards.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::intervals::ms;

/// Two frames are a pair if the second begins within a cell of the first's end.
const PAIR_GAP: Duration = ms(13);
/// It has waited for the first if it was handed over this long before that ended, and began this close to the end. With more
/// jitter than that, slots stay guarded.
const LEAST_WAIT: Duration = ms(1);
const MOST_GAP: Duration = Duration::from_micros(500);
/// The share of such waits covers about this many pairs of hidden nodes' frames.
const PAIRS: u32 = 50;
/// Above the first share the radio is serial, and below the second it may not be. A serial one was measured at 0.23 between
/// guarded slots and 0.5 between open ones. One with collisions was at 0.003, and up to 0.07 if it was taken for serial.
const SERIAL_SHARE: f64 = 0.12;
const PARALLEL_SHARE: f64 = 0.04;
/// A hub's word for a serial radio outlasts a short outage of its link. Its word against one is repeated in each home frame.
const SERIAL_WORD_TIME: Duration = ms(10_000);
const PARALLEL_WORD_TIME: Duration = ms(1500);

#[derive(Default)]
pub struct Serial {
    /// The last frame's sender, the nodes that it hears, and when the frame ended.
    last: Option<(NodeId, NodeSet, Time)>,
    /// The pairs that have yet to count: when, their senders, and whether the second has waited.
    uncounted: VecDeque<(Time, NodeId, NodeId, bool)>,
    share: f64,
    pairs: u32,
    /// Until when the hubs' words count.
    serial_until: Time,
    parallel_until: Time,
}

impl Serial {
    pub fn check_invariants(&self) {
        let Self { share, pairs, .. } = *self;
        assert!(
            (0.0..=f64::from(pairs) / f64::from(PAIRS)).contains(&share),
            "{share} of {pairs} pairs have waited"
        );
    }

    /// Notes a frame that took `air` after it had waited for `wait`, and whose sender `hears` these nodes.
    pub fn hear(&mut self, from: NodeId, hears: NodeSet, arrived: Time, air: Duration, wait: Duration) {
        let start = arrived - air;
        let Some((other, its_hears, end)) = self.last.replace((from, hears, arrived)) else { return };
        if other == from || hears.contains(other) || its_hears.contains(from) || start > end + PAIR_GAP {
            return;
        }
        let has_waited = start - wait + LEAST_WAIT < end && start < end + MOST_GAP && end < start + MOST_GAP;
        self.uncounted.push_back((arrived, from, other, has_waited));
    }

    /// Counts the pairs up to `until`, if their senders still `are_hidden` from each other.
    pub fn count(&mut self, until: Time, are_hidden: impl Fn(NodeId, NodeId) -> bool) {
        let due = self.uncounted.iter().take_while(|pair| pair.0 <= until).count();
        for (_, _, _, has_waited) in self.uncounted.drain(..due).filter(|pair| are_hidden(pair.1, pair.2)) {
            self.share += (f64::from(has_waited) - self.share) / f64::from(PAIRS);
            self.pairs = PAIRS.min(self.pairs + 1);
        }
    }

    /// Whether the radio is serial, if this node has seen enough to tell.
    pub fn seen(&self) -> Option<bool> {
        let is_serial = self.share > SERIAL_SHARE;
        (is_serial || self.pairs == PAIRS && self.share < PARALLEL_SHARE).then_some(is_serial)
    }

    /// Notes what a neighbour has seen.
    pub fn hear_of(&mut self, now: Time, is_serial: Option<bool>) {
        match is_serial {
            Some(true) => self.serial_until = now + SERIAL_WORD_TIME,
            Some(false) => self.parallel_until = now + PARALLEL_WORD_TIME,
            None => {}
        }
    }

    /// Whether the radio is taken to be serial.
    pub fn holds(&self, now: Time) -> bool {
        now >= self.parallel_until && self.seen().unwrap_or(now < self.serial_until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Has a hub hear two hidden nodes in turn, whose frames take 10 ms after `wait` and come `period` apart.
    fn listen(hub: &mut Serial, now: &mut Time, period: u64, wait: u64) {
        for frame in 0..200 {
            *now += ms(period);
            hub.hear(NodeId(frame % 2), NodeSet::of(NodeId(2)), *now, ms(10), ms(wait));
        }
        hub.count(*now, |_, _| true);
    }

    #[test]
    fn a_hub_follows_what_the_radio_does() {
        let (mut hub, mut now) = (Serial::default(), Time::ZERO + ms(100));
        assert_eq!(hub.seen(), None);
        listen(&mut hub, &mut now, 10, 5);
        assert!(hub.holds(now));
        // Frames that merely touch have not waited, and those that have waited for others do not touch.
        for (period, wait) in [(10, 0), (13, 5)] {
            listen(&mut hub, &mut now, period, wait);
            assert_eq!(hub.seen(), Some(false));
        }
    }

    #[test]
    fn nodes_that_were_only_meeting_show_no_serial_radio() {
        let mut hub = Serial::default();
        for frame in 0..200 {
            let arrived = Time::ZERO + ms(100 + u64::from(frame) * 10);
            hub.hear(NodeId(frame % 2), NodeSet::of(NodeId(2)), arrived, ms(10), ms(5));
        }
        hub.count(Time::NEVER, |_, _| false);
        assert_eq!(hub.seen(), None);
    }

    #[test]
    fn a_word_against_a_serial_radio_beats_one_for_it() {
        let (mut edge, now) = (Serial::default(), Time::ZERO + ms(100));
        edge.hear_of(now, Some(false));
        edge.hear_of(now, Some(true));
        assert!(
            !edge.holds(now) && edge.holds(now + PARALLEL_WORD_TIME) && !edge.holds(now + SERIAL_WORD_TIME)
        );
    }
}
