//! What each node's application writes and claims, and when.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::Peekable;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::{Rng, RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;
use rille_content::Source;
use rille_types::{NodeId, Policy, Time, TypeId};

use crate::random::{Zipf, exponential};
use crate::{ClaimLoad, Load, Scenario};

/// Random payloads of this length do not repeat.
const UNIQUE_BYTES: usize = 8;

/// One record to write. No other of its node and type has the same key and payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlannedWrite {
    /// When to call `write`. Zero for history and backlog.
    pub at: Time,
    /// Its type.
    pub kind: TypeId,
    /// Its key. Empty for an `all` type with one key.
    pub key: String,
    /// The length of its payload.
    pub size: usize,
    payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Payload {
    Random { seed: u64 },
    Content(Bytes),
}

impl PlannedWrite {
    /// The same bytes each time.
    pub fn payload(&self) -> Bytes {
        match &self.payload {
            Payload::Random { seed } => {
                let mut payload = vec![0; self.size];
                Pcg64Mcg::seed_from_u64(*seed).fill_bytes(&mut payload);
                payload.into()
            }
            Payload::Content(bytes) => bytes.clone(),
        }
    }
}

/// The share of claims that are for a task of the shift before.
const STRAGGLERS: f64 = 0.25;

/// One claim to make. Give it to [`TaskKeeper::claim`](crate::TaskKeeper::claim).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PlannedClaim {
    /// When.
    pub at: Time,
    /// The task.
    pub task: String,
    /// How long to keep it once it is granted.
    pub hold: Duration,
    /// Whether to complete it then, rather than release it.
    pub complete: bool,
    /// When to give it up.
    pub within: Option<Duration>,
    /// Further tasks, of which any will do.
    pub fallbacks: Vec<String>,
    /// A prefix to close at the same time.
    pub closes: Option<String>,
}

impl Scenario {
    /// The records of `node` that the whole team holds at time 0, in the order to write them.
    pub fn history(&self, node: NodeId) -> impl Iterator<Item = PlannedWrite> + Send + use<> {
        self.stock(node, "history", |load| load.history)
    }

    /// The records that `node` alone holds at time 0, in the order to write them, after its history.
    pub fn backlog(&self, node: NodeId) -> impl Iterator<Item = PlannedWrite> + Send + use<> {
        self.stock(node, "backlog", |load| load.backlog)
    }

    /// The writes of `node` during `duration`, in order of time. All fall while it is awake.
    pub fn writes(&self, node: NodeId) -> impl Iterator<Item = PlannedWrite> + Send + use<> {
        let awake = self.awake_spans(node);
        let streams = self.loads_of(node).filter_map(|(number, load)| {
            let times =
                arrivals(self.rng("arrivals", number), load.every?, load.periodic, load.window.clone());
            let mut writer = Writer::new(self, load, node, self.rng("writes", number));
            let is_first = |(first, _): (u64, &Load)| first == number;
            if self.loads_of(node).find(|(_, other)| other.kind == load.kind).is_some_and(is_first) {
                writer.short = Some(BTreeSet::new());
            }
            Some(while_awake(times, awake.clone()).map(move |at| writer.write(at)))
        });
        merge(streams, |write| write.at)
    }

    /// The claims of `node` during `duration`, in order of time. All fall while it is awake.
    pub fn claims(&self, node: NodeId) -> impl Iterator<Item = PlannedClaim> + Send + use<> {
        let awake = self.awake_spans(node);
        let loads = self.claim_loads.iter().enumerate().filter(|(_, load)| load.nodes.contains(node));
        let streams = loads.map(|(index, load)| {
            let number = stream_number(index, node);
            let times =
                arrivals(self.rng("claim arrivals", number), load.every, false, Time::ZERO..self.end());
            let (tasks, mut rng) = (Zipf::new(load.tasks, load.zipf), self.rng("claims", number));
            let ClaimLoad { hold, complete, within, fallbacks, shift, .. } = *load;
            while_awake(times, awake.clone()).map(move |at| {
                let present = shift.map(|shift| (at - Time::ZERO).as_micros() / shift.as_micros());
                let last = present.and_then(|shift| shift.checked_sub(1));
                let prefix = |shift| format!("shift-{shift}/");
                let mut task = || {
                    let shift = last.filter(|_| rng.random_bool(STRAGGLERS)).or(present);
                    format!("{}task-{}", shift.map(prefix).unwrap_or_default(), tasks.draw(&mut rng))
                };
                let (task, fallbacks) = (task(), (0..fallbacks).map(|_| task()).collect());
                PlannedClaim {
                    at,
                    task,
                    hold,
                    complete: rng.random_bool(complete),
                    within,
                    fallbacks,
                    closes: last.map(prefix),
                }
            })
        });
        merge(streams, |claim| claim.at)
    }

    fn loads_of(&self, node: NodeId) -> impl Iterator<Item = (u64, &Load)> {
        let loads = self.loads.iter().enumerate().filter(move |(_, load)| load.nodes.contains(node));
        loads.map(move |(index, load)| (stream_number(index, node), load))
    }

    fn stock(
        &self,
        node: NodeId,
        purpose: &str,
        count: fn(&Load) -> u64,
    ) -> impl Iterator<Item = PlannedWrite> + Send + use<> {
        let streams = self.loads_of(node).filter(|(_, load)| count(load) > 0).map(|(number, load)| {
            let mut writer = Writer::new(self, load, node, self.rng(purpose, number));
            (0..count(load)).map(move |_| writer.write(Time::ZERO))
        });
        streams.collect::<Vec<_>>().into_iter().flatten()
    }
}

/// What the keys that `node` writes start with.
pub(crate) fn key_prefix(shared_keys: bool, node: NodeId) -> String {
    if shared_keys { String::new() } else { format!("{}/", node.0) }
}

fn stream_number(entry: usize, node: NodeId) -> u64 {
    (entry as u64) << 8 | u64::from(node.0)
}

/// Draws the keys and sizes of one node's part in one load.
struct Writer {
    load: Load,
    /// What keys start with, or `None` if records have no key.
    prefix: Option<String>,
    keys: Zipf,
    /// The keys and sizes of its payloads under [`UNIQUE_BYTES`]. Each is used once, by one writer of a stream.
    short: Option<BTreeSet<(String, usize)>>,
    /// For each rank of key: how often it has been drawn, and its key's content.
    ranks: BTreeMap<usize, (u64, Option<Source>)>,
    rng: Pcg64Mcg,
}

impl Writer {
    fn new(scenario: &Scenario, load: &Load, node: NodeId, rng: Pcg64Mcg) -> Self {
        let keyed = scenario.team.types[load.kind.index()].policy != Policy::All
            || load.keys > 1
            || load.versions < u64::MAX;
        let prefix = keyed.then(|| key_prefix(load.shared_keys, node));
        let keys = Zipf::new(load.keys, load.zipf);
        Self { load: load.clone(), prefix, keys, short: None, ranks: BTreeMap::new(), rng }
    }

    fn write(&mut self, at: Time) -> PlannedWrite {
        let rank = if self.prefix.is_some() { self.keys.draw(&mut self.rng) } else { 0 };
        let (draws, source) = self.ranks.entry(rank).or_default();
        let number = *draws / self.load.versions * self.load.keys as u64 + rank as u64;
        let key = self.prefix.as_ref().map(|prefix| format!("{prefix}{number}")).unwrap_or_default();
        let (kind, mut size) = (self.load.kind, self.rng.random_range(self.load.bytes.clone()));
        source.take_if(|_| draws.is_multiple_of(self.load.versions));
        *draws += 1;
        if let Some(content) = self.load.content {
            let bytes =
                source.get_or_insert_with(|| Source::new(content, size, self.rng.random())).next_version();
            return PlannedWrite {
                at,
                kind,
                key,
                size: bytes.len(),
                payload: Payload::Content(bytes.into()),
            };
        }
        if size < UNIQUE_BYTES && !self.short.as_mut().is_some_and(|used| used.insert((key.clone(), size))) {
            size = UNIQUE_BYTES;
        }
        PlannedWrite { at, kind, key, size, payload: Payload::Random { seed: self.rng.random() } }
    }
}

fn arrivals(
    mut rng: Pcg64Mcg,
    every: Duration,
    periodic: bool,
    window: Range<Time>,
) -> impl Iterator<Item = Time> {
    let first = if periodic { every.mul_f64(rng.random()) } else { exponential(&mut rng, every) };
    let next = move |&at: &Time| Some(at + if periodic { every } else { exponential(&mut rng, every) });
    std::iter::successors(Some(window.start + first), next).take_while(move |&at| at < window.end)
}

fn while_awake(times: impl Iterator<Item = Time>, awake: Vec<Range<Time>>) -> impl Iterator<Item = Time> {
    let mut spans = awake.into_iter().peekable();
    times.filter(move |at| {
        while spans.next_if(|span| span.end <= *at).is_some() {}
        spans.peek().is_some_and(|span| span.contains(at))
    })
}

/// Merges streams that are each in order of time.
fn merge<T, S: Iterator<Item = T>, I: Iterator<Item = S>>(streams: I, time: fn(&T) -> Time) -> Merged<S> {
    Merged { streams: streams.map(Iterator::peekable).collect(), time }
}

struct Merged<S: Iterator> {
    streams: Vec<Peekable<S>>,
    time: fn(&S::Item) -> Time,
}

impl<S: Iterator> Iterator for Merged<S> {
    type Item = S::Item;

    fn next(&mut self) -> Option<S::Item> {
        let heads = self.streams.iter_mut().filter_map(|stream| Some(((self.time)(stream.peek()?), stream)));
        heads.min_by_key(|(at, _)| *at)?.1.next()
    }
}
