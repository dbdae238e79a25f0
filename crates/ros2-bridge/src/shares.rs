//! Shares a time-sensitive type's `max_rate` between its publishers, so that a busy one crowds out no other.
//!
//! The node has one token bucket for the type, and would give each token to whichever message comes next. This follows that
//! bucket, and knows whose messages have taken the tokens that it lacks. Those are the publishers' *debts*. The rate pays off all
//! debts equally, and the higher a publisher's debt, the more tokens it must leave for others. So a publisher that asks for less
//! than an equal share gets all it asks for, and the others split the rest.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::positions::PublisherId;

/// The node's bucket holds this many seconds of the rate, and one token more.
const BURST_SECONDS: f64 = 2.0;
/// The tokens to leave for each one owed. One publisher can then use eight ninths of a burst, and the rest covers the
/// difference between this bucket and the node's.
const RESERVE: f64 = 1.0 / 8.0;

pub struct Shares {
    /// Messages a second.
    rate: f64,
    /// In messages. Each is above zero, and together they fit in the bucket.
    debts: BTreeMap<PublisherId, f64>,
    paid_until: Duration,
    /// How many publishers each of the type's topics has.
    publishers: BTreeMap<String, usize>,
}

impl Shares {
    pub fn new(rate: f64) -> Self {
        Self { rate, debts: BTreeMap::new(), paid_until: Duration::ZERO, publishers: BTreeMap::new() }
    }

    /// A node with another rate has restarted, and so has a full bucket.
    pub fn set_rate(&mut self, rate: f64) {
        if std::mem::replace(&mut self.rate, rate).to_bits() != rate.to_bits() {
            self.debts.clear();
        }
    }

    pub fn count_publishers(&mut self, topic: &str, count: usize) {
        self.publishers.insert(topic.into(), count);
    }

    /// Whether a message may go to the node. A publisher that is alone need leave nothing, so the node decides.
    pub fn admit(&mut self, publisher: PublisherId, now: Duration) -> bool {
        self.pay(now);
        let tokens = self.rate * BURST_SECONDS + 1.0 - self.debts.values().sum::<f64>();
        let is_alone = self.publishers.values().sum::<usize>() <= 1;
        let reserve =
            self.debts.get(&publisher).filter(|_| !is_alone).map_or(0.0, |debt| 1.0 + debt * RESERVE);
        let has_token = tokens >= 1.0 + reserve;
        if has_token {
            *self.debts.entry(publisher).or_default() += 1.0;
        }
        has_token || is_alone
    }

    fn pay(&mut self, now: Duration) {
        let mut tokens = now.saturating_sub(self.paid_until).as_secs_f64() * self.rate;
        self.paid_until = self.paid_until.max(now);
        // From the smallest on, so that what it does not need goes to the others.
        let mut debts: Vec<_> = self.debts.values_mut().collect();
        debts.sort_by(|a, b| a.total_cmp(b));
        for (left, debt) in (1..=debts.len()).rev().zip(debts) {
            let payment = debt.min(tokens / left as f64);
            *debt -= payment;
            tokens -= payment;
        }
        self.debts.retain(|_, debt| *debt > 0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The messages a second that each publisher gets through, once the burst is spent.
    fn rates(max_rate: f64, offered: &[f64]) -> Vec<f64> {
        let (from, until) = (100.0, 200.0);
        let mut messages = Vec::new();
        for (index, rate) in offered.iter().enumerate() {
            let times = (0..).map(|count| (count as f64 + 0.137 * index as f64) / rate);
            messages.extend(times.take_while(|time| *time < until).map(|time| (time, index)));
        }
        messages.sort_by(|a, b| a.0.total_cmp(&b.0));
        let (mut shares, mut got) = (Shares::new(max_rate), vec![0.0; offered.len()]);
        shares.count_publishers("/tf", offered.len());
        for (time, index) in messages {
            if shares.admit([index as u8; 16], Duration::from_secs_f64(time)) && time >= from {
                got[index] += 1.0 / (until - from);
            }
        }
        got
    }

    #[test]
    fn slow_publishers_get_all_and_busy_ones_split_the_rest() {
        for (max_rate, offered, fair) in [
            (100.0, [200.0, 20.0, 1.0], [79.0, 20.0, 1.0]),
            (100.0, [1000.0, 60.0, 10.0], [45.0, 45.0, 10.0]),
            (100.0, [70.0, 20.0, 9.0], [70.0, 20.0, 9.0]),
            (2.0, [50.0, 0.5, 0.25], [1.25, 0.5, 0.25]),
        ] {
            let got = rates(max_rate, &offered);
            let is_fair = got.iter().zip(fair).all(|(got, fair)| (got - fair).abs() <= 0.03 * fair);
            assert!(is_fair, "{offered:?} got {got:?}");
        }
    }

    #[test]
    fn a_burst_leaves_room_only_if_there_is_another_publisher() {
        let mut shares = Shares::new(100.0);
        let burst = |shares: &mut Shares, publisher, second| {
            (0..201).filter(|_| shares.admit([publisher; 16], Duration::from_secs(second))).count()
        };
        shares.count_publishers("/alarm", 1);
        assert_eq!(burst(&mut shares, 1, 0), 201);
        shares.count_publishers("/bumper", 1);
        assert_eq!([burst(&mut shares, 1, 3), burst(&mut shares, 2, 3)], [177, 20]);
    }
}
