//! The robot's messages that an earlier deletion hides.
//!
//! A node that has not heard of a teammate's disk fault writes versions below that one's deletions. Reads show such a value as a
//! conflict, and no subscriber gets it until it is written again.

use std::time::Duration;

use rille_client::{Change, Client, Error, Record, clock};
use tokio::time::sleep;

use crate::latches;
use crate::routes::Route;

/// How often the route's count of conflicts is looked at.
const PAUSE: Duration = Duration::from_secs(1);
/// How often the topic is read while that count stays the same. One conflict may have ended as another began.
const RECHECK: Duration = Duration::from_secs(30);

/// The count at the last read of a topic, and when that was.
#[derive(Default)]
pub struct Conflicts(u64, Duration);

impl Conflicts {
    /// Waits until the topic may have a new one.
    pub async fn suspected(&self, route: &Route) {
        let is_due = |count| count > 0 && (count != self.0 || clock::now() >= self.1 + RECHECK);
        loop {
            sleep(PAUSE).await;
            if is_due(route.conflicts.get()) {
                return;
            }
        }
    }

    /// Notes that the topic has none left.
    pub fn settle(&mut self, route: &Route) {
        *self = Self(route.conflicts.get(), clock::now());
    }
}

/// What `me` has to write again: its hidden messages, and then its newer ones, since teammates publish in the order of versions.
pub async fn hidden(client: &Client, route: &Route, me: &str) -> Result<Vec<latches::Change>, Error> {
    let place = |it: &Record| latches::place(&route.topic, &it.key).filter(|_| it.id.origin == me);
    let mut scan = client.scan(&route.kind, &route.topic).each_origin(true);
    let mut messages = Vec::new();
    while let Some(page) = scan.next_page().await? {
        for conflict in page.conflicts {
            // One that loses only to a teammate's value is still published.
            if let Change::Value(record) = conflict
                && !page.records.iter().any(|it| it.key == record.key && it.id.origin == me)
            {
                messages.push((record, true));
            }
        }
        messages.extend(page.records.into_iter().map(|record| (record, false)));
    }
    messages.retain(|(record, _)| place(record).is_some() && !record.payload.is_empty());
    messages.sort_by_key(|(record, _)| record.version);
    let change = |(record, _): (Record, bool)| {
        Some(latches::Change { place: place(&record)?, payload: record.payload, ..Default::default() })
    };
    Ok(messages.into_iter().skip_while(|(_, is_hidden)| !is_hidden).filter_map(change).collect())
}
