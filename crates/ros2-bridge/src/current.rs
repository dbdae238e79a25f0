//! Publishes teammates' current values, and their time-sensitive records that have yet to expire.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::future::{pending, poll_fn};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::future::try_join_all;
use rille_client::{Deletion, Event, Policy, Record, Start, clock};
use tokio::time::{sleep, timeout};

use crate::bridge::Bridge;
use crate::latches;
use crate::matches::Subscribers;
use crate::ros::{DISCOVERY, Ros};
use crate::routes::Route;
use crate::topic::Topic;

/// How long a new writer's first message waits for volatile subscribers to find it.
const GREETING: Duration = Duration::from_secs(2);
/// The same for a message that does not expire. A busy program can take many seconds.
const PATIENT_GREETING: Duration = Duration::from_secs(15);

/// The writer of one origin and [place](latches), so that a late subscriber gets the message of each.
struct Outlet<'a> {
    topic: Topic<'a>,
    /// Of the newest message that it was given.
    version: u64,
    current: Option<Bytes>,
    /// Whether `current` waits for a subscriber. Without one, RustDDS would keep every replaced message for the next.
    is_held: bool,
    is_used: bool,
    /// The subscribers of a time-sensitive `all` topic that have found the writer.
    greeted: Subscribers,
}

/// `teammates` are some nodes, and the topic on which each one's messages appear. Returns only with an error.
pub async fn publish(
    bridge: &Bridge,
    ros: &Ros,
    route: &Route,
    teammates: &[(String, String)],
) -> Result<()> {
    let (delivered, discovered) = (bridge.delivered.get(&route.topic), clock::now() + DISCOVERY);
    let mut parting = pin!(bridge.parting.notified());
    let turn = if route.policy == Policy::All { Some(bridge.turn.read().await) } else { None };
    let mut outlets = BTreeMap::new();
    for (origin, name) in teammates {
        outlets.insert((origin.as_str(), 0), Outlet::new(ros, name, route)?);
    }
    let mut events = bridge.client.subscribe([&route.kind], Start::beginning()).await?;
    let mut discoveries = ros.discoveries();
    loop {
        // It is made first, so that a match during the releases is not missed.
        let matched = ros.next_match();
        let is_discovery = std::mem::replace(&mut discoveries, ros.discoveries()) != discoveries;
        for (origin, _) in teammates {
            let places = outlets.range_mut((origin.as_str(), 0)..=(origin.as_str(), usize::MAX));
            release_in_order(places.map(|(_, outlet)| outlet).collect(), is_discovery).await?;
        }
        if let Some(life) = route.expiry.filter(|_| route.policy == Policy::All) {
            try_join_all(outlets.values_mut().map(|outlet| outlet.greet(life / 4))).await?;
        }
        let event = tokio::select! {
            biased;
            () = &mut parting, if turn.is_some() => {
                try_join_all(outlets.values().map(|outlet| outlet.topic.flush())).await?;
                drop(turn);
                return pending().await;
            }
            event = events.next() => event?,
            () = matched => continue,
        };
        match event {
            Some(Event::Record(record)) => {
                let Some(place) = latches::place(&route.topic, &record.key) else { continue };
                let Some((origin, name)) = teammates.iter().find(|it| it.0 == record.id.origin) else {
                    continue;
                };
                let id = record.id.clone();
                if delivered.is_some_and(|delivered| delivered.contains(&id)) {
                    continue;
                }
                if let Some((expires, life)) = record.expires.zip(route.expiry)
                    && route.policy == Policy::All
                    && let Some(outlet) = outlets.get_mut(&(origin, place))
                {
                    outlet.gather(expires, life, discovered).await;
                    outlet.greet(left(expires) / 2).await?;
                }
                match outlets.entry((origin, place)) {
                    Entry::Occupied(vacated) if !route.is_urgent && record.payload.is_empty() => {
                        drop(vacated.remove())
                    }
                    Entry::Vacant(_) if record.payload.is_empty() => {}
                    Entry::Occupied(mut outlet) => outlet.get_mut().take(record).await?,
                    Entry::Vacant(free) => free.insert(Outlet::new(ros, name, route)?).take(record).await?,
                }
                if let Some(delivered) = delivered {
                    delivered.insert(&id);
                }
            }
            Some(Event::Deletion(Deletion { key, version, .. })) => {
                let deleted = latches::place(&route.topic, &key);
                for ((_, place), outlet) in &mut outlets {
                    if Some(*place) == deleted && outlet.version < version {
                        outlet.clear()?;
                    }
                }
            }
            _ => {}
        }
    }
}

fn left(until: Duration) -> Duration {
    until.saturating_sub(clock::now())
}

/// Releases one origin's messages from the oldest on. A new writer must not be passed while DDS is still matching it.
async fn release_in_order(mut outlets: Vec<&mut Outlet<'_>>, is_discovery: bool) -> Result<()> {
    let is_new = |outlet: &Outlet| outlet.is_held && !outlet.is_used;
    let must_wait = outlets.len() > 1 && outlets.iter().any(|outlet| is_new(outlet));
    let audience: Subscribers =
        outlets.iter().filter(|_| must_wait).flat_map(|it| it.topic.subscribers()).collect();
    outlets.sort_by_key(|outlet| outlet.version);
    for outlet in outlets {
        let is_awaited = is_new(outlet) && !audience.is_empty();
        if is_awaited {
            let _ =
                timeout(GREETING, outlet.topic.subscribers_become(|all| all.is_superset(&audience))).await;
        }
        outlet.release(is_discovery).await?;
        if is_awaited {
            timeout(GREETING, outlet.topic.flush()).await.unwrap_or(Ok(()))?;
        }
    }
    Ok(())
}

impl<'a> Outlet<'a> {
    fn new(ros: &'a Ros, name: &str, route: &'a Route) -> Result<Self> {
        Ok(Self {
            topic: Topic::advertise(ros, name, route)?,
            version: 0,
            current: None,
            is_held: false,
            is_used: false,
            greeted: Subscribers::new(),
        })
    }

    /// Holds up a time-sensitive message while a new writer may find more subscribers, which is until `discovered`.
    ///
    /// Once it has one, the message waits only during the first half of its `life`.
    async fn gather(&self, expires: Duration, life: Duration, discovered: Duration) {
        if clock::now() < discovered {
            sleep(left(discovered.min(expires.saturating_sub(life / 2)))).await;
            let first = self.topic.subscribers_become(|all| !all.is_empty());
            let _ = timeout(left(discovered.min(expires)), first).await;
        }
    }

    /// Waits for the subscribers that have come to find the writer, for `limit` at most.
    async fn greet(&mut self, limit: Duration) -> Result<()> {
        let greeted = std::mem::replace(&mut self.greeted, self.topic.subscribers());
        let new = &self.greeted - &greeted;
        if new.is_empty() {
            return Ok(());
        }
        timeout(GREETING.min(limit), self.topic.greet(&new)).await.unwrap_or(Ok(()))
    }

    async fn take(&mut self, record: Record) -> Result<()> {
        // A value comes again after a deletion, and after some faults of a disk.
        if record.policy == Policy::Latest && record.version <= self.version {
            return Ok(());
        }
        self.version = record.version;
        let Some(expires) = record.expires else {
            (self.current, self.is_held) = (Some(record.payload), true);
            return Ok(());
        };
        if self.publish_until(record.payload, expires).await? {
            // The older messages have expired too, and some subscriber may never acknowledge them.
            let subscribers = self.topic.subscribers();
            self.topic.renew()?;
            self.greeted.clear();
            let _ =
                timeout(GREETING, self.topic.subscribers_become(|all| all.is_superset(&subscribers))).await;
        }
        Ok(())
    }

    /// A subscriber that has fallen behind holds a message up, but not past its expiry. Says whether one has held it that long.
    async fn publish_until(&self, payload: Bytes, expires: Duration) -> Result<bool> {
        let (mut publish, mut is_held_up) = (pin!(self.topic.publish(payload)), false);
        // A timeout alone makes one more attempt when its time is up, and does not count a suspend.
        let living = poll_fn(|cx| {
            if left(expires).is_zero() {
                return Poll::Ready(Ok(()));
            }
            let attempt = publish.as_mut().poll(cx);
            is_held_up = attempt.is_pending();
            attempt
        });
        timeout(left(expires), living).await.unwrap_or(Ok(()))?;
        Ok(is_held_up)
    }

    /// Publishes what is held, or holds the message again if discovery has taken the last subscriber.
    async fn release(&mut self, is_discovery: bool) -> Result<()> {
        let Some(payload) = self.current.clone().filter(|_| self.is_held || is_discovery) else {
            return Ok(());
        };
        if self.topic.subscribers().is_empty() {
            self.clear()?;
            (self.current, self.is_held) = (Some(payload), true);
        } else if std::mem::take(&mut self.is_held) {
            if !std::mem::replace(&mut self.is_used, true) {
                timeout(PATIENT_GREETING, self.topic.greet(&self.topic.subscribers()))
                    .await
                    .unwrap_or(Ok(()))?;
            }
            self.topic.publish(payload).await?;
        }
        self.topic.trim();
        Ok(())
    }

    /// Leaves nothing for a late subscriber.
    fn clear(&mut self) -> Result<()> {
        self.current = None;
        if std::mem::take(&mut self.is_used) {
            self.topic.renew()?;
        }
        Ok(())
    }
}
