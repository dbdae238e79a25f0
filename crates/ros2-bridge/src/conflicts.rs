//! Tells of the robot's messages that an earlier deletion hides.
//!
//! A node that has not heard of a teammate's disk fault writes versions below that one's deletions. Reads show such a value as a
//! conflict, and no subscriber gets it. The bridge does not write it again, since that would also beat a later deletion which its
//! node has yet to hear of.

use std::time::Duration;

use rille_client::{Change, Client, Error};
use tokio::time::sleep;

use crate::latches;
use crate::routes::Route;

/// How often the route's count of conflicts is looked at.
const PAUSE: Duration = Duration::from_secs(1);

/// Reads the topic whenever that count has changed. Never returns.
pub async fn watch(client: &Client, route: &Route, me: &str) {
    let (mut count, mut was_hidden) = (0, false);
    loop {
        sleep(PAUSE).await;
        let present = route.conflicts.get();
        if present != count
            && let Ok(is_hidden) = is_hidden(client, route, me).await
        {
            if is_hidden && !was_hidden {
                let topic = &route.topic;
                tracing::warn!(
                    "an earlier deletion hides a message of {topic}, after a disk fault; publish it again"
                );
            }
            (count, was_hidden) = (present, is_hidden);
        }
    }
}

async fn is_hidden(client: &Client, route: &Route, me: &str) -> Result<bool, Error> {
    let mut scan = client.scan(&route.kind, &route.topic).each_origin(true);
    while let Some(page) = scan.next_page().await? {
        // One that loses only to a teammate's value is still published.
        let is_shown = |key: &str| page.records.iter().any(|it| it.key == key && it.id.origin == me);
        let is_hidden = |conflict: &Change| {
            matches!(conflict, Change::Value(it) if it.id.origin == me && !it.payload.is_empty())
                && latches::place(&route.topic, conflict.key()).is_some()
                && !is_shown(conflict.key())
        };
        if page.conflicts.iter().any(is_hidden) {
            return Ok(true);
        }
    }
    Ok(false)
}
