//! From teammates' records to topics under their namespaces.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{try_join, try_join_all};
use rille_client::{Client, Event, Start};

use crate::backlog::Backlog;
use crate::latches;
use crate::ros::Ros;
use crate::routes::Route;
use crate::topic::Topic;

/// Publishes each teammate's records of the topic. Those of the node `me` have no topic, so a robot never hears
/// itself. Returns only with an error.
pub async fn carry(ros: &Ros, client: &Client, route: &Route, me: &str, patience: Duration) -> Result<()> {
    let client = &client.clone().with_patience(Duration::MAX);
    let mut topics = BTreeMap::new();
    for (origin, name) in &route.teammates {
        topics.insert((origin.as_str(), 0), Topic::advertise(ros, name, route)?);
    }
    if !route.has_backlog() {
        return publish_current(ros, client, route, topics).await;
    }
    let backlog = |origin| Backlog { client, route, origin, patience };
    let teammates = topics.iter().map(|((origin, _), topic)| backlog(origin).deliver(topic));
    try_join(try_join_all(teammates), backlog(me).skip()).await.map(drop)
}

/// Publishes the current values, or the records that have yet to expire, whether or not anybody subscribes.
///
/// `topics` has a writer for each origin and [place](latches), so that a late subscriber gets the message of each.
async fn publish_current<'a>(
    ros: &'a Ros,
    client: &Client,
    route: &'a Route,
    mut topics: BTreeMap<(&'a str, usize), Topic<'a>>,
) -> Result<()> {
    let mut events = client.subscribe([&route.kind], Start::beginning()).await?;
    loop {
        if let Some(Event::Record(record)) = events.next().await?
            && let Some(place) = latches::place(&route.topic, &record.key)
            && let Some((origin, name)) =
                route.teammates.iter().find(|(origin, _)| *origin == record.id.origin)
        {
            match topics.entry((origin, place)) {
                Entry::Occupied(vacated) if place > 0 && record.payload.is_empty() => drop(vacated.remove()),
                Entry::Vacant(_) if record.payload.is_empty() => {}
                Entry::Occupied(topic) => topic.get().publish(record.payload).await,
                Entry::Vacant(free) => {
                    free.insert(Topic::advertise(ros, name, route)?).publish(record.payload).await
                }
            }
        }
    }
}
