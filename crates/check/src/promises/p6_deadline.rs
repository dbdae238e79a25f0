//! P6: between awake neighbours whose link is up, a time-sensitive record arrives within 500 ms.
//!
//! Who was a neighbour throughout is known only afterwards, so each write is watched until it has expired, and
//! then judged. That also gives the report's `urgent` figures.

use std::collections::VecDeque;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Policy, Time, TypeId};
use rustc_hash::FxHashMap;

use super::hops;
use crate::Promise;
use crate::facts::Facts;
use crate::figures::UrgentTally;
use crate::history::{Call, Entry, Rank, Write};
use crate::spells::nodes_in;
use crate::violation::Violations;
use crate::world::Moment;

/// From the call to `write` until a neighbour's application has the record.
pub const DEADLINE: Duration = Duration::from_millis(500);
/// A teammate counts as relayed if only relays join it to the writer for this long.
const RELAY_WINDOW: Duration = Duration::from_secs(2);
/// Leaves room for observations that come slightly out of order.
const GRACE: Duration = Duration::from_secs(1);

/// A write that has not been judged yet.
struct Watch {
    call: u64,
    called: Time,
    /// When the call returned its receipt.
    saved: Option<Time>,
    rank: Option<Rank>,
    /// The nodes that got this very record.
    received: NodeSet,
    /// For each node, when it got this record, or for a `latest` type a newer one.
    arrivals: Vec<Time>,
}

/// The writes of one `all` stream, or of one `latest` slot.
#[derive(Default)]
struct Lane {
    /// In the order of their calls.
    watches: VecDeque<Watch>,
    /// Judged writes whose delay still runs, since a newer `latest` value will end it.
    overdue: Vec<Overdue>,
}

struct Overdue {
    node: NodeId,
    called: Time,
    relayed: bool,
}

type LaneId = (NodeId, TypeId, u32);

/// Watches every time-sensitive write of a shared type.
#[derive(Default)]
pub struct Deadline {
    lanes: FxHashMap<LaneId, Lane>,
    tally: UrgentTally,
}

impl Deadline {
    pub fn called(&mut self, facts: &Facts, violations: &mut Violations, call: &Call) {
        let (id, called) = ((call.origin, call.kind, call.write.slot), call.write.called);
        let patience = facts.expiry(call.kind).unwrap_or_default().max(RELAY_WINDOW) + GRACE;
        let lane = self.lanes.entry(id).or_default();
        while let Some(watch) = lane.watches.pop_front_if(|watch| watch.called + patience < called) {
            judge(facts, violations, &mut self.tally, (id, &mut lane.overdue), &watch, called);
        }
        let arrivals = vec![Time::NEVER; facts.team_size()];
        lane.watches.push_back(Watch {
            call: call.number,
            called,
            saved: None,
            rank: None,
            received: NodeSet::EMPTY,
            arrivals,
        });
    }

    fn lane(&mut self, origin: NodeId, kind: TypeId, write: &Write) -> Option<&mut Lane> {
        self.lanes.get_mut(&(origin, kind, write.slot))
    }

    pub fn refused(&mut self, call: &Call) {
        if let Some(lane) = self.lane(call.origin, call.kind, &call.write) {
            lane.watches.retain(|watch| watch.call != call.number);
        }
    }

    pub fn saved(&mut self, at: Time, call: &Call) {
        let Some(lane) = self.lane(call.origin, call.kind, &call.write) else { return };
        if let Some(watch) = lane.watches.iter_mut().rfind(|watch| watch.call == call.number) {
            watch.saved = Some(at);
        }
        self.tally.writes.add(at - call.write.called);
    }

    pub fn first_sight(&mut self, call: u64, entry: &Entry) {
        let lane = self.lane(entry.origin, entry.kind, &entry.write);
        if let Some(watch) = lane.and_then(|lane| lane.watches.iter_mut().rfind(|watch| watch.call == call)) {
            watch.rank = Some(entry.rank);
        }
    }

    pub fn delivered(&mut self, facts: &Facts, at: Time, node: NodeId, entry: &Entry) {
        let Some(lane) = self.lanes.get_mut(&(entry.origin, entry.kind, entry.write.slot)) else { return };
        let supersedes = facts.def(entry.kind).policy == Policy::Latest;
        let mut found = false;
        for watch in lane.watches.iter_mut().rev() {
            let arrival = &mut watch.arrivals[node.index()];
            let is_older = watch.rank.map_or(watch.called < entry.write.called, |rank| rank < entry.rank);
            if watch.rank == Some(entry.rank) {
                found = true;
                watch.received.insert(node);
                *arrival = at.min(*arrival);
            } else if is_older && supersedes && *arrival == Time::NEVER {
                *arrival = at;
            } else if is_older && (found || watch.called + GRACE < entry.write.called) {
                break;
            }
        }
        for overdue in
            lane.overdue.extract_if(.., |overdue| overdue.node == node && overdue.called < entry.write.called)
        {
            self.tally.delays(overdue.relayed).add(at - overdue.called);
        }
    }

    pub fn finish(mut self, facts: &Facts, violations: &mut Violations, end: Time) -> UrgentTally {
        let mut lanes: Vec<_> = self.lanes.into_iter().collect();
        lanes.sort_by_key(|(id, _)| *id);
        for (id, mut lane) in lanes {
            for watch in &lane.watches {
                judge(facts, violations, &mut self.tally, (id, &mut lane.overdue), watch, end);
            }
            lane.overdue.iter().for_each(|overdue| self.tally.delays(overdue.relayed).add_never(1));
        }
        self.tally
    }
}

/// Whether the assumptions of P6 hold from `from` to `until`, for a writer and a reader, but for that of their link's delay.
pub fn is_promised(facts: &Facts, kind: TypeId, ends: NodeSet, from: Time, until: Time) -> bool {
    facts.setup.deadline_is_possible
        && facts.life(kind, ends, from, until) >= Some(DEADLINE)
        && facts.agree(kind, ends, from, until)
        && (nodes_in(&facts.setup.spells.slow, from, until) & ends).is_empty()
}

fn judge(
    facts: &Facts,
    violations: &mut Violations,
    tally: &mut UrgentTally,
    ((origin, kind, _), overdue): (LaneId, &mut Vec<Overdue>),
    watch: &Watch,
    now: Time,
) {
    let acquaintances = facts.world.acquaintances(&facts.setup.team, origin, watch.called);
    // A window that the end of the run cuts short counts for nobody.
    let throughout = |window, pick: &dyn Fn(&Moment) -> NodeSet| {
        let start = if watch.called + window <= now { acquaintances } else { NodeSet::EMPTY };
        let moments = facts.world.during(watch.called, watch.called + window).iter();
        moments.fold(start - NodeSet::of(origin), |set, moment| set & pick(moment))
    };
    let (mut neighbours, mut equipped) = (NodeSet::EMPTY, NodeSet::EMPTY);
    for radio in facts.setup.team.radios().filter(|radio| radio.carries(kind)) {
        equipped |= radio.nodes;
        if !facts.setup.distant_radios.contains(&radio.index) {
            neighbours |= throughout(DEADLINE, &|moment| moment.near_on(radio.index, origin));
        }
    }
    let beyond =
        |moment: &Moment| moment.places[origin.index()].group - moment.places[origin.index()].neighbours;
    let relayed = (throughout(RELAY_WINDOW, &beyond) & equipped) - neighbours;

    let in_range = hops::in_range(facts, (origin, kind), watch.called, watch.called + RELAY_WINDOW);
    for node in ((neighbours | relayed & in_range) & facts.setup.cast.readers).iter() {
        let (arrival, relayed) = (watch.arrivals[node.index()], relayed.contains(node));
        if arrival != Time::NEVER {
            tally.delays(relayed).add(arrival - watch.called);
        } else if facts.def(kind).policy == Policy::Latest {
            overdue.push(Overdue { node, called: watch.called, relayed });
        } else {
            tally.delays(relayed).add_never(1);
        }
        if relayed {
            let is_owed = facts.setup.is_quiet
                && facts.expiry(kind) >= Some(RELAY_WINDOW)
                && watch.called >= Time::ZERO + RELAY_WINDOW;
            if is_owed && arrival > watch.called + RELAY_WINDOW {
                violations.add(Promise::Service, watch.called + RELAY_WINDOW, node, || {
                    let record = facts.describe_call(origin, kind, watch.called);
                    format!("did not get {record} within {RELAY_WINDOW:?}, though idle relays joined them")
                });
            }
            continue;
        }
        tally.received += u64::from(watch.received.contains(node));
        if arrival > watch.called + DEADLINE {
            tally.add_late(watch.called + DEADLINE);
            let (ends, due) = (NodeSet::of(origin) | NodeSet::of(node), watch.called + DEADLINE);
            let distant = nodes_in(&facts.setup.spells.distant, watch.called, due);
            if (ends & distant).is_empty() && is_promised(facts, kind, ends, watch.called, due) {
                violations.add(Promise::P6, watch.called + DEADLINE, node, || {
                    let record = facts.describe_call(origin, kind, watch.called);
                    let write =
                        watch.saved.map(|saved| format!("; the write took {:?}", saved - watch.called));
                    let write = write.unwrap_or_default();
                    match arrival {
                        Time::NEVER => format!("did not get {record}, though their link was up{write}"),
                        _ => format!("got {record} only after {:?}{write}", arrival - watch.called),
                    }
                });
            }
        }
    }
}
