//! Compares what a node's reads give with a mirror of it, with its neighbours, and with what waits say of it.

use std::time::Duration;

use rille_core::{BRIEF, Keys, Link, Node, Read, Receipt};
use rille_scenario::{FaultKind, Scenario, Trouble};
use rille_types::{NodeId, NodeSet, Policy, Team, Time, TypeId};

use crate::application::Versions;
use crate::crew::Crew;
use crate::recorder::Path;

/// How long the last holes of a backlog, and then the repair of skipped values, may take.
const AFTERMATH: Duration = Duration::from_secs(30);
/// A backlog is crossing if useful bytes have taken this share of the radio's rate in that time.
const BUSY_SHARE: f64 = 0.1;
/// No backlog puts a comparison off for longer.
const LONGEST_WAIT: Duration = Duration::from_secs(240);

/// How a mirror differs from its node's scan. One that has read all its events does not.
pub fn with_mirror(crew: &mut Crew, scenario: &Scenario, node: NodeId, now: Time) -> Option<String> {
    let mut found = None;
    crew.with(node, |machine| {
        let mirrored = machine.application.mirror.as_ref().map(|mirror| mirror.versions.clone());
        found = mirrored.and_then(|mirrored| difference(scenario, &machine.versions(now)?, &mirrored));
    });
    found
}

/// Objects if `holders` read nothing as new as a value that one is said to have, though their disks have had no fault.
///
/// Returns the holder that reads the value, or `None` if one cannot be judged.
pub fn with_receipt(
    crew: &mut Crew,
    scenario: &Scenario,
    holders: NodeSet,
    receipt: &Receipt,
    now: Time,
) -> Result<Option<NodeId>, String> {
    for holder in holders.iter() {
        let mut reads = None;
        crew.with(holder, |machine| reads = machine.reads(receipt, now));
        if reads != Some(false) {
            return Ok(reads.map(|_| holder));
        }
    }
    let Receipt { key, version, .. } = receipt;
    let names: Vec<_> = holders.iter().map(|holder| &*scenario.team.nodes[holder.index()]).collect();
    let (holder, kind) = (names.join(" or "), &scenario.team.types[receipt.id.kind.index()].name);
    Err(format!(
        "was told that {holder} has its {kind} {key:?} of version {version}, which {holder} does not read"
    ))
}

/// Objects if a node has a neighbour, and does not say that its long-lived time-sensitive values are in step.
pub fn out_of_step(node: &mut Node, team: &Team, local: Time) -> Option<String> {
    node.status(local).peers.iter().find(|peer| peer.link == Link::Up)?;
    let (_, def) = (0..).map(TypeId).zip(&team.types).find(|&(kind, def)| {
        let read = Read { kind, keys: Keys::One(String::new()), each_origin: true, floors: Vec::new() };
        def.policy == Policy::Latest
            && def.limits.is_some_and(|limits| limits.expiry > BRIEF)
            && node.read(local, &read).is_ok_and(|values| !values.in_step)
    })?;
    Some(format!("has a neighbour, and is still not in step in {}", def.name))
}

/// The comparisons of neighbours. Nodes that stay connected end with the same values, whoever else is away.
///
/// The scenario says when they have had time. Only a backlog that is still crossing puts off the verdict on a difference,
/// and the rest of the scenario with it.
pub struct Comparisons {
    /// When to count the useful bytes, ahead of each comparison. The last comes first.
    counts: Vec<Time>,
    /// For each node, those at the last count, and when that was.
    counted: (Vec<u64>, Time),
    /// The nodes whose comparisons are open, since when, and when they are made next.
    open: NodeSet,
    since: Time,
    due: Time,
}

impl Comparisons {
    pub fn new(scenario: &Scenario) -> Self {
        let compares =
            scenario.faults.iter().filter(|fault| fault.kind == FaultKind::Trouble(Trouble::Compare));
        let mut counts: Vec<_> = compares.map(|fault| fault.at - AFTERMATH).collect();
        counts.sort_unstable_by(|a, b| b.cmp(a));
        counts.dedup();
        Self {
            counts,
            counted: (Vec::new(), Time::ZERO),
            open: NodeSet::EMPTY,
            since: Time::ZERO,
            due: Time::NEVER,
        }
    }

    pub fn due(&self) -> Time {
        if self.are_open() { self.due } else { self.counts.last().copied().unwrap_or(Time::NEVER) }
    }

    pub fn are_open(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn begin(&mut self, node: NodeId, now: Time) {
        self.open.insert(node);
        (self.since, self.due) = (now, now);
    }

    /// Does what is [`due`](Self::due).
    pub fn run(&mut self, crew: &mut Crew, scenario: &Scenario, now: Time) {
        let useful: Vec<_> = scenario.node_ids().map(|node| crew.look(node).useful_bytes()).collect();
        let (before, then) = std::mem::replace(&mut self.counted, (useful, now));
        if !self.are_open() {
            self.counts.pop();
            return;
        }
        let gains = self.counted.0.iter().zip(before).map(|(after, before)| after.saturating_sub(before));
        // With broadcast, one frame serves every listener.
        let crossed = if scenario.team.radio.broadcast { gains.max().unwrap_or(0) } else { gains.sum() };
        let least = BUSY_SHARE * scenario.radio().rate_bps as f64 / 8.0 * (now - then).as_secs_f64();
        let may_wait = crossed as f64 > least && now < self.since + LONGEST_WAIT;
        for node in std::mem::take(&mut self.open).iter() {
            match with_neighbours(crew, scenario, node, (self.since, now)) {
                Some(_) if may_wait => self.open.insert(node),
                Some(evidence) => crew.with(node, |machine| machine.recorder.fail(now, node, evidence)),
                None => {}
            }
        }
        self.due = now + AFTERMATH;
    }
}

/// How a node differs from one that was its neighbour at `since`.
fn with_neighbours(
    crew: &mut Crew,
    scenario: &Scenario,
    node: NodeId,
    (since, now): (Time, Time),
) -> Option<String> {
    let radios_to = |other: NodeId| {
        scenario.team.radios().filter(move |radio| {
            let links = scenario.radios[radio.index].topology.iter().rfind(|entry| entry.at <= since);
            let hears = |from: NodeId, to: NodeId| {
                radio.nodes.contains(from)
                    && links.is_some_and(|it| it.loss[from.index()][to.index()].is_some())
            };
            hears(node, other) && hears(other, node)
        })
    };
    let mut neighbours =
        scenario.node_ids().filter(|&other| other > node && radios_to(other).next().is_some());
    neighbours.find_map(|other| {
        for each in [node, other] {
            let mut why = None;
            crew.with(each, |machine| why = machine.withholds_values(now));
            if let Some(why) = why {
                return Some(format!(
                    "cannot be compared: {} gives no values: {why}",
                    scenario.team.nodes[each.index()]
                ));
            }
        }
        let [own, theirs] = [node, other].map(|each| {
            let mut versions = None;
            crew.with(each, |machine| versions = machine.versions(now));
            let crosses = |kind| radios_to(other).any(|radio| radio.carries(kind));
            let is_for_both = |to: NodeSet| to.contains(node) && to.contains(other);
            versions.as_mut()?.retain(|(kind, ..), _| {
                scenario.team.types[kind.index()].to.is_none_or(is_for_both) && crosses(*kind)
            });
            versions
        });
        let (own, theirs) = own.zip(theirs)?;
        crew.with(node, |machine| machine.recorder.count(Path::NeighboursCompared));
        let name = |node: NodeId| &scenario.team.nodes[node.index()];
        if let Some(difference) = difference(scenario, &own, &theirs) {
            return Some(format!("differs from its neighbour {} in {difference}", name(other)));
        }
        // One neighbour is enough for old versions to go, whoever is away.
        let types = (0..).map(TypeId).zip(&scenario.team.types);
        let kinds = types.filter(|(kind, def)| {
            let is_bulk_latest = def.policy == Policy::Latest && def.limits.is_none();
            is_bulk_latest && radios_to(other).any(|radio| radio.carries(*kind))
        });
        let kinds: Vec<_> = kinds.map(|(kind, _)| kind).collect();
        [node, other].into_iter().filter(|_| !kinds.is_empty()).find_map(|each| {
            let mut old = None;
            crew.with(each, |machine| old = machine.superseded_value(now, &kinds));
            Some(format!(
                "agrees with {}, and {} still keeps its superseded {}",
                name(other),
                name(each),
                old?
            ))
        })
    })
}

fn difference(scenario: &Scenario, own: &Versions, other: &Versions) -> Option<String> {
    let slot @ (kind, key, origin) =
        own.keys().chain(other.keys()).find(|slot| own.get(*slot) != other.get(*slot))?;
    let (kind, origin) = (&scenario.team.types[kind.index()].name, &scenario.team.nodes[origin.index()]);
    Some(format!("{origin}'s {kind} {key:?}: it has {:?}, against {:?}", own.get(slot), other.get(slot)))
}
