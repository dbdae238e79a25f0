//! From the robot's own topic to records.

use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures_util::StreamExt;
use rille_client::{Client, Error, NewRecord};
use rille_types::MAX_RECORD_BYTES;

use crate::drops::Drops;
use crate::latches::{self, Latches};
use crate::ros::Ros;
use crate::routes::Route;

/// A time-sensitive message must not wait out a restart of the node: its expiry would count from the write.
const URGENT_PATIENCE: Duration = Duration::from_millis(20);
/// The most waiting messages that share one fsync. Time-sensitive ones go alone, as a batch is refused whole.
const BULK_BATCH: usize = 256;
/// How often a topic with latches is checked for publishers that have gone.
const ROLL_CALL: Duration = Duration::from_secs(1);

/// Writes each message of the topic as a record, whose key is the topic's name. Returns only with an error.
pub async fn carry(ros: &Ros, client: &Client, route: &Route) -> Result<()> {
    let (patience, most) = if route.is_urgent { (URGENT_PATIENCE, 1) } else { (Duration::MAX, BULK_BATCH) };
    let (client, drops) = (client.clone().with_patience(patience), Drops::default());
    let mut latches = match route.has_latches() {
        true => Some(Latches::new(stored_places(&client, route).await?)),
        false => None,
    };
    let mut waiting = ros.reader(route)?.async_sample_stream().ready_chunks(most);
    loop {
        let samples = tokio::select! {
            samples = waiting.next() => samples,
            () = tokio::time::sleep(ROLL_CALL), if latches.is_some() => Some(Vec::new()),
        };
        let Some(samples) = samples else { bail!("DDS has closed the subscription to {}", route.topic) };
        let messages = samples
            .into_iter()
            .filter_map(|sample| sample.inspect_err(|cause| drops.note(&route.topic, cause)).ok())
            .map(|sample| (sample.sample_info().writer_guid(), sample.into_value().into_payload()));
        let changes: Vec<(usize, Bytes)> = match &mut latches {
            Some(latches) => {
                for (publisher, message) in messages {
                    latches.put(publisher, message).unwrap_or_else(|cause| drops.note(&route.topic, cause));
                }
                let alive = ros.publishers();
                latches.retain(|publisher| alive.contains(publisher));
                latches.take_changes()
            }
            None => messages.map(|(_, message)| (0, message)).collect(),
        };
        let record =
            |(place, payload)| NewRecord::new(&route.kind, latches::key(&route.topic, place), payload);
        let records: Vec<_> = changes.into_iter().map(record).collect();
        // A large message goes alone, so that no batch is too large for the node.
        let is_small = |record: &NewRecord| record.payload.len() <= MAX_RECORD_BYTES / BULK_BATCH;
        for batch in records.chunk_by(|first, second| is_small(first) && is_small(second)) {
            if let Err(cause) = client.write_batch(batch.to_vec()).await {
                batch.iter().for_each(|_| drops.note(&route.topic, &cause));
            }
        }
    }
}

/// How many places of the topic this node has messages of its own in.
async fn stored_places(client: &Client, route: &Route) -> Result<usize> {
    let mut scan = client.scan(&route.kind, &format!("{}#", route.topic)).each_origin(true);
    let (me, mut stored) = (client.status().await?.node, 0);
    loop {
        match scan.next_page().await {
            Ok(Some(page)) => {
                let mine =
                    page.records.iter().filter(|record| record.id.origin == me && !record.payload.is_empty());
                let places = mine.filter_map(|record| latches::place(&route.topic, &record.key));
                stored = places.map(|place| place + 1).fold(stored, usize::max);
            }
            Ok(None) => return Ok(stored),
            // A node that is catching up cannot say, so every place is vacated.
            Err(Error::CatchingUp(_)) => return Ok(latches::MAX_PUBLISHERS),
            Err(error) => return Err(error.into()),
        }
    }
}
