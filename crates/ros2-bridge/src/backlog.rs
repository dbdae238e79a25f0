//! Bulk `all` messages wait in the node, behind a named cursor, until their subscribers have acknowledged them.
//!
//! A route has one cursor, and each origin's part of it moves by itself. So a teammate's topic that waits for a
//! subscriber holds up no other.

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use rille_client::{Client, Event, Start, Subscription, Token, proto};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::ros::BULK_DEPTH;
use crate::routes::Route;
use crate::topic::Topic;

/// Where the file does not say how many subscribers to wait for, this lets those that start together share the backlog.
const GATHERING: Duration = Duration::from_secs(3);
/// Moving the cursor costs an fsync, so it is done this long after a record.
const ACKNOWLEDGE_AFTER: Duration = Duration::from_secs(1);

/// One origin's records of a route, from the cursor on.
pub struct Backlog<'a> {
    pub client: &'a Client,
    pub route: &'a Route,
    pub origin: &'a str,
    /// How long messages wait for a subscriber to appear, or to acknowledge them.
    pub patience: Duration,
}

impl Backlog<'_> {
    /// Publishes the records on `topic`. Returns only with an error.
    pub async fn deliver(self, topic: &Topic<'_>) -> Result<()> {
        let wanted = self.route.subscribers;
        loop {
            // Without an end to this wait, a topic that nobody wants would keep the node from ever pruning.
            let is_subscribed =
                timeout(self.patience, topic.subscribed(wanted.map_or(1, u8::from))).await.is_ok();
            let relay = async {
                if is_subscribed {
                    if wanted.is_none() {
                        sleep(GATHERING).await;
                    }
                    topic.greet(self.patience).await?;
                } else {
                    tracing::info!(
                        "{} lacks subscribers, and its messages no longer wait for them",
                        topic.name
                    );
                }
                self.relay(Some(topic)).await
            };
            tokio::select! {
                biased;
                // What the last subscriber had not acknowledged stays behind the cursor, for the next.
                () = topic.deserted() => {}
                failure = relay => return failure,
            }
        }
    }

    /// Keeps the cursor moving past the records. Returns only with an error.
    pub async fn skip(self) -> Result<()> {
        self.relay(None).await
    }

    async fn relay(&self, topic: Option<&Topic<'_>>) -> Result<()> {
        let cursor = format!("ros2:{}", self.route.topic);
        let mut events = self.client.subscribe([&self.route.kind], Start::Cursor(cursor.clone())).await?;
        loop {
            let batch = self.next_batch(&mut events, topic).await?;
            if let Some(topic) = topic {
                topic.flush(self.patience).await;
                // A flush also ends when the last subscriber leaves, which `deliver` must get to see first.
                tokio::task::yield_now().await;
            }
            self.client.acknowledge(&cursor, &batch).await?;
        }
    }

    /// Publishes some records as they come, and gives the origin's place after them.
    async fn next_batch(&self, events: &mut Subscription, topic: Option<&Topic<'_>>) -> Result<Token> {
        let publish = async |message| {
            if let Some((topic, message)) = topic.zip(message) {
                topic.publish(message).await;
            }
        };
        publish(self.next(events).await?).await;
        let due = Instant::now() + ACKNOWLEDGE_AFTER;
        for _ in 1..BULK_DEPTH {
            let Ok(message) = timeout_at(due, self.next(events)).await else { break };
            publish(message?).await;
        }
        let mut place = proto::Token::from(events.token());
        place.marks.retain(|mark| mark.origin == self.origin);
        Ok(place.into())
    }

    /// Passes the origin's next event, and gives its message unless it is a gap or belongs to another topic.
    async fn next(&self, events: &mut Subscription) -> Result<Option<Bytes>> {
        loop {
            match events.next().await? {
                Some(Event::Record(record)) if record.id.origin == self.origin => {
                    return Ok((record.key == self.route.topic).then_some(record.payload));
                }
                Some(Event::Gap(place)) if place.origin == self.origin => return Ok(None),
                _ => {}
            }
        }
    }
}
