//! The bridge's place in the robot's ROS domain, and the QoS of its readers and writers.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use futures_util::StreamExt;
use rille_client::Policy;
use ros2_client::dds::rustdds::dds::ReadResult;
use ros2_client::dds::rustdds::discovery::SubscriptionBuiltinTopicData;
use ros2_client::dds::rustdds::no_key::{DataWriter, DeserializedCacheChange, SimpleDataReader};
use ros2_client::dds::rustdds::policy::{Durability, History, Reliability};
use ros2_client::dds::rustdds::{
    DomainParticipant, DomainParticipantStatusEvent as Event, Duration, GUID, Publisher, QosPolicies,
    StatusEvented, Subscriber, Topic, TopicKind,
};
use tokio::sync::Notify;

use crate::opaque::{Message, Opaque};
use crate::positions::PublisherId;
use crate::routes::{Qos, Route};
use crate::{graph, leases};

pub type Writer = DataWriter<Message, Opaque>;
pub type Sample = ReadResult<DeserializedCacheChange<Message>>;
pub type Subscribers = BTreeSet<GUID>;

/// A write that a subscriber holds up for longer is tried again.
const RELIABLE: Reliability = Reliability::Reliable { max_blocking_time: Duration::from_secs(5) };
/// Messages of an `all` type that DDS keeps. Of a longer burst it may discard some, unsent or unread.
pub const DEPTH: i32 = 1000;
/// The same where the robot's messages are small. It is above the 5,000 that Fast DDS lets a publisher be ahead.
const DEPTH_OF_SMALL: i32 = 8192;

pub struct Ros {
    _announcement: Box<dyn Any>,
    participant: DomainParticipant,
    publisher: Publisher,
    subscriber: Subscriber,
    /// The message type of each topic, by their names in DDS.
    types: RefCell<BTreeMap<String, String>>,
    /// The bridge's writers, with each subscriber that DDS has matched to them.
    matches: RefCell<BTreeSet<(GUID, GUID)>>,
    matched: Notify,
    discoveries: Cell<u64>,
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
            types: RefCell::default(),
            matches: RefCell::default(),
            matched: Notify::new(),
            discoveries: Cell::new(0),
        })
    }

    /// Follows discovery, and returns when only a new participant can hear some program again.
    ///
    /// Matches are taken from the participant, since a writer's own events are dropped when five come at once.
    pub async fn watch(&self) -> Result<()> {
        let listener = self.participant.status_listener();
        let events = listener.as_async_status_stream().inspect(|event| match event {
            Event::RemoteReaderMatched { local_writer, remote_reader } if self.check_type(*remote_reader) => {
                self.matches.borrow_mut().insert((*local_writer, *remote_reader));
                self.look_again();
            }
            Event::ReaderLost { .. } | Event::ParticipantLost { .. } => {
                let alive = self.readers();
                self.matches.borrow_mut().retain(|(_, reader)| alive.contains(reader));
                self.look_again();
            }
            _ => {}
        });
        leases::wrongly_expired(&self.participant, events).await
    }

    /// RustDDS matches a subscriber whatever its message type. One of another type takes nothing, and acknowledges nothing.
    fn check_type(&self, reader: GUID) -> bool {
        let Some(subscriber) = self.description(reader) else { return true };
        let (topic, theirs, types) = (subscriber.topic_name(), subscriber.type_name(), self.types.borrow());
        let Some(ours) = types.get(topic).filter(|ours| *ours != theirs) else { return true };
        let harm = if subscriber.qos().is_reliable() { "; a backlog waits until it has ended" } else { "" };
        tracing::error!(
            "a program subscribes to {} as {theirs}, but its messages are {ours}{harm}",
            &topic[2..]
        );
        false
    }

    /// A subscriber is gone from these before DDS stops waiting for its acknowledgements.
    pub fn subscribers(&self, writer: GUID) -> Subscribers {
        let (matches, mut subscribers) = (self.matches.borrow(), self.readers());
        subscribers.retain(|&reader| matches.contains(&(writer, reader)));
        subscribers
    }

    /// Is ready once any writer has got or lost a subscriber since this call.
    pub fn next_match(&self) -> impl Future<Output = ()> {
        self.matched.notified()
    }

    /// Wakes those that wait for a match.
    pub fn look_again(&self) {
        self.discoveries.update(|count| count + 1);
        self.matched.notify_waiters();
    }

    /// Changes whenever they are woken.
    pub fn discoveries(&self) -> u64 {
        self.discoveries.get()
    }

    fn readers(&self) -> Subscribers {
        self.participant.discovered_readers().iter().map(|it| it.reader_proxy.remote_reader_guid).collect()
    }

    /// The robot's publishers, of all topics.
    pub fn publishers(&self) -> Vec<PublisherId> {
        self.participant
            .discovered_writers()
            .iter()
            .map(|writer| writer.writer_proxy.remote_writer_guid.to_bytes())
            .collect()
    }

    /// Whether a subscriber does not ask for what was published before it came.
    pub fn is_volatile(&self, reader: GUID) -> bool {
        self.qos(reader).is_some_and(|qos| matches!(qos.durability(), None | Some(Durability::Volatile)))
    }

    /// Whether a subscriber acknowledges messages.
    pub fn is_reliable(&self, reader: GUID) -> bool {
        self.qos(reader).is_some_and(|qos| qos.is_reliable())
    }

    fn qos(&self, reader: GUID) -> Option<QosPolicies> {
        Some(self.description(reader)?.qos())
    }

    fn description(&self, reader: GUID) -> Option<SubscriptionBuiltinTopicData> {
        let mut readers = self.participant.discovered_readers().into_iter();
        Some(readers.find(|it| it.reader_proxy.remote_reader_guid == reader)?.subscription_topic_data)
    }

    /// Subscribes to the robot's own topic. A time-sensitive one leaves out the history, whose age is unknown.
    pub fn reader(&self, route: &Route) -> Result<SimpleDataReader<Message, Opaque>> {
        let qos = QosPolicies::builder()
            .reliability(if route.qos == Qos::BestEffort { Reliability::BestEffort } else { RELIABLE })
            .durability(durability(route.qos == Qos::TransientLocal && !route.is_urgent))
            .history(history(route));
        let topic = self.topic(&route.topic, route, history(route))?;
        Ok(self.subscriber.create_simple_datareader_no_key(&topic, Some(qos.build()))?)
    }

    /// Has DDS keep more of the robot's messages, for good.
    ///
    /// It withholds what follows a lost datagram, and when the repair comes it keeps only so many of those. It also keeps as many
    /// that were read, so large messages would take too much memory.
    pub fn deepen(&self, route: &Route) -> Result<()> {
        self.topic(&route.topic, route, History::KeepLast { depth: DEPTH_OF_SMALL }).map(drop)
    }

    /// Advertises a teammate's topic. It is reliable, since that suits subscribers of either kind.
    pub fn writer(&self, name: &str, route: &Route, latched: bool) -> Result<Writer> {
        let qos = QosPolicies::builder()
            .reliability(RELIABLE)
            .durability(durability(latched))
            .history(history(route));
        Ok(self
            .publisher
            .create_datawriter_no_key(&self.topic(name, route, history(route))?, Some(qos.build()))?)
    }

    fn topic(&self, name: &str, route: &Route, history: History) -> Result<Topic> {
        let (message, qos) = (route.message.dds_msg_type(), QosPolicies::builder().history(history));
        self.types.borrow_mut().insert(dds_name(name), message.clone());
        Ok(self.participant.create_topic(dds_name(name), message, &qos.build(), TopicKind::NoKey)?)
    }
}

fn dds_name(topic: &str) -> String {
    format!("rt{topic}")
}

/// A writer keeps more than this while a reliable subscriber has yet to acknowledge it.
fn history(route: &Route) -> History {
    History::KeepLast { depth: if route.policy == Policy::Latest { 1 } else { DEPTH } }
}

fn durability(latched: bool) -> Durability {
    if latched { Durability::TransientLocal } else { Durability::Volatile }
}
