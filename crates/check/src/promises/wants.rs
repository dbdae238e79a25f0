//! A want gives only what it names, and each timed value within the scenario's limit.
//!
//! A key's *target* is its writer's last value from before the want, or else the first one after. Time counts from then until
//! the want gives that value or a later one, and only while the asker has an awake path to a node that is known to hold it.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_scenario::PlannedWant;
use rille_types::{NodeId, NodeSet, Time, TypeId};

use crate::facts::Facts;
use crate::figures::rounded;
use crate::history::Entry;
use crate::violation::{Violations, seconds};
use crate::world::Moment;
use crate::{Promise, Record, WantFigures};

/// An application's sight of a version of a timed key.
struct Sighting {
    at: Time,
    node: NodeId,
    version: u64,
    /// The want that gave it, unless a subscription did.
    want: Option<usize>,
}

pub struct Wants(BTreeMap<TypeId, BTreeMap<String, Vec<Sighting>>>);

/// The wait for one key.
struct Wait {
    counted: Duration,
    has_ended: bool,
    /// The target's bytes, times its hops when time first counted.
    byte_hops: u64,
}

impl Wants {
    pub fn new(facts: &Facts) -> Self {
        let mut timed = BTreeMap::<_, BTreeMap<_, _>>::new();
        for want in &facts.setup.wants {
            timed.entry(want.kind).or_default().extend(want.keys.iter().map(|key| (key.clone(), Vec::new())));
        }
        Self(timed)
    }

    /// Notes that `node` holds a record.
    pub fn seen(&mut self, at: Time, node: NodeId, record: &Record, want: Option<usize>) {
        if let Some(sightings) = self.0.get_mut(&record.id.kind).and_then(|keys| keys.get_mut(&record.key)) {
            sightings.push(Sighting { at, node, version: record.version, want });
        }
    }

    pub fn given(
        &mut self,
        facts: &Facts,
        violations: &mut Violations,
        at: Time,
        index: usize,
        record: &Record,
    ) {
        let want = &facts.setup.wants[index];
        if record.id.kind != want.kind || !want.covers(&record.key) {
            let evidence = || format!("got the key {:?} from a want that does not name it", record.key);
            violations.add(Promise::Integrity, at, want.node, evidence);
        }
        self.seen(at, want.node, record, Some(index));
    }

    /// Judges the waits, and gives each want's row of the report.
    pub fn finish(&self, facts: &Facts, violations: &mut Violations, end: Time) -> Vec<WantFigures> {
        let row = |(index, want): (usize, &PlannedWant)| {
            let waits: Vec<_> =
                want.keys.iter().filter_map(|key| self.wait(facts, index, key, end)).collect();
            let longest = waits.iter().map(|wait| wait.counted).max().unwrap_or_default();
            let missing = waits.iter().filter(|wait| !wait.has_ended).count();
            let (kind, of) = (facts.def(want.kind).name.clone(), facts.name(want.of).to_owned());
            if let Some(within) = want.within.filter(|within| longest > *within) {
                violations.add(Promise::Service, want.window.start, want.node, || {
                    format!(
                        "waited {:.2} s for {of}'s {kind}, which it wanted within {:.2} s; {missing} of {} never came",
                        longest.as_secs_f64(),
                        within.as_secs_f64(),
                        waits.len()
                    )
                });
            }
            let byte_hops: u64 = waits.iter().map(|wait| wait.byte_hops).sum();
            WantFigures {
                node: facts.name(want.node).to_owned(),
                kind,
                of,
                at_s: seconds(want.window.start),
                values: waits.len(),
                seconds: (missing == 0).then(|| rounded(longest.as_secs_f64(), 3)),
                bound_s: rounded(byte_hops as f64 / facts.setup.payload_rate, 3),
                within_s: want.within.map(|within| within.as_secs_f64()),
            }
        };
        facts.setup.wants.iter().enumerate().map(row).collect()
    }

    /// `None` if the key has had no value to wait for.
    fn wait(&self, facts: &Facts, index: usize, key: &str, end: Time) -> Option<Wait> {
        let (want, history) = (&facts.setup.wants[index], &facts.history);
        let slot = history.slots_of(want.kind, key).find(|slot| history.slots[*slot].origin == want.of)?;
        let nearness = |entry: &Entry| {
            (entry.write.called.max(want.window.start), std::cmp::Reverse(entry.write.version))
        };
        let target = history.writes_of(slot).min_by_key(nearness)?.write;
        let (from, end) = (target.called.max(want.window.start), want.window.end.min(end));
        let sightings = || self.0[&want.kind][key].iter().filter(|it| it.version >= target.version);
        let arrival = sightings().find(|it| it.want == Some(index)).map(|it| it.at);
        let (until, mut counted, mut first_hops) = (arrival.unwrap_or(end), Duration::ZERO, None);
        let moments = facts.world.during(from, until);
        for (number, moment) in moments.iter().enumerate() {
            let since = moment.since.max(from);
            let holders = sightings().filter(|it| it.at <= since).map(|it| it.node).chain([want.of]);
            if let Some(hops) = hops(moment, want.node, holders.collect()) {
                counted += moments.get(number + 1).map_or(until, |next| next.since) - since;
                first_hops.get_or_insert(hops);
            }
        }
        let byte_hops = u64::from(target.bytes) * first_hops.unwrap_or(0);
        (from < end).then_some(Wait { counted, has_ended: arrival.is_some(), byte_hops })
    }
}

/// The length of the shortest awake path from `node` to one of `holders`.
fn hops(moment: &Moment, node: NodeId, holders: NodeSet) -> Option<u64> {
    let widen =
        |near: &NodeSet| Some(near.iter().fold(*near, |all, it| all | moment.places[it.index()].neighbours));
    let circles = std::iter::successors(Some(NodeSet::of(node)), widen);
    // A group may hang together by a radio that makes no neighbours.
    let longest = moment.places[node.index()].group.len();
    circles.take(longest).position(|near| !(near & holders).is_empty()).map(|hops| hops as u64)
}
