//! The bridge's place in the robot's ROS domain, and the QoS of its readers and writers.

use std::any::Any;

use anyhow::Result;
use rille_client::Policy;
use ros2_client::dds::rustdds::no_key::{DataReader, DataWriter};
use ros2_client::dds::rustdds::policy::{Durability, History, Reliability};
use ros2_client::dds::rustdds::{
    DomainParticipant, Duration, GUID, Publisher, QosPolicies, Subscriber, Topic, TopicKind,
};

use crate::graph;
use crate::latches::MAX_PUBLISHERS;
use crate::opaque::{Message, Opaque};
use crate::routes::{Qos, Route};

pub type Writer = DataWriter<Message, Opaque>;

/// How long a subscriber that has fallen behind may hold up a message.
const RELIABLE: Reliability = Reliability::Reliable { max_blocking_time: Duration::from_secs(5) };
/// Messages of an `all` type that may wait for the node. Few if they are time-sensitive, as they only get older.
const URGENT_DEPTH: i32 = 10;
pub const BULK_DEPTH: i32 = 1000;
const LATCHES_DEPTH: i32 = 2 * MAX_PUBLISHERS as i32;

pub struct Ros {
    _announcement: Box<dyn Any>,
    pub participant: DomainParticipant,
    publisher: Publisher,
    subscriber: Subscriber,
}

impl Ros {
    pub fn join(domain: u16, distro: &str) -> Result<Self> {
        let (participant, qos) = (DomainParticipant::new(domain)?, QosPolicies::qos_none());
        let publisher = participant.create_publisher(&qos)?;
        Ok(Self {
            _announcement: graph::announce(&participant, &publisher, distro)?,
            subscriber: participant.create_subscriber(&qos)?,
            publisher,
            participant,
        })
    }

    /// The robot's publishers, of all topics.
    pub fn publishers(&self) -> Vec<GUID> {
        self.participant
            .discovered_writers()
            .iter()
            .map(|writer| writer.writer_proxy.remote_writer_guid)
            .collect()
    }

    /// Whether a topic has a subscriber that does not ask for what was published before it came.
    pub fn has_volatile_subscriber(&self, name: &str) -> bool {
        let mut readers =
            self.participant.discovered_readers().into_iter().map(|it| it.subscription_topic_data);
        readers.any(|reader| {
            reader.topic_name == dds_name(name)
                && matches!(reader.qos().durability(), None | Some(Durability::Volatile))
        })
    }

    /// Subscribes to the robot's own topic.
    pub fn reader(&self, route: &Route) -> Result<DataReader<Message, Opaque>> {
        let qos = QosPolicies::builder()
            .reliability(if route.qos == Qos::BestEffort { Reliability::BestEffort } else { RELIABLE })
            .durability(durability(route.qos == Qos::TransientLocal))
            // The depth is for all publishers together, so each needs room for a burst beside the others' only message.
            .history(if route.has_latches() {
                History::KeepLast { depth: LATCHES_DEPTH }
            } else {
                history(route)
            });
        Ok(self.subscriber.create_datareader_no_key(&self.topic(&route.topic, route)?, Some(qos.build()))?)
    }

    /// Advertises a teammate's topic. It is reliable, since that suits subscribers of either kind.
    pub fn writer(&self, name: &str, route: &Route, latched: bool) -> Result<Writer> {
        let qos = QosPolicies::builder()
            .reliability(RELIABLE)
            .durability(durability(latched))
            .history(history(route));
        Ok(self.publisher.create_datawriter_no_key(&self.topic(name, route)?, Some(qos.build()))?)
    }

    fn topic(&self, name: &str, route: &Route) -> Result<Topic> {
        let (message, qos) = (route.message.dds_msg_type(), QosPolicies::builder().history(history(route)));
        Ok(self.participant.create_topic(dds_name(name), message, &qos.build(), TopicKind::NoKey)?)
    }
}

fn dds_name(topic: &str) -> String {
    format!("rt{topic}")
}

/// A writer keeps more than this while a reliable subscriber has yet to acknowledge it.
fn history(route: &Route) -> History {
    let depth = match (route.policy, route.is_urgent) {
        (Policy::Latest, _) => 1,
        (_, true) => URGENT_DEPTH,
        (_, false) => BULK_DEPTH,
    };
    History::KeepLast { depth }
}

fn durability(latched: bool) -> Durability {
    if latched { Durability::TransientLocal } else { Durability::Volatile }
}
