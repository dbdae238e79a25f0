//! The robot's messages of one topic, from their arrival until they are saved, expired or superseded.
//!
//! DDS acknowledges a message on arrival, and forgets it with its publisher or the participant. So it waits here.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rille_client::Policy;
use rille_types::MAX_RECORD_BYTES;

use crate::drops::Drops;
use crate::latches::{Change, Latches};
use crate::positions::{Position, Positions, PublisherId};
use crate::routes::Route;

/// The memory that one topic's waiting messages may take.
const MAX_WAITING_BYTES: usize = 256 << 20;

/// A message that waits for the node.
#[derive(Clone)]
pub struct Waiting {
    /// Rises along the queue.
    turn: u64,
    pub change: Change,
    /// When it arrived, by the clock of records.
    pub arrived: Duration,
}

impl Waiting {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.change.payload.len()
    }
}

pub struct Outbox<'a> {
    route: &'a Route,
    queue: VecDeque<Waiting>,
    bytes: usize,
    turns: u64,
    seen: Positions,
    latches: Option<Latches>,
    pub drops: Drops,
}

impl<'a> Outbox<'a> {
    /// An earlier run of the bridge has saved the messages up to `saved`, and has left some `stored` in their places.
    pub fn new(route: &'a Route, saved: Positions, stored: BTreeMap<usize, Bytes>) -> Self {
        let latches = route.has_latches().then(|| Latches::new(&saved, stored));
        Self {
            route,
            queue: VecDeque::new(),
            bytes: 0,
            turns: 0,
            seen: saved,
            latches,
            drops: Drops::default(),
        }
    }

    /// Takes a message from DDS, which gives each new reader a transient-local publisher's history again.
    pub fn receive(&mut self, position: Position, payload: Bytes, arrived: Duration) {
        let last = self.seen.of(position.publisher);
        self.seen.advance(position);
        let is_new = last.is_none_or(|last| position.number > last);
        if let Some(latches) = &mut self.latches {
            // One that was taken for gone gets a place again.
            if is_new || last == Some(position.number) && !latches.recall(position.publisher, &payload) {
                match latches.put(position, payload) {
                    Ok(change) => self.push(change, arrived),
                    Err(cause) => self.drops.note(&self.route.topic, cause),
                }
            }
        } else if is_new {
            if self.route.has_backlog() && last.is_some_and(|last| position.number > last + 1) {
                self.drops.note(&self.route.topic, "DDS has skipped one or more of a publisher's messages");
            }
            self.push(Change { payload, position: Some(position), ..Change::default() }, arrived);
        }
    }

    /// Withdraws the latched messages of publishers that have gone.
    pub fn roll_call(&mut self, alive: &[PublisherId], now: Duration) {
        for mut change in self.latches.as_mut().map(|latches| latches.retain(alive)).unwrap_or_default() {
            // What has yet to be saved cannot have been deleted.
            change.from.take_if(|from| self.queue.iter().any(|waiting| waiting.change.place == *from));
            self.push(change, now);
        }
    }

    fn push(&mut self, change: Change, arrived: Duration) {
        if change.payload.len() > MAX_RECORD_BYTES {
            return self.drops.note(&self.route.topic, "it is larger than a record may be");
        }
        if self.route.policy == Policy::Latest
            && let Some(superseded) =
                self.queue.iter().position(|waiting| waiting.change.place == change.place)
        {
            self.remove(superseded);
        }
        self.turns += 1;
        let waiting = Waiting { turn: self.turns, change, arrived };
        self.bytes += waiting.bytes();
        self.queue.push_back(waiting);
        while self.bytes > MAX_WAITING_BYTES {
            self.remove(0);
            let cause = format_args!("{} MiB of them wait for the node", MAX_WAITING_BYTES >> 20);
            self.drops.note(&self.route.topic, cause);
        }
    }

    /// Up to `most` of the oldest living messages, which fit in one call. They stay until they are [done](Self::done).
    ///
    /// A batch is as old as its first message, so time-sensitive ones go with those of about their own age.
    pub fn oldest(&mut self, most: usize, now: Duration) -> Vec<Waiting> {
        let expiry = self.route.expiry.unwrap_or(Duration::MAX);
        while self.queue.front().is_some_and(|first| now.saturating_sub(first.arrived) >= expiry) {
            self.remove(0);
            self.drops.note(&self.route.topic, "it expired before the node could take it");
        }
        let mut bytes = 0;
        let fits = |waiting: &&Waiting| {
            bytes += waiting.change.payload.len();
            bytes <= MAX_RECORD_BYTES && waiting.arrived.saturating_sub(self.queue[0].arrived) <= expiry / 8
        };
        self.queue.iter().take(most).take_while(fits).cloned().collect()
    }

    /// Lets go of `last`, and of all before it.
    pub fn done(&mut self, last: &Waiting) {
        while self.queue.front().is_some_and(|first| first.turn <= last.turn) {
            self.remove(0);
        }
    }

    pub fn waiting(&self) -> usize {
        self.queue.len()
    }

    fn remove(&mut self, index: usize) {
        self.bytes -= self.queue.remove(index).map_or(0, |waiting| waiting.bytes());
    }
}
