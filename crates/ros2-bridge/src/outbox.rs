//! The robot's messages of one topic, from their arrival until they are saved, expired or superseded.
//!
//! DDS acknowledges a message on arrival, and forgets it with its publisher or the participant. So it waits here.

use std::cmp::Ordering;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use rille_client::Policy;
use rille_types::MAX_RECORD_BYTES;

use crate::drops::Drops;
use crate::latches::Latches;
use crate::positions::{Position, Positions, PublisherId};
use crate::routes::Route;

/// The memory that one topic's waiting messages may take.
const MAX_WAITING_BYTES: usize = 256 << 20;

/// A message that waits for the node.
#[derive(Clone)]
pub struct Waiting {
    /// Rises along the queue.
    turn: u64,
    /// Which [key](crate::latches) of the topic it is for.
    pub place: usize,
    pub payload: Bytes,
    /// When it arrived, by the clock of records.
    pub arrived: Duration,
    /// `None` if it only vacates a place, or moves.
    pub position: Option<Position>,
}

impl Waiting {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.payload.len()
    }
}

pub struct Outbox<'a> {
    route: &'a Route,
    queue: VecDeque<Waiting>,
    bytes: usize,
    turns: u64,
    seen: Positions,
    latches: Option<Latches<PublisherId>>,
    pub drops: Drops,
}

impl<'a> Outbox<'a> {
    /// An earlier run of the bridge has saved the messages up to `saved`, and has left some `stored` in their places.
    pub fn new(route: &'a Route, saved: Positions, stored: BTreeMap<usize, Bytes>) -> Self {
        let latches = route.has_latches().then(|| Latches::new(stored));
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
        if let Some(latches) = &mut self.latches {
            let changes = match last.map(|last| position.number.cmp(&last)) {
                Some(Ordering::Less) => return,
                Some(Ordering::Equal) => latches.put_again(position.publisher, payload),
                Some(Ordering::Greater) | None => latches.put(position.publisher, payload),
            };
            for (place, payload) in
                changes.inspect_err(|cause| self.drops.note(&self.route.topic, cause)).unwrap_or_default()
            {
                self.push(place, payload, arrived, Some(position));
            }
        } else if last.is_none_or(|last| position.number > last) {
            if self.route.has_backlog() && last.is_some_and(|last| position.number > last + 1) {
                self.drops.note(&self.route.topic, "DDS has skipped one or more of a publisher's messages");
            }
            self.push(0, payload, arrived, Some(position));
        }
    }

    /// Withdraws the latched messages of publishers that have gone.
    pub fn roll_call(&mut self, alive: &[PublisherId], now: Duration) {
        let changes =
            self.latches.as_mut().map(|latches| latches.retain(|publisher| alive.contains(publisher)));
        for (place, payload) in changes.unwrap_or_default() {
            self.push(place, payload, now, None);
        }
    }

    fn push(&mut self, place: usize, payload: Bytes, arrived: Duration, position: Option<Position>) {
        if payload.len() > MAX_RECORD_BYTES {
            return self.drops.note(&self.route.topic, "it is larger than a record may be");
        }
        if self.route.policy == Policy::Latest
            && let Some(superseded) = self.queue.iter().position(|waiting| waiting.place == place)
        {
            self.remove(superseded);
        }
        self.turns += 1;
        let waiting = Waiting { turn: self.turns, place, payload, arrived, position };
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
            bytes += waiting.payload.len();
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
