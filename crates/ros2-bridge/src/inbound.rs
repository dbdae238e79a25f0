//! From teammates' records to topics under their namespaces.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{try_join, try_join_all};
use rille_client::{Client, Event, Policy, Start};

use crate::backlog::Backlog;
use crate::ros::Ros;
use crate::routes::Route;
use crate::topic::Topic;

/// Publishes each teammate's records of the topic. Those of the node `me` have no topic, so a robot never hears
/// itself. Returns only with an error.
pub async fn carry(ros: &Ros, client: &Client, route: &Route, me: &str, patience: Duration) -> Result<()> {
    let client = &client.clone().with_patience(Duration::MAX);
    let mut topics = BTreeMap::new();
    for (origin, name) in &route.teammates {
        topics.insert(origin.as_str(), Topic::advertise(ros, name, route)?);
    }
    if route.is_urgent || route.policy == Policy::Latest {
        return publish_current(client, route, &topics).await;
    }
    let backlog = |origin| Backlog { client, route, origin, patience };
    let teammates = topics.iter().map(|(origin, topic)| backlog(origin).deliver(topic));
    try_join(try_join_all(teammates), backlog(me).skip()).await.map(drop)
}

/// Publishes the current values, or the records that have yet to expire, whether or not anybody subscribes.
async fn publish_current(client: &Client, route: &Route, topics: &BTreeMap<&str, Topic<'_>>) -> Result<()> {
    let mut events = client.subscribe([&route.kind], Start::beginning()).await?;
    loop {
        if let Some(Event::Record(record)) = events.next().await?
            && record.key == route.topic
            && let Some(topic) = topics.get(&*record.id.origin)
        {
            topic.publish(record.payload).await;
        }
    }
}
