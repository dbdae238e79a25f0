//! From the robot's own topic to records.

use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::StreamExt;
use rille_client::{Client, NewRecord};
use rille_types::MAX_RECORD_BYTES;

use crate::drops::Drops;
use crate::ros::Ros;
use crate::routes::Route;

/// A time-sensitive message must not wait out a restart of the node: its expiry would count from the write.
const URGENT_PATIENCE: Duration = Duration::from_millis(20);
/// The most waiting messages that share one fsync. Time-sensitive ones go alone, as a batch is refused whole.
const BULK_BATCH: usize = 256;

/// Writes each message of the topic as a record, whose key is the topic's name. Returns only with an error.
pub async fn carry(ros: &Ros, client: &Client, route: &Route) -> Result<()> {
    let (patience, most) = if route.is_urgent { (URGENT_PATIENCE, 1) } else { (Duration::MAX, BULK_BATCH) };
    let (client, drops) = (client.clone().with_patience(patience), Drops::default());
    let mut waiting = ros.reader(route)?.async_bare_sample_stream().ready_chunks(most);
    while let Some(messages) = waiting.next().await {
        let records: Vec<_> = messages
            .into_iter()
            .filter_map(|message| message.inspect_err(|cause| drops.note(&route.topic, cause)).ok())
            .map(|message| NewRecord::new(&route.kind, &route.topic, message.into_payload()))
            .collect();
        // A large message goes alone, so that no batch is too large for the node.
        let is_small = |record: &NewRecord| record.payload.len() <= MAX_RECORD_BYTES / BULK_BATCH;
        for batch in records.chunk_by(|first, second| is_small(first) && is_small(second)) {
            if let Err(cause) = client.write_batch(batch.to_vec()).await {
                batch.iter().for_each(|_| drops.note(&route.topic, &cause));
            }
        }
    }
    bail!("DDS has closed the subscription to {}", route.topic)
}
