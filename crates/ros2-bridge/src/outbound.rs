//! From the robot's own topic to records.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::StreamExt;
use rille_client::Client;

use crate::episode::Drops;
use crate::ros::Ros;
use crate::routes::Route;

/// A time-sensitive message must not wait out a restart of the node: its expiry would count from the write.
const URGENT_PATIENCE: Duration = Duration::from_millis(20);

/// Writes each message of the topic as a record, whose key is the topic's name. Returns only with an error.
pub async fn carry(ros: &Ros, client: &Client, route: &Route) -> Result<()> {
    let client = client.clone().with_patience(if route.is_urgent { URGENT_PATIENCE } else { Duration::MAX });
    let (mut messages, mut drops) = (ros.reader(route)?.async_bare_sample_stream(), Drops::default());
    while let Some(message) = messages.next().await {
        let write =
            async { anyhow::Ok(client.write(&route.kind, &route.topic, message?.into_payload()).await?) };
        if let Err(cause) = write.await {
            drops.note(&route.topic, cause);
        }
    }
    bail!("DDS has closed the subscription to {}", route.topic)
}
