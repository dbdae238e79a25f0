//! The last message of each publisher of a transient-local `latest` topic, such as `/tf_static`.
//!
//! Each publisher has a *place*, which is a key of the type: `/topic`, `/topic#1` and so on. The places in use are
//! always the first ones, so a lone publisher has the topic's own name, and restarts leave no keys behind. An empty
//! payload vacates a place. As in ROS, a message goes with its publisher, except that the very last one stays.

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

pub struct Latches<Publisher, Message> {
    places: Vec<Latch<Publisher, Message>>,
    /// How many places may have a message in the node.
    stored: usize,
}

struct Latch<Publisher, Message> {
    publisher: Publisher,
    message: Message,
    is_stored: bool,
}

impl<Publisher: Eq, Message: Clone + Eq> Latches<Publisher, Message> {
    /// `stored`: the places that an earlier run of the bridge has left in the node.
    pub fn new(stored: usize) -> Self {
        Self { places: Vec::new(), stored }
    }

    pub fn put(&mut self, publisher: Publisher, message: Message) -> Result<(), &'static str> {
        let place = self.places.iter().position(|latch| latch.publisher == publisher);
        let latch = Latch { publisher, message, is_stored: false };
        match place {
            Some(place) if self.places[place].message == latch.message => {}
            Some(place) => self.places[place] = latch,
            None if self.places.len() < MAX_PUBLISHERS => self.places.push(latch),
            None => return Err("the topic has too many publishers"),
        }
        Ok(())
    }

    /// Gives the place of each publisher that has gone to the one in the last place.
    pub fn retain(&mut self, is_alive: impl Fn(&Publisher) -> bool) {
        while self.places.len() > 1
            && let Some(gone) = self.places.iter().position(|latch| !is_alive(&latch.publisher))
        {
            self.places.swap_remove(gone);
            if let Some(moved) = self.places.get_mut(gone) {
                moved.is_stored = false;
            }
        }
    }

    /// The places that must be written, in order, with no message for those to vacate.
    pub fn take_changes(&mut self) -> Vec<(usize, Option<Message>)> {
        if self.places.is_empty() {
            return Vec::new();
        }
        let vacated = self.places.len()..std::mem::replace(&mut self.stored, self.places.len());
        let changed = self.places.iter_mut().enumerate().filter_map(|(place, latch)| {
            (!std::mem::replace(&mut latch.is_stored, true)).then(|| (place, Some(latch.message.clone())))
        });
        changed.chain(vacated.map(|place| (place, None))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(latches: &mut Latches<char, &str>, publisher: char, message: &'static str) {
        latches.put(publisher, message).unwrap();
    }

    #[test]
    fn each_publisher_keeps_its_place_and_the_last_message_outlives_them_all() {
        let mut latches = Latches::new(0);
        for (publisher, message) in [('a', "old"), ('b', "lidar"), ('c', "arm"), ('a', "camera")] {
            put(&mut latches, publisher, message);
        }
        assert_eq!(latches.take_changes(), [(0, Some("camera")), (1, Some("lidar")), (2, Some("arm"))]);
        assert_eq!(latches.take_changes(), []);

        latches.retain(|&publisher| publisher != 'a');
        assert_eq!(latches.take_changes(), [(0, Some("arm")), (2, None)]);
        latches.retain(|_| false);
        assert_eq!(latches.take_changes(), [(0, Some("lidar")), (1, None)]);

        put(&mut latches, 'd', "restarted");
        latches.retain(|&publisher| publisher == 'd');
        assert_eq!(latches.take_changes(), [(0, Some("restarted"))]);
    }

    #[test]
    fn an_earlier_runs_messages_stay_until_somebody_publishes() {
        let mut latches = Latches::new(2);
        assert_eq!(latches.take_changes(), []);
        put(&mut latches, 'a', "new");
        assert_eq!(latches.take_changes(), [(0, Some("new")), (1, None)]);
    }

    #[test]
    fn keys_of_other_topics_are_no_places() {
        let places = ["/tf", "/tf#63", "/tf#64", "/tf#0", "/tf_static", "/tf#x"].map(|key| place("/tf", key));
        assert_eq!(places, [Some(0), Some(63), None, None, None, None]);
    }
}
