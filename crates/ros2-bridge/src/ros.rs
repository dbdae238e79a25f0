//! The bridge's place in the robot's ROS domain, and the QoS of its readers and writers.

use std::any::Any;
use std::cell::{Cell, RefCell};

use anyhow::Result;
use futures_util::StreamExt;
use rille_client::Policy;
use ros2_client::dds::rustdds::dds::ReadResult;
use ros2_client::dds::rustdds::discovery::ReaderProxy;
use ros2_client::dds::rustdds::no_key::{DataWriter, DeserializedCacheChange, SimpleDataReader};
use ros2_client::dds::rustdds::policy::{Durability, History, Reliability};
use ros2_client::dds::rustdds::{
    DomainParticipant, DomainParticipantStatusEvent as Event, Duration, GUID, Publisher, QosPolicies,
    RTPSEntity, StatusEvented, Subscriber, Topic, TopicKind,
};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::matches::{Matches, Readers, Subscribers};
use crate::opaque::{Message, Opaque};
use crate::positions::PublisherId;
use crate::routes::{Qos, Route};
use crate::{graph, leases, ports, rtps};

pub type Writer = DataWriter<Message, Opaque>;
pub type Sample = ReadResult<DeserializedCacheChange<Message>>;

const ROLL_CALL: std::time::Duration = std::time::Duration::from_secs(1);
/// A write that a subscriber holds up for longer is tried again.
const RELIABLE: Reliability = Reliability::Reliable { max_blocking_time: Duration::from_secs(5) };
/// How long a new participant and the robot's programs may take to find each other.
pub const DISCOVERY: std::time::Duration = std::time::Duration::from_secs(3);
/// Messages of an `all` type that DDS keeps. Of a longer burst it may discard some, unsent or unread.
pub const DEPTH: i32 = 1000;
/// The same where the robot's messages are small. It is above the 5,000 that Fast DDS lets a publisher be ahead.
const DEPTH_OF_SMALL: i32 = 8192;
/// Messages that DDS keeps for each publisher of a topic with latches, if there are `MANY`. Otherwise it keeps 64 in all.
const DEPTH_PER_PUBLISHER: i32 = 128;
/// Two may be a program and its successor, whose large messages would then take too much memory.
const MANY: usize = 3;

pub struct Ros {
    _announcement: Box<dyn Any>,
    participant: DomainParticipant,
    publisher: Publisher,
    subscriber: Subscriber,
    matches: RefCell<Matches>,
    matched: Notify,
    discoveries: Cell<u64>,
}

impl Ros {
    pub fn join(domain: u16, distro: &str) -> Result<Self> {
        let (participant, qos) = (ports::participant(domain)?, QosPolicies::qos_none());
        let publisher = participant.create_publisher(&qos)?;
        Ok(Self {
            _announcement: graph::announce(&participant, &publisher, distro)?,
            subscriber: participant.create_subscriber(&qos)?,
            publisher,
            participant,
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
            Event::RemoteReaderMatched { local_writer, remote_reader } => {
                self.matches.borrow_mut().report(*local_writer, *remote_reader, &self.readers());
                self.look_again();
            }
            Event::ReaderLost { .. } | Event::ParticipantLost { .. }
                if self.matches.borrow_mut().retain(&self.readers()) =>
            {
                self.look_again();
            }
            _ => {}
        });
        let roll_calls = async {
            loop {
                sleep(ROLL_CALL).await;
                if self.matches.borrow_mut().roll_call(&self.readers()) {
                    self.look_again();
                }
            }
        };
        tokio::select! {
            found = leases::wrongly_expired(&self.participant, events) => found,
            never = roll_calls => never,
        }
    }

    /// A subscriber is gone from these before DDS stops waiting for its acknowledgements.
    pub fn subscribers(&self, writer: GUID) -> Subscribers {
        let mut subscribers = self.matches.borrow().of(writer);
        if !subscribers.is_empty() {
            let readers = self.readers();
            subscribers.retain(|reader| readers.contains_key(reader));
        }
        subscribers
    }

    /// Where a writer's subscribers listen.
    pub fn addresses(&self, writer: GUID) -> Vec<ReaderProxy> {
        let subscribers = self.matches.borrow().of(writer);
        let readers = self.participant.discovered_readers().into_iter().map(|it| it.reader_proxy);
        readers.filter(|it| subscribers.contains(&it.remote_reader_guid)).collect()
    }

    /// Acknowledges a writer's messages up to `last` for its subscribers of another type, which never do.
    pub fn excuse_mistyped(&self, writer: GUID, last: u64) {
        self.acknowledge(writer, last, self.matches.borrow().mistyped(writer));
    }

    /// The same for the best-effort ones too.
    pub fn excuse_silent(&self, writer: GUID, last: u64) {
        self.acknowledge(writer, last, self.matches.borrow().silent(writer));
    }

    fn acknowledge(&self, writer: GUID, last: u64, readers: Subscribers) {
        for reader in readers {
            rtps::acknowledge(writer, last, reader, ports::of_writers(&self.participant));
        }
    }

    /// The writer is being dropped.
    pub fn forget(&self, writer: &Writer) {
        self.matches.borrow_mut().remove(writer.guid());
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

    fn readers(&self) -> Readers {
        let readers = self.participant.discovered_readers().into_iter();
        readers.map(|it| (it.reader_proxy.remote_reader_guid, it.subscription_topic_data)).collect()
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
        Some(self.readers().get(&reader)?.qos())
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

    /// How many publishers the robot's own topic has.
    pub fn count_publishers(&self, route: &Route) -> usize {
        let (writers, name) = (self.participant.discovered_writers(), dds_name(&route.topic));
        writers.iter().filter(|writer| writer.publication_topic_data.topic_name == name).count()
    }

    /// Has DDS keep the histories of so many publishers, for good. They come at once, and it discards the oldest even if unread.
    pub fn make_room(&self, route: &Route, publishers: usize) -> Result<()> {
        if publishers < MANY {
            return Ok(());
        }
        let depth = DEPTH_PER_PUBLISHER * publishers as i32;
        self.topic(&route.topic, route, History::KeepLast { depth }).map(drop)
    }

    /// Advertises a teammate's topic. It is reliable, since that suits subscribers of either kind.
    pub fn writer(&self, name: &str, route: &Route, latched: bool) -> Result<Writer> {
        let qos = QosPolicies::builder()
            .reliability(RELIABLE)
            .durability(durability(latched))
            .history(history(route))
            .build();
        let topic = self.topic(name, route, history(route))?;
        let writer: Writer = self.publisher.create_datawriter_no_key(&topic, Some(qos.clone()))?;
        self.matches.borrow_mut().add(writer.guid(), dds_name(name), route.message.dds_msg_type(), qos);
        Ok(writer)
    }

    fn topic(&self, name: &str, route: &Route, history: History) -> Result<Topic> {
        let (message, qos) = (route.message.dds_msg_type(), QosPolicies::builder().history(history));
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
