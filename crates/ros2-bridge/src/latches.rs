//! The last message of each publisher of a transient-local `latest` topic, such as `/tf_static`.
//!
//! Each publisher has a *place*, which is a key of the type: `/topic`, `/topic#1` and so on. An empty payload vacates a
//! place. As in ROS, a message goes with its publisher, except that the very last one stays. Teammates publish whatever
//! is written, so only the topic's newest message may move to another place.

use std::collections::BTreeMap;

use bytes::Bytes;

/// Far more than robots have. It bounds the keys, and the writers that teammates make for them.
pub const MAX_PUBLISHERS: usize = 64;

pub fn key(topic: &str, place: usize) -> String {
    if place == 0 { topic.to_owned() } else { format!("{topic}#{place}") }
}

/// The place that `key` stands for, if it is one of the topic's.
pub fn place(topic: &str, key: &str) -> Option<usize> {
    match key.strip_prefix(topic)? {
        "" => Some(0),
        rest => rest.strip_prefix('#')?.parse().ok().filter(|place| (1..MAX_PUBLISHERS).contains(place)),
    }
}

/// The payloads to write, in order, each with its place.
pub type Changes = Vec<(usize, Bytes)>;

pub struct Latches<Publisher> {
    places: BTreeMap<usize, Latch<Publisher>>,
    turns: u64,
}

struct Latch<Publisher> {
    /// `None` if it has gone, or has not been heard in this run.
    publisher: Option<Publisher>,
    message: Bytes,
    /// Counts this run's messages from 1.
    turn: u64,
}

impl<Publisher: Eq> Latches<Publisher> {
    /// `stored`: what an earlier run of the bridge has left in the node.
    pub fn new(stored: BTreeMap<usize, Bytes>) -> Self {
        let latch = |(place, message)| (place, Latch { publisher: None, message, turn: 0 });
        Self { places: stored.into_iter().map(latch).collect(), turns: 0 }
    }

    pub fn put(&mut self, publisher: Publisher, message: Bytes) -> Result<Changes, &'static str> {
        let owner = |place: &usize| self.places.get(place).and_then(|latch| latch.publisher.as_ref());
        let own = self.places.keys().copied().find(|place| owner(place) == Some(&publisher));
        let free = || (0..MAX_PUBLISHERS).find(|place| owner(place).is_none());
        let place = own.or_else(free).ok_or("the topic has too many publishers")?;
        self.turns += 1;
        self.places
            .insert(place, Latch { publisher: Some(publisher), message: message.clone(), turn: self.turns });
        Ok(vec![(place, message)])
    }

    /// Takes a message that has been put before, maybe in an earlier run.
    pub fn put_again(&mut self, publisher: Publisher, message: Bytes) -> Result<Changes, &'static str> {
        if self.places.values().any(|latch| latch.publisher.as_ref() == Some(&publisher)) {
            return Ok(Vec::new());
        }
        match self.places.values_mut().find(|latch| latch.publisher.is_none() && latch.message == message) {
            Some(latch) => latch.publisher = Some(publisher),
            None => return self.put(publisher, message),
        }
        Ok(Vec::new())
    }

    /// Vacates the places of publishers that have gone.
    pub fn retain(&mut self, is_alive: impl Fn(&Publisher) -> bool) -> Changes {
        for latch in self.places.values_mut() {
            latch.publisher.take_if(|publisher| !is_alive(publisher));
        }
        let is_deserted = self.places.values().all(|latch| latch.publisher.is_none());
        let newest = self.places.values().map(|latch| latch.turn).max();
        let gone = |_: &_, latch: &mut Latch<_>| {
            latch.publisher.is_none() && !(is_deserted && Some(latch.turn) == newest)
        };
        let mut changes: Changes =
            self.places.extract_if(.., gone).map(|(place, _)| (place, Bytes::new())).collect();
        // A publisher that was started again beside its predecessor gets the topic's own name.
        if !self.places.contains_key(&0)
            && let Some((place, latch)) =
                self.places.extract_if(.., |_, it| it.turn == self.turns.max(1)).last()
        {
            changes.extend([(0, latch.message.clone()), (place, Bytes::new())]);
            self.places.insert(0, latch);
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn changes<const N: usize>(changes: [(usize, &'static str); N]) -> Changes {
        changes.map(|(place, message)| (place, message.into())).into()
    }

    fn three() -> Latches<char> {
        let mut latches = Latches::new(BTreeMap::new());
        for (publisher, place, message) in
            [('a', 0, "old"), ('b', 1, "lidar"), ('c', 2, "arm"), ('a', 0, "camera")]
        {
            assert_eq!(latches.put(publisher, message.into()), Ok(changes([(place, message)])));
        }
        latches
    }

    #[test]
    fn no_older_message_is_written_again_when_a_publisher_leaves() {
        let mut latches = three();
        assert_eq!(latches.retain(|_| true), []);
        assert_eq!(latches.retain(|&publisher| publisher != 'a'), changes([(0, "")]));
        assert_eq!(latches.retain(|_| false), changes([(1, "")]));
    }

    #[test]
    fn the_last_message_outlives_all_publishers_until_there_is_another() {
        let mut latches = three();
        assert_eq!(latches.retain(|_| false), changes([(1, ""), (2, "")]));
        assert_eq!(latches.put('d', "restarted".into()), Ok(changes([(0, "restarted")])));
    }

    #[test]
    fn a_publisher_that_replaces_the_others_gets_the_first_place() {
        let mut latches = three();
        latches.put('d', "new".into()).unwrap();
        let expected = changes([(0, ""), (1, ""), (2, ""), (0, "new"), (3, "")]);
        assert_eq!(latches.retain(|&publisher| publisher == 'd'), expected);
    }

    #[test]
    fn an_earlier_runs_messages_keep_their_places_and_stay_until_somebody_publishes() {
        let mut latches = Latches::new(changes([(0, "arm"), (1, "lidar")]).into_iter().collect());
        assert_eq!(latches.retain(|_| true), []);
        assert_eq!(latches.put_again('b', "lidar".into()), Ok(Vec::new()));
        assert_eq!(latches.retain(|_| true), changes([(0, "")]));
    }

    #[test]
    fn keys_of_other_topics_are_no_places() {
        let places = ["/tf", "/tf#63", "/tf#64", "/tf#0", "/tf_static", "/tf#x"].map(|key| place("/tf", key));
        assert_eq!(places, [Some(0), Some(63), None, None, None, None]);
    }
}
