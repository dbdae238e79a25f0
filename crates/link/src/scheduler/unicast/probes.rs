//! Limits the air for *probes*: frames for a teammate that may be out of range, which pay for every try.
//!
//! P6 covers only the links that are up when a record is written, so it is the record's origin that probes most, for
//! as long as the record can arrive in time. The longer a teammate has gone without a try, the further its probe may go
//! into debt. So further tries for one teammate never use up the air for the first try for another.

use std::time::Duration;

use rille_types::{DEADLINE, NodeId, Time};

use super::VAIN_TRIES;
use crate::scheduler::Tuning;

/// The debt that a probe may run up, for each second in which its addressee has had no frame.
const CREDIT: f64 = 1.5;
/// A node that hears nobody cannot see a queue grow. It has credit only after this many seconds, for first tries.
const BLIND_WAIT: f64 = 0.25;
/// One that gets receipts pays less while they show that its probes delay nothing, since the radio may make fewer tries
/// than was guessed. Each multiplies the price by one of these, within the bounds.
const PRICE_FALL: f64 = 0.93;
const PRICE_RISE: f64 = 1.3;
const LEAST_PRICE: f64 = 0.4;
const MOST_PRICE: f64 = 2.0;
/// While air is not short, each takes the price this much of the way back to one.
const PRICE_FADING: f64 = 0.01;
/// What an answer gives back of the price. The probe has then taken one try, and so has the answer.
const REFUND: f64 = 0.6;
/// The same if no record waited. It is more, so that a team meets within seconds, before its records need that.
const IDLE_REFUND: f64 = 0.8;

/// On a slow radio, probes that no record waits for may take up to this share of the air, to try every teammate in this time.
const MOST_IDLE_SHARE: f64 = 0.15;
const IDLE_ROUND: Duration = Duration::from_secs(12);
/// The share of the air in which one node searches a large team for the few that are running.
const SEARCH_SHARE: f64 = 0.16;

/// Whose record waits for a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    No,
    /// The teammate's, which needs to hear this node first.
    There,
    Here,
}

pub struct PresenceProbes {
    tuning: Tuning,
    /// When the probes so far are paid for: those that no record waits for, and the others.
    paid_at: [Time; 2],
    /// For each node, which of those its last probe was paid from, and what an answer would give back.
    deposits: Vec<(usize, Duration)>,
    price: f64,
    /// Whether a probe has had to wait for air since the last receipt.
    was_short: bool,
}

impl PresenceProbes {
    pub fn new(team_size: usize, tuning: Tuning) -> Self {
        Self {
            tuning,
            paid_at: [Time::ZERO; 2],
            deposits: vec![Default::default(); team_size],
            price: 1.0,
            was_short: false,
        }
    }

    /// From when there is air for a probe of this `weight`, whose addressee last had a frame at `last_sent`.
    pub fn open_at(&self, awaited: Awaited, last_sent: Time, weight: f64, is_blind: bool) -> Time {
        let (since, credit) = match is_blind {
            true => (last_sent + Duration::from_secs_f64(BLIND_WAIT), weight.min(1.0) * CREDIT),
            false => (last_sent, weight * CREDIT),
        };
        let paid_at = self.paid_at[usize::from(awaited != Awaited::No)];
        paid_at - (paid_at - since).div_f64(1.0 + credit).min(DEADLINE).mul_f64(credit)
    }

    /// Pays for a probe, as one of `writers`.
    pub fn pay(
        &mut self,
        now: Time,
        node: NodeId,
        awaited: Awaited,
        air: Duration,
        writers: f64,
        is_blind: bool,
    ) {
        let team_size = self.deposits.len() as f64;
        let (share, refund) = match awaited {
            Awaited::No => {
                let round =
                    air.mul_f64(VAIN_TRIES * team_size * (team_size - 1.0)).div_duration_f64(IDLE_ROUND);
                (round.min(MOST_IDLE_SHARE).max(self.tuning.idle_probe_share) / team_size, IDLE_REFUND)
            }
            Awaited::There => (self.tuning.probe_share / team_size, REFUND),
            Awaited::Here => (self.tuning.probe_share / writers, REFUND),
        };
        let tries = VAIN_TRIES * if is_blind { self.price.max(1.0) } else { self.price };
        let (price, budget) = (air.mul_f64(tries / share), usize::from(awaited != Awaited::No));
        self.was_short |= awaited != Awaited::No && self.paid_at[budget] >= now;
        self.paid_at[budget] = self.paid_at[budget].max(now) + price;
        self.deposits[node.index()] = (budget, price.mul_f64(refund));
    }

    /// Pays for the first probe of a teammate, where hardly any of a large team seem to be running.
    pub fn pay_search(&mut self, now: Time, awaited: Awaited, air: Duration) {
        let paid_at = &mut self.paid_at[usize::from(awaited != Awaited::No)];
        *paid_at = now.max(*paid_at) + air.mul_f64(VAIN_TRIES / SEARCH_SHARE);
    }

    /// Notes that links are back. What the probes of the outage have left in the radio, receipts will show.
    pub fn forgive(&mut self, now: Time) {
        self.paid_at[1] = self.paid_at[1].min(now);
    }

    /// Notes a receipt. `is_crowded`: whether frames wait for longer than they should.
    pub fn take_receipt(&mut self, is_crowded: bool) {
        let factor = match (std::mem::take(&mut self.was_short), is_crowded) {
            (true, true) => PRICE_RISE,
            (true, false) => PRICE_FALL,
            // What was learnt fades, since it may have rested on the other writers' silence.
            (false, _) => self.price.powf(-PRICE_FADING),
        };
        self.price = (self.price * factor).clamp(LEAST_PRICE, MOST_PRICE);
    }

    /// Notes that a node has been heard, so that its last probe was not in vain.
    pub fn refund(&mut self, node: NodeId) {
        let (budget, deposit) = std::mem::take(&mut self.deposits[node.index()]);
        self.paid_at[budget] = self.paid_at[budget] - deposit;
    }
}

#[cfg(test)]
mod tests {
    use rille_wire::intervals::ms;

    use super::*;

    /// Probes `NodeId(1)` as often as there is air for until `until`, and returns how often that was.
    fn chase(probes: &mut PresenceProbes, from: Time, until: Time, is_blind: bool) -> u32 {
        let (mut now, mut count) = (from, 0);
        while now < until {
            probes.pay(now, NodeId(1), Awaited::Here, ms(1), 2.0, is_blind);
            (now, count) = (probes.open_at(Awaited::Here, now, 2.0, is_blind).max(now), count + 1);
        }
        count
    }

    #[test]
    fn probes_keep_to_their_share_and_leave_air_for_a_first_try() {
        for is_blind in [false, true] {
            let (mut probes, start) = (PresenceProbes::new(8, Tuning::DEFAULT), Time::ZERO + ms(1000));
            let end = start + ms(10_000);
            let air = f64::from(chase(&mut probes, start, end, is_blind)) * 0.001 * VAIN_TRIES;
            assert!((air / 10.0 - Tuning::DEFAULT.probe_share / 2.0).abs() < 0.01, "{air}");
            assert!(probes.open_at(Awaited::Here, start, 1.0, is_blind) < end);
        }
    }
}
