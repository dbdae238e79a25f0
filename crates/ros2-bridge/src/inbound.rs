//! From teammates' records to topics under their namespaces.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use futures_util::future::join_all;
use rille_client::{Client, Event, Policy, Record, Start};
use ros2_client::dds::rustdds::no_key::DataWriter;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::episode::Drops;
use crate::opaque::{Message, Opaque};
use crate::ros::Ros;
use crate::routes::Route;

/// Lets the robot's subscribers find the bridge before a backlog is published, which they would otherwise miss.
const DISCOVERY: Duration = Duration::from_secs(3);
/// Moving the cursor costs an fsync, so it is done this long after a record.
const ACKNOWLEDGE_AFTER: Duration = Duration::from_secs(1);
const SUBSCRIBER_PATIENCE: Duration = Duration::from_secs(2);

/// Publishes each teammate's records of the topic. Returns only with an error.
pub async fn carry(ros: &Ros, client: &Client, route: &Route) -> Result<()> {
    let mut topics = Topics::advertise(ros, route)?;
    let client = client.clone().with_patience(Duration::MAX);
    if route.is_urgent || route.policy == Policy::Latest {
        // That is the current values, or the records that have yet to expire.
        let mut events = client.subscribe([&route.kind], Start::beginning()).await?;
        loop {
            topics.publish(events.next().await?).await;
        }
    }

    let cursor = format!("ros2:{}", route.topic);
    let mut events = client.subscribe([&route.kind], Start::Cursor(cursor.clone())).await?;
    sleep(DISCOVERY).await;
    loop {
        topics.publish(events.next().await?).await;
        let due = Instant::now() + ACKNOWLEDGE_AFTER;
        while Instant::now() < due
            && let Ok(event) = timeout_at(due, events.next()).await
        {
            topics.publish(event?).await;
        }
        join_all(topics.by_origin.values().map(Topic::flush)).await;
        client.acknowledge(&cursor, events.token()).await?;
    }
}

/// One route's topic for each teammate.
struct Topics<'a> {
    route: &'a Route,
    by_origin: BTreeMap<&'a str, Topic<'a>>,
}

struct Topic<'a> {
    name: &'a str,
    writer: DataWriter<Message, Opaque>,
    is_new: bool,
    drops: Drops,
}

impl<'a> Topics<'a> {
    fn advertise(ros: &Ros, route: &'a Route) -> Result<Self> {
        let mut by_origin = BTreeMap::new();
        for (origin, name) in &route.teammates {
            let writer = ros.writer(name, route)?;
            by_origin.insert(origin.as_str(), Topic { name, writer, is_new: true, drops: Drops::default() });
        }
        Ok(Self { route, by_origin })
    }

    /// The node's own records have no topic, so a robot never hears itself.
    async fn publish(&mut self, event: Option<Event>) {
        let Some(Event::Record(Record { id, key, payload, .. })) = event else { return };
        let Some(topic) = self.by_origin.get_mut(&*id.origin).filter(|_| key == self.route.topic) else {
            return;
        };
        if let Err(cause) = topic.publish(payload).await {
            topic.drops.note(topic.name, cause);
        }
        // Cyclone DDS asks for no repairs of what came before a writer's first heartbeat, and RustDDS sends none
        // until it has a message. So a burst waits until the first message is acknowledged.
        if std::mem::take(&mut topic.is_new) && !self.route.is_urgent {
            topic.flush().await;
        }
    }
}

impl Topic<'_> {
    async fn publish(&self, payload: Bytes) -> Result<()> {
        let message = Message::from_payload(payload).map_err(|cause| anyhow!(cause))?;
        self.writer.async_write(message, None).await.map_err(|error| anyhow!("{error}"))
    }

    /// Waits until the reliable subscribers have all that was published. One that is stuck is left behind.
    async fn flush(&self) {
        let _ = timeout(SUBSCRIBER_PATIENCE, self.writer.async_wait_for_acknowledgments()).await;
    }
}
