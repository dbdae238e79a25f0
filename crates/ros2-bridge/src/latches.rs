//! The last message of each publisher of a transient-local `latest` topic, such as `/tf_static`.
//!
//! Each publisher has a *place*, which is a key of the type: `/topic`, `/topic#1` and so on. An empty payload vacates a
//! place. As in ROS, a message goes with its publisher, except that the very last one stays. Teammates publish whatever
//! is written, so only the topic's newest message may move to another place.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::positions::{Position, Positions, PublisherId};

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

/// The topic's places that a deletion is of.
pub fn deleted_places(topic: &str, deletion: &rille_client::Deletion) -> Vec<usize> {
    (0..MAX_PUBLISHERS).filter(|place| deletion.removes(&key(topic, *place), 0)).collect()
}

/// A payload to write.
#[derive(Clone, Debug, Default)]
pub struct Change {
    pub place: usize,
    pub payload: Bytes,
    /// Of the message that comes or goes, if its publisher is known.
    pub position: Option<Position>,
    /// The place that the message moves from. If it has been deleted there, it must not come back.
    pub from: Option<usize>,
    /// The message that goes, if it is the topic's newest and [may come back](crate::withdrawn).
    pub withdraws: Option<Bytes>,
}

pub struct Latches {
    places: BTreeMap<usize, Latch>,
    turns: u64,
    /// The topic's newest message, if its publisher has left before others. Those may have crashed long before.
    withdrawn: Option<Latch>,
}

#[derive(Clone, Default)]
struct Latch {
    /// `None` if the state directory does not have it.
    position: Option<Position>,
    is_alive: bool,
    /// Empty if neither the node nor the publisher has shown it to this run.
    message: Bytes,
    /// Counts the messages of known publishers from 1.
    turn: u64,
}

impl Latch {
    fn is_of(&self, publisher: PublisherId) -> bool {
        self.position.is_some_and(|position| position.publisher == publisher)
    }

    fn written_to(&self, place: usize, from: Option<usize>) -> Change {
        let position = self.position.map(|position| Position { place: Some(place), ..position });
        Change { place, payload: self.message.clone(), position, from, withdraws: None }
    }
}

impl Latches {
    /// An earlier run of the bridge has `saved` these positions, and the node has `stored` these messages.
    pub fn new(saved: &Positions, stored: BTreeMap<usize, Bytes>) -> Self {
        let latch = |(place, message)| (place, Latch { message, ..Latch::default() });
        let mut latches = Self { places: stored.into_iter().map(latch).collect(), turns: 0, withdrawn: None };
        for position in saved.iter() {
            // A withdrawn message may have been the newest.
            latches.turns += 1;
            let Some(place) = position.place else { continue };
            let latch = latches.places.entry(place).or_default();
            (latch.position, latch.is_alive, latch.turn) = (Some(position), true, latches.turns);
        }
        latches
    }

    /// Takes the topic's newest message, which an earlier run has withdrawn.
    pub fn recall_withdrawn(&mut self, position: Position, message: Bytes) {
        self.withdrawn = Some(Latch { position: Some(position), is_alive: false, message, turn: self.turns });
    }

    pub fn put(&mut self, position: Position, message: Bytes) -> Result<Change, &'static str> {
        let own =
            self.places.iter().find(|(_, latch)| latch.is_of(position.publisher)).map(|(place, _)| *place);
        let free =
            || (0..MAX_PUBLISHERS).find(|place| self.places.get(place).is_none_or(|latch| !latch.is_alive));
        let place = own.or_else(free).ok_or("the topic has too many publishers")?;
        self.turns += 1;
        let latch = Latch { position: Some(position), is_alive: true, message, turn: self.turns };
        Ok(self.places.entry(place).insert_entry(latch).get().written_to(place, None))
    }

    /// Gives a place to an older message: one that was overtaken, or whose publisher was taken for gone.
    ///
    /// Teammates publish it, so the topic's newest message follows it.
    pub fn restore(&mut self, position: Position, message: Bytes) -> Result<Vec<Change>, &'static str> {
        let newest = self.turns.max(1);
        let mut changes = vec![self.put(position, message)?];
        let is_newer =
            |it: &Latch| it.turn == newest && !it.is_of(position.publisher) && !it.message.is_empty();
        if let Some((&place, latch)) = self.places.iter_mut().find(|(_, latch)| is_newer(latch)) {
            self.turns += 1;
            latch.turn = self.turns;
            changes.push(latch.written_to(place, Some(place)));
        }
        Ok(changes)
    }

    pub fn has_place(&self, publisher: PublisherId) -> bool {
        self.places.values().any(|latch| latch.is_of(publisher))
    }

    /// Takes a publisher's last message once more, since the node may not have shown it. Says whether it has a place.
    pub fn recall(&mut self, publisher: PublisherId, message: &Bytes) -> bool {
        let latch = self.places.values_mut().find(|latch| latch.is_of(publisher));
        latch.map(|latch| latch.message.clone_from(message)).is_some()
    }

    /// Vacates the places of publishers that are not `alive`.
    pub fn retain(&mut self, alive: &[PublisherId]) -> Vec<Change> {
        for latch in self.places.values_mut() {
            latch.is_alive = alive.iter().any(|&publisher| latch.is_of(publisher));
        }
        let is_deserted = !self.places.values().any(|latch| latch.is_alive);
        let is_newest = |latch: &Latch| latch.turn == self.turns.max(1) && !latch.message.is_empty();
        let mut changes = Vec::new();
        if !is_deserted {
            let leaving = self.places.values().find(|latch| is_newest(latch) && !latch.is_alive);
            self.withdrawn = leaving.cloned().or(self.withdrawn.take()).filter(is_newest);
        } else if let Some(latch) = self.withdrawn.take().filter(is_newest)
            && let Some(&place) = self.places.keys().next()
        {
            changes.push(latch.written_to(0, Some(place)));
            self.places.insert(0, latch);
        }
        let newest = self.places.values().map(|latch| latch.turn).max();
        let gone = |_: &_, latch: &mut Latch| !(latch.is_alive || is_deserted && Some(latch.turn) == newest);
        let vacate = |(place, latch): (usize, Latch)| {
            let position = latch.position.map(|position| Position { place: None, ..position });
            let withdraws = is_newest(&latch).then_some(latch.message);
            Change {
                place,
                position,
                from: withdraws.as_ref().and(Some(place)),
                withdraws,
                ..Change::default()
            }
        };
        changes.extend(self.places.extract_if(.., gone).map(vacate));
        // A publisher that was started again beside its predecessor gets the topic's own name.
        if !self.places.contains_key(&0)
            && let Some((place, latch)) = self
                .places
                .extract_if(.., |_, it| it.turn == self.turns.max(1) && !it.message.is_empty())
                .last()
        {
            changes.extend([latch.written_to(0, Some(place)), Change { place, ..Change::default() }]);
            self.places.insert(0, latch);
        }
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(latches: &mut Latches, publisher: u8, message: &'static str) -> Change {
        let position =
            Position { publisher: [publisher; 16], number: 1, place: None, life: Default::default() };
        latches.put(position, message.into()).unwrap()
    }

    fn text(change: Change) -> String {
        format!("{}={}", change.place, String::from_utf8_lossy(&change.payload))
    }

    fn retain(latches: &mut Latches, alive: &[u8]) -> Vec<String> {
        let alive: Vec<_> = alive.iter().map(|&publisher| [publisher; 16]).collect();
        latches.retain(&alive).into_iter().map(text).collect()
    }

    /// Three publishers' places, in the run that made them and in the next.
    fn three() -> [Latches; 2] {
        let (mut saved, mut stored) = (Positions::default(), BTreeMap::new());
        let mut latches = Latches::new(&saved, stored.clone());
        for (publisher, place, message) in
            [(b'a', 0, "old"), (b'b', 1, "lidar"), (b'c', 2, "arm"), (b'a', 0, "camera")]
        {
            let change = put(&mut latches, publisher, message);
            assert_eq!(change.place, place);
            saved.extend(change.position);
            stored.insert(place, change.payload);
        }
        [latches, Latches::new(&saved, stored)]
    }

    #[test]
    fn no_older_message_is_written_again_when_a_publisher_leaves() {
        for mut latches in three() {
            assert_eq!(retain(&mut latches, b"abc"), [""; 0]);
            assert_eq!(retain(&mut latches, b"bc"), ["0="]);
            assert_eq!(retain(&mut latches, b""), ["0=camera", "1=", "2="]);
        }
    }

    #[test]
    fn a_restart_does_not_make_an_older_message_the_newest() {
        let mut saved = Positions::default();
        let mut latches = Latches::new(&saved, BTreeMap::new());
        for (publisher, message) in [(b'a', "old"), (b'b', "lidar"), (b'a', "camera")] {
            saved.extend(put(&mut latches, publisher, message).position);
        }
        saved.extend(latches.retain(&[[b'b'; 16]]).into_iter().filter_map(|change| change.position));
        assert_eq!(retain(&mut Latches::new(&saved, [(1, "lidar".into())].into()), b"b"), [""; 0]);
    }

    #[test]
    fn the_last_message_outlives_all_publishers_until_there_is_another() {
        for mut latches in three() {
            assert_eq!(retain(&mut latches, b""), ["1=", "2="]);
            assert_eq!(put(&mut latches, b'd', "restarted").place, 0);
        }
    }

    #[test]
    fn a_publisher_that_replaces_the_others_gets_the_first_place() {
        for mut latches in three() {
            assert_eq!(put(&mut latches, b'd', "new").place, 3);
            assert_eq!(retain(&mut latches, b"d"), ["0=", "1=", "2=", "0=new", "3="]);
        }
    }

    #[test]
    fn the_newest_message_follows_one_that_comes_back() {
        let [mut latches, _] = three();
        assert_eq!(retain(&mut latches, b"ac"), ["1="]);
        let position = Position { publisher: [b'b'; 16], number: 1, place: None, life: Default::default() };
        let changes = latches.restore(position, "lidar".into()).unwrap();
        assert_eq!(changes.into_iter().map(text).collect::<Vec<_>>(), ["1=lidar", "0=camera"]);
        assert_eq!(retain(&mut latches, b""), ["1=", "2="]);
    }

    #[test]
    fn messages_of_unknown_publishers_stay_until_somebody_publishes() {
        let mut latches =
            Latches::new(&Positions::default(), [(0, "arm".into()), (1, "lidar".into())].into());
        assert_eq!(retain(&mut latches, b"a"), [""; 0]);
        assert_eq!(put(&mut latches, b'a', "new").place, 0);
        assert_eq!(retain(&mut latches, b"a"), ["1="]);
    }

    #[test]
    fn keys_of_other_topics_are_no_places() {
        let places = ["/tf", "/tf#63", "/tf#64", "/tf#0", "/tf_static", "/tf#x"].map(|key| place("/tf", key));
        assert_eq!(places, [Some(0), Some(63), None, None, None, None]);
    }
}
