//! Which subscribers DDS has matched to each of the bridge's writers.
//!
//! RustDDS reports a match, but drops its reports when thousands come at once. So a roll call makes up for those.

use std::collections::{BTreeMap, BTreeSet};

use ros2_client::dds::rustdds::discovery::SubscriptionBuiltinTopicData;
use ros2_client::dds::rustdds::{GUID, QosPolicies};

/// A subscriber that suits a writer at so many roll calls has been matched to it, since that needs no network.
const ROLL_CALLS: u32 = 5;

pub type Subscribers = BTreeSet<GUID>;
/// The robot's subscribers, of all topics.
pub type Readers = BTreeMap<GUID, SubscriptionBuiltinTopicData>;

#[derive(Default)]
pub struct Matches(BTreeMap<GUID, Advertised>);

struct Advertised {
    topic: String,
    message: String,
    qos: QosPolicies,
    matched: Subscribers,
    /// The reliable ones that DDS has matched although they have another message type.
    mistyped: Subscribers,
    /// Of any message type.
    best_effort: Subscribers,
    /// At how many roll calls each suitable subscriber was there.
    seen: BTreeMap<GUID, u32>,
}

impl Matches {
    /// The names are those in DDS.
    pub fn add(&mut self, writer: GUID, topic: String, message: String, qos: QosPolicies) {
        let (matched, mistyped, best_effort, seen) = Default::default();
        self.0.insert(writer, Advertised { topic, message, qos, matched, mistyped, best_effort, seen });
    }

    pub fn remove(&mut self, writer: GUID) {
        self.0.remove(&writer);
    }

    pub fn of(&self, writer: GUID) -> Subscribers {
        self.0.get(&writer).map(|it| it.matched.clone()).unwrap_or_default()
    }

    pub fn mistyped(&self, writer: GUID) -> Subscribers {
        self.0.get(&writer).map(|it| it.mistyped.clone()).unwrap_or_default()
    }

    /// The subscribers that never acknowledge.
    pub fn silent(&self, writer: GUID) -> Subscribers {
        self.0.get(&writer).map(|it| &it.mistyped | &it.best_effort).unwrap_or_default()
    }

    /// Takes DDS's report of a match.
    pub fn report(&mut self, writer: GUID, reader: GUID, readers: &Readers) {
        if let Some((advertised, subscriber)) = self.0.get_mut(&writer).zip(readers.get(&reader)) {
            advertised.admit(reader, subscriber);
        }
    }

    /// Forgets the subscribers that have gone, and says whether there were any.
    pub fn retain(&mut self, readers: &Readers) -> bool {
        let before = self.count();
        for advertised in self.0.values_mut() {
            advertised.matched.retain(|reader| readers.contains_key(reader));
            advertised.mistyped.retain(|reader| readers.contains_key(reader));
            advertised.best_effort.retain(|reader| readers.contains_key(reader));
            advertised.seen.retain(|reader, _| readers.contains_key(reader));
        }
        self.count() != before
    }

    /// Says whether a writer has got or lost a subscriber.
    pub fn roll_call(&mut self, readers: &Readers) -> bool {
        let (has_lost, before) = (self.retain(readers), self.count());
        for advertised in self.0.values_mut() {
            for (&reader, subscriber) in readers {
                if *subscriber.topic_name() == advertised.topic
                    && advertised.qos.compliance_failure_wrt(&subscriber.qos()).is_none()
                {
                    let seen = advertised.seen.entry(reader).or_default();
                    *seen += 1;
                    if *seen == ROLL_CALLS {
                        advertised.admit(reader, subscriber);
                    }
                }
            }
        }
        has_lost || self.count() != before
    }

    fn count(&self) -> usize {
        self.0.values().map(|it| it.matched.len()).sum()
    }
}

impl Advertised {
    /// RustDDS matches a subscriber whatever its message type. One of another type takes nothing, and acknowledges nothing.
    fn admit(&mut self, reader: GUID, subscriber: &SubscriptionBuiltinTopicData) {
        let (topic, ours, theirs) = (&self.topic[2..], &self.message, subscriber.type_name());
        self.seen.insert(reader, ROLL_CALLS);
        let is_reliable = subscriber.qos().is_reliable();
        self.best_effort.extend((!is_reliable).then_some(reader));
        if ours == theirs {
            self.matched.insert(reader);
        } else {
            self.mistyped.extend(is_reliable.then_some(reader));
            tracing::error!("a program subscribes to {topic} as {theirs}, but its messages are {ours}");
        }
    }
}
