//! What the checker knows of a scenario before it is played.

use std::ops::Range;
use std::time::Duration;

use rille_scenario::{Access, FaultKind, Load, PlannedWant, Routing, Scenario, Trouble};
use rille_types::{NodeSet, Team, Time, TypeId};

use crate::promises::p6_deadline::DEADLINE;
use crate::spells::NEIGHBOUR_LATENCY;
use crate::{Cast, Expiries, Routes, Spells};

/// On a calm radio, no more than this share of frames is lost, held up or damaged, even within a burst.
const CALM_LOSS: f64 = 0.15;
/// On a quiet one, the records take no more than this share of the air, even if every node sends each.
const QUIET_AIR: f64 = 0.25;

/// What is known before a run.
#[derive(Clone, Debug)]
pub struct Setup {
    /// The scenario's name.
    pub name: String,
    /// The run's seed.
    pub seed: u64,
    /// The nodes and types.
    pub team: Team,
    /// Who is promised what.
    pub cast: Cast,
    /// The names of the radios after the first.
    pub further_radios: Vec<String>,
    /// The places of the radios whose latency makes no neighbours for the 500 ms.
    pub distant_radios: Vec<usize>,
    /// For each radio, how it forwards frames. One that is left out forwards none.
    pub routes: Vec<Option<Routes>>,
    /// When a node's disk or link is beyond what the promises assume.
    pub spells: Spells,
    /// When nodes change a type's expiry.
    pub expiries: Expiries,
    /// The types whose payloads are not random, so that they may be stored as deltas.
    pub coded: Vec<TypeId>,
    /// The most by which frames that are held up can make a node overestimate an age.
    pub age_doubt: Duration,
    /// Whether a disk or its budget can run short. Gaps for pruned records are allowed only then.
    pub may_prune: bool,
    /// Traffic and faults happen from [`Time::ZERO`] until this much later, when the shares are taken.
    pub duration: Duration,
    /// How long the team may then take to deliver all that is owed. Zero skips that check.
    pub settle: Duration,
    /// The longest that an fsync takes in the simulator.
    pub slowest_sync: Duration,
    /// False if the radio makes 500 ms physically impossible. Late records are then only counted.
    pub deadline_is_possible: bool,
    /// The times at which a type may be refused because the team's time-sensitive records need too much air.
    pub overloads: Vec<(TypeId, Range<Time>)>,
    /// For each further radio, the same times if it links nodes that the first does not.
    pub further_overloads: Vec<Vec<(TypeId, Range<Time>)>>,
    /// How many tries make a frame as sure to arrive as one try on a calm radio. At least 1.
    pub tries: f64,
    /// How many times as long as in a calm scenario an answer between awake neighbours may take. At least 1.
    pub slowness: f64,
    /// Whether nothing changes or is lost, and the load is so light that relays have no excuse either.
    pub is_quiet: bool,
    /// Whether every node's wall clock tells the true time, all through the run.
    pub clocks_are_right: bool,
    /// The nodes whose application subscribes with a named cursor, which holds back pruning.
    pub named_cursors: NodeSet,
    /// Whether an application that is reading can still fall behind its node, as a real process can.
    pub applications_may_lag: bool,
    /// What applications want.
    pub wants: Vec<PlannedWant>,
    /// The bytes of records that one link delivers in a second.
    pub payload_rate: f64,
}

impl Setup {
    /// The setup for a run of `scenario`, with applications that keep up with their nodes.
    pub fn of(scenario: &Scenario) -> Self {
        Self {
            name: scenario.name.clone(),
            seed: scenario.seed,
            team: (*scenario.team).clone(),
            cast: Cast::of(scenario),
            further_radios: scenario.radios.iter().filter_map(|radio| radio.name.clone()).collect(),
            may_prune: scenario.nodes.iter().any(|node| node.disk_budget.is_some()) || fills_a_disk(scenario),
            distant_radios: (0..scenario.radios.len())
                .filter(|radio| {
                    scenario.radios.len() > 1 && scenario.radios[*radio].settings.latency >= NEIGHBOUR_LATENCY
                })
                .collect(),
            routes: scenario.radios.iter().map(Routes::of).collect(),
            spells: Spells::of(scenario),
            expiries: Expiries::of(scenario),
            coded: scenario
                .loads
                .iter()
                .filter(|load| load.content.is_some())
                .map(|load| load.kind)
                .collect(),
            age_doubt: age_doubt(scenario),
            duration: scenario.duration,
            settle: scenario.settle,
            slowest_sync: scenario.slowest_sync(),
            deadline_is_possible: scenario.check_deadline,
            overloads: scenario.overloads(),
            further_overloads: (1..scenario.radios.len())
                .map(|radio| scenario.overloads_with(radio))
                .collect(),
            tries: tries(scenario),
            slowness: slowness(scenario),
            is_quiet: is_quiet(scenario),
            clocks_are_right: clocks_are_right(scenario),
            named_cursors: scenario.node_ids().filter(|node| scenario.nodes[node.index()].cursor).collect(),
            applications_may_lag: false,
            wants: scenario.wants.clone(),
            payload_rate: scenario.payload_rate(),
        }
    }
}

/// A stamp and its echo can each be held up, on the air or in a frozen node's socket.
fn age_doubt(scenario: &Scenario) -> Duration {
    let on_air = scenario.radios.iter().map(|radio| radio.settings).map(|radio| {
        let is_held = radio.mischief.delay + radio.mischief.duplicate > 0.0;
        radio.longest_delay(scenario.nodes.len()) + radio.mischief.delay_by * u32::from(is_held)
    });
    let of_faults = scenario.faults.iter().map(|fault| match fault.kind {
        FaultKind::Pause => fault.length,
        FaultKind::Trouble(Trouble::Detour(by)) => by,
        _ => Duration::ZERO,
    });
    2 * on_air.chain(of_faults).fold(scenario.slowest_sync(), Ord::max)
}

fn clocks_are_right(scenario: &Scenario) -> bool {
    scenario.nodes.iter().all(|node| node.clock_offset_ms == 0 && node.drift_ppm == 0.0)
        && !scenario
            .faults
            .iter()
            .any(|fault| matches!(fault.kind, FaultKind::Trouble(Trouble::ClockStep(_))))
}

/// The share of frames that are lost, held up or damaged, within a burst.
fn spoilt_share(scenario: &Scenario) -> f64 {
    scenario.loss_in_burst() + scenario.radio().mischief.delay + scenario.frame_damage
}

fn tries(scenario: &Scenario) -> f64 {
    (CALM_LOSS.ln() / spoilt_share(scenario).min(0.999).ln()).max(1.0)
}

/// The limits of a calm scenario count on a record crossing within the deadline, and on few repeats of what a timer sends.
/// Others get as many of their own worst cases, and as many more repeats as their losses need.
fn slowness(scenario: &Scenario) -> f64 {
    if is_calm(scenario) {
        return 1.0;
    }
    (scenario.worst_delay(scenario.slowest_sync()) / DEADLINE.as_secs_f64()).max(tries(scenario))
}

fn is_calm(scenario: &Scenario) -> bool {
    let radio = scenario.radio();
    scenario.check_deadline
        && scenario.radios.len() == 1
        && radio.access != Access::CarrierSense
        && radio.routing == Routing::None
        && radio.longest_delay(scenario.nodes.len()).is_zero()
        && spoilt_share(scenario) <= CALM_LOSS
        && scenario.slowest_sync() == scenario.sync
}

fn is_quiet(scenario: &Scenario) -> bool {
    let air = |load: &Load| {
        let records = load.every.map_or(f64::INFINITY, |every| load.nodes.len() as f64 / every.as_secs_f64());
        records * scenario.airtime(*load.bytes.end() as f64) * scenario.copies() * scenario.nodes.len() as f64
    };
    is_calm(scenario)
        && scenario.failure(scenario.worst_loss()) == 0.0
        && (scenario.radios[0].outages, scenario.topology().count(), scenario.faults.len()) == (None, 1, 0)
        && scenario.nodes.iter().all(|node| node.sleep.is_none())
        && scenario.loads.iter().all(|load| load.backlog == 0)
        && scenario.loads.iter().map(air).sum::<f64>() <= QUIET_AIR
}

fn fills_a_disk(scenario: &Scenario) -> bool {
    scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::Trouble(Trouble::FullDisk(_))))
}
