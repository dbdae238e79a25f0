//! The bridge's place in the robot's ROS domain, and the QoS of its readers and writers.

use anyhow::Result;
use rille_client::Policy;
use ros2_client::dds::rustdds::no_key::{DataReader, DataWriter};
use ros2_client::dds::rustdds::policy::{Durability, History, Reliability};
use ros2_client::dds::rustdds::{DomainParticipant, Duration, Publisher, QosPolicies, Subscriber, Topic};
use ros2_client::{Context, ContextOptions, Name, Node, NodeName, NodeOptions, QosProfile};

use crate::opaque::{Message, Opaque};
use crate::routes::{Qos, Route};

/// How long a subscriber that has fallen behind may hold up a message.
const RELIABLE: Reliability = Reliability::Reliable { max_blocking_time: Duration::from_secs(5) };
/// Messages of an `all` type that may wait for the node. Few if they are time-sensitive, as they only get older.
const URGENT_DEPTH: i32 = 10;
pub const BULK_DEPTH: i32 = 1000;

pub struct Ros {
    node: Node,
    pub participant: DomainParticipant,
    publisher: Publisher,
    subscriber: Subscriber,
}

impl Ros {
    pub fn join(domain: u16) -> Result<Self> {
        let context = Context::with_options(ContextOptions::new().domain_id(domain))?;
        let node =
            context.new_node(NodeName::new("/", "rille_bridge")?, NodeOptions::new().enable_rosout(false))?;
        // Those of `Node` need a message's definition, so readers and writers come from the DDS layer.
        let (participant, qos) = (context.domain_participant(), QosPolicies::qos_none());
        Ok(Self {
            node,
            publisher: participant.create_publisher(&qos)?,
            subscriber: participant.create_subscriber(&qos)?,
            participant,
        })
    }

    /// Subscribes to the robot's own topic.
    pub fn reader(&self, route: &Route) -> Result<DataReader<Message, Opaque>> {
        let qos = QosPolicies::builder()
            .reliability(if route.qos == Qos::BestEffort { Reliability::BestEffort } else { RELIABLE })
            .durability(durability(route.qos == Qos::TransientLocal))
            .history(history(route));
        Ok(self.subscriber.create_datareader_no_key(&self.topic(&route.topic, route)?, Some(qos.build()))?)
    }

    /// Advertises a teammate's topic. It is reliable, since that suits subscribers of either kind.
    pub fn writer(&self, name: &str, route: &Route) -> Result<DataWriter<Message, Opaque>> {
        // A late subscriber gets a bulk type's last message, and never a time-sensitive one that has expired.
        let latched =
            !route.is_urgent && (route.policy == Policy::Latest || route.qos == Qos::TransientLocal);
        let qos = QosPolicies::builder()
            .reliability(RELIABLE)
            .durability(durability(latched))
            .history(history(route));
        Ok(self.publisher.create_datawriter_no_key(&self.topic(name, route)?, Some(qos.build()))?)
    }

    fn topic(&self, name: &str, route: &Route) -> Result<Topic> {
        Ok(self.node.create_topic(
            &Name::parse(name)?,
            route.message.clone(),
            &QosProfile::publisher_default(),
        )?)
    }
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
