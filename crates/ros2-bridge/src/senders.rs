//! Tells which publisher sent each message of a topic, and which of its messages that is.
//!
//! Fast DDS gives the publisher's GID and a sequence number. On Cyclone DDS publishers are *anonymous*: there is no number, and
//! only a handle that the graph does not know, and that differs in each run of the bridge. A message's time then serves as its
//! number, and the time of the last saved message gives its publisher away.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::positions::{Life, Position, Positions, PublisherId};
use crate::rcl::{Gid, Sample};

#[derive(Clone)]
pub struct Message {
    pub position: Position,
    /// Whether its publisher's numbers leave none out.
    pub is_counted: bool,
    /// Nanoseconds on the publisher's wall clock.
    pub time: i64,
    pub payload: Bytes,
}

#[derive(Default)]
pub struct Senders {
    pub are_anonymous: bool,
    /// What earlier runs of the bridge called the anonymous publishers.
    names: BTreeMap<Gid, PublisherId>,
    /// The publishers that the subscription has heard, if it began with their histories.
    heard: Option<BTreeSet<PublisherId>>,
}

impl Senders {
    pub fn new(has_history: bool) -> Self {
        Self { heard: has_history.then(BTreeSet::new), ..Self::default() }
    }

    /// Takes what transient-local publishers have sent to a new subscription. The bridge has `seen` some of it before.
    pub fn histories(&mut self, samples: Vec<Sample>, seen: &Positions) -> Vec<Message> {
        self.heard = Some(BTreeSet::new());
        self.recognise(&samples, seen);
        self.number(samples, |_| None)
    }

    /// Takes messages that come after all that the bridge has `seen`, unless a publisher is back with its history.
    pub fn news(&mut self, samples: Vec<Sample>, seen: &Positions) -> Vec<Message> {
        let back = if self.heard.is_some() { self.recognise(&samples, seen) } else { Vec::new() };
        self.number(samples, |publisher| seen.of(publisher).filter(|_| !back.contains(&publisher)))
    }

    /// Whether an anonymous publisher may be back with its history, of which the rest has yet to come. Only that gives it away.
    pub fn may_be_back(&self, samples: &[Sample], seen: &Positions) -> bool {
        let is_old = |sample: &Sample| {
            let own = seen.of(*self.names.get(&sample.publisher).unwrap_or(&sample.publisher));
            own.or_else(|| seen.iter().map(|it| it.number).max()).is_some_and(|last| sample.time < last)
        };
        self.heard.is_some() && samples.iter().filter(|it| it.number.is_none()).any(is_old)
    }

    /// Gives the anonymous publishers whose last seen message is among the samples.
    fn recognise(&mut self, samples: &[Sample], seen: &Positions) -> Vec<PublisherId> {
        let mut publishers = Vec::new();
        for sample in samples.iter().filter(|it| it.number.is_none()) {
            // While a write is under way, the ledger of version 0.6.0 has a number that is one too low.
            if let Some(known) = seen.iter().find(|it| (it.number..=it.number + 1).contains(&sample.time)) {
                self.names.insert(sample.publisher, known.publisher);
                publishers.push(known.publisher);
            }
        }
        publishers
    }

    /// An anonymous publisher's numbers start above its `floor`.
    ///
    /// Messages that have waited come publisher by publisher. This merges them by the time of their publication.
    fn number(&mut self, samples: Vec<Sample>, floor: impl Fn(PublisherId) -> Option<i64>) -> Vec<Message> {
        let (mut messages, mut last) = (Vec::new(), BTreeMap::new());
        for Sample { payload, publisher, number, time } in samples {
            let publisher = *self.names.get(&publisher).unwrap_or(&publisher);
            self.are_anonymous |= number.is_none();
            self.heard.iter_mut().for_each(|heard| _ = heard.insert(publisher));
            let life = number.map(|number| Life::at(number, time)).unwrap_or_default();
            // A step of the clock must not reorder one publisher's messages, nor make a new one pass for old.
            let before =
                last.get(&publisher).copied().or_else(|| floor(publisher).filter(|_| number.is_none()));
            let time = before.map_or(time, |before: i64| time.max(before + 1));
            last.insert(publisher, time);
            let position = Position { publisher, number: number.unwrap_or(time), place: None, life };
            messages.push(Message { position, is_counted: number.is_some(), time, payload });
        }
        messages.sort_by_key(|message| message.time);
        messages
    }

    /// The publishers that are there, if the graph has `listed` these.
    ///
    /// Anonymous ones are those that have been heard. So when one leaves, only a new subscription can tell who is left.
    pub fn alive(&self, listed: &[Gid]) -> Vec<PublisherId> {
        if self.are_anonymous { self.heard.iter().flatten().copied().collect() } else { listed.to_vec() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn anonymous(messages: &[(u8, i64)]) -> Vec<Sample> {
        let sample = |&(handle, time): &(u8, i64)| Sample {
            payload: Bytes::new(),
            publisher: [handle; 16],
            number: None,
            time,
        };
        messages.iter().map(sample).collect()
    }

    fn positions(messages: Vec<Message>) -> Vec<(u8, i64)> {
        messages.iter().map(|it| (it.position.publisher[0], it.position.number)).collect()
    }

    #[test]
    fn an_anonymous_publisher_keeps_its_name_and_order_across_runs_and_steps_of_the_clock() {
        let (mut senders, mut seen) = (Senders::default(), Positions::default());
        seen.advance(Position { publisher: [1; 16], number: 200, place: None, life: Life::default() });
        let histories = senders.histories(anonymous(&[(7, 100), (7, 200), (8, 150)]), &seen);
        assert_eq!(positions(histories), [(1, 100), (8, 150), (1, 200)]);
        assert!(senders.may_be_back(&anonymous(&[(6, 100)]), &seen));
        assert!(!senders.may_be_back(&anonymous(&[(7, 300)]), &seen));
        assert_eq!(senders.alive(&[[9; 16]]), [[1; 16], [8; 16]]);
        assert_eq!(positions(senders.news(anonymous(&[(7, 50), (7, 60)]), &seen)), [(1, 201), (1, 202)]);
        assert_eq!(positions(senders.news(anonymous(&[(6, 100), (6, 200)]), &seen)), [(1, 100), (1, 200)]);
    }
}
