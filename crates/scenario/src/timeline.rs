//! What happens to the links, the power and the disks, in order of time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use rille_types::{NodeId, NodeSet, Time};

use crate::{FaultKind, Outages, Scenario, Trouble};

/// A node counts as awake this long after it gets power or is resumed.
pub const WAKE_UP: Duration = Duration::from_secs(1);

/// One step of a [`Timeline`]. Before the first, every node is awake and every link is down.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    /// One direction of a link changes. Links take no account of power: see the other changes for that.
    Link {
        /// Its radio's place in [`Scenario::radios`].
        radio: usize,
        /// The sender.
        from: NodeId,
        /// The listener.
        to: NodeId,
        /// The share of frames lost, or `None` if the link is down.
        loss: Option<f64>,
    },
    /// An entry of a radio's topology takes over. Its links come as changes of their own.
    Topology {
        /// The radio's place in [`Scenario::radios`].
        radio: usize,
        /// The entry's place in [`RadioSpec::topology`](crate::RadioSpec::topology).
        entry: usize,
    },
    /// A running or paused node loses power.
    PowerOff(NodeId),
    /// It gets power again.
    PowerOn(NodeId),
    /// A running node is frozen.
    Pause(NodeId),
    /// It runs again.
    Resume(NodeId),
    /// It has been running for [`WAKE_UP`], and is awake until the next `PowerOff` or `Pause`.
    Awake(NodeId),
    /// The disk of a node without power is emptied, and its application forgets everything.
    Wipe(NodeId),
    /// The same, and the disk is then set up as that of a new node.
    NewLog(NodeId),
    /// Keep a copy of the node's disk under this number. The node may be running.
    Snapshot(NodeId, usize),
    /// The disk of a node without power is replaced by the copy with this number, which is the fault's place in
    /// [`Scenario::faults`].
    Rollback(NodeId, usize),
    /// Trouble starts. Only where [`Scenario::simulator_only`] says so.
    Trouble(NodeId, Trouble),
    /// It ends.
    TroubleOver(NodeId, Trouble),
    /// `duration` is over. Unless `settle` is zero, the changes that heal everything follow.
    End,
}

/// Why the state changes. Causes at one instant act in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    End,
    Snapshot(usize),
    Topology { radio: usize, entry: usize },
    Flip { radio: usize, flapper: usize },
    SleepStart(NodeId),
    FaultStart(usize),
    SleepEnd(NodeId),
    FaultEnd(usize),
    Awake(NodeId),
}

/// Faults and sleeps may overlap, so each reason is counted.
#[derive(Clone, Copy, Default)]
struct NodeState {
    power_cuts: u32,
    pauses: u32,
    radio_cuts: u32,
    dead: bool,
    told: Power,
    awake_at: Time,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Power {
    #[default]
    Running,
    Paused,
    Off,
}

/// The up and down periods of one link, or of the mesh.
struct Flapper {
    /// The two ends, or `None` for the whole mesh.
    link: Option<NodeSet>,
    up: bool,
    rng: Pcg64Mcg,
}

impl Flapper {
    fn period(&mut self, outages: &Outages) -> Duration {
        let scale = if self.up { 1.0 } else { (1.0 - outages.up) / outages.up };
        outages.mean_up.mul_f64(scale * self.rng.random_range(0.25..1.75))
    }
}

/// Where one radio stands.
struct RadioState {
    flappers: Vec<Flapper>,
    entry: usize,
    /// What was last told of each direction of each link.
    links: Vec<Option<f64>>,
}

/// The changes of a scenario and their times, worked out as they are asked for.
pub struct Timeline {
    scenario: Scenario,
    /// Each cause, and how many times it is due.
    agenda: BTreeMap<(Time, Cause), u32>,
    ready: VecDeque<(Time, Change)>,
    nodes: Vec<NodeState>,
    radios: Vec<RadioState>,
    healed: bool,
}

impl Scenario {
    /// Every change, from time 0 until everything has healed.
    pub fn timeline(&self) -> Timeline {
        let mut timeline = Timeline::of_nodes(self);
        let size = self.nodes.len();
        for (radio, spec) in self.radios.iter().enumerate() {
            for (entry, topology) in spec.topology.iter().enumerate() {
                timeline.plan(topology.at, Cause::Topology { radio, entry });
            }
            let mut flappers = Vec::new();
            if let Some(outages) = spec.outages.filter(|outages| outages.up < 1.0) {
                let pairs = self.node_ids().flat_map(|high| {
                    self.node_ids()
                        .take(high.index())
                        .map(move |low| Some(NodeSet::of(low) | NodeSet::of(high)))
                });
                let links = if outages.each_link { pairs.collect() } else { vec![None] };
                for (index, link) in links.into_iter().enumerate() {
                    let mut rng = self.rng("outages", (radio as u64) << 32 | index as u64);
                    let mut flapper = Flapper { link, up: rng.random_bool(outages.up), rng };
                    // Time 0 falls inside a period.
                    let rest = flapper.period(&outages).mul_f64(flapper.rng.random());
                    timeline.plan(Time::ZERO + rest, Cause::Flip { radio, flapper: index });
                    flappers.push(flapper);
                }
            }
            timeline.radios.push(RadioState { flappers, entry: 0, links: vec![None; size * size] });
        }
        timeline
    }

    /// The spans of `duration` in which `node` is awake.
    pub fn awake_spans(&self, node: NodeId) -> Vec<Range<Time>> {
        let mut spans = Vec::new();
        let mut since = Some(Time::ZERO);
        for (at, change) in Timeline::of_nodes(self) {
            if change == Change::Awake(node) {
                since = Some(at);
            } else if [Change::PowerOff(node), Change::Pause(node), Change::End].contains(&change) {
                spans.extend(since.take().map(|since| since..at));
            }
            if change == Change::End {
                break;
            }
        }
        spans
    }

    /// The nodes that die for good.
    pub fn retired(&self) -> NodeSet {
        let retirements = self
            .faults
            .iter()
            .filter(|fault| matches!(fault.kind, FaultKind::Trouble(Trouble::Retire | Trouble::Leave)));
        retirements.filter(|fault| fault.at < self.end()).map(|fault| fault.node).collect()
    }
}

impl Timeline {
    /// A timeline of sleeps and faults alone.
    fn of_nodes(scenario: &Scenario) -> Self {
        let size = scenario.nodes.len();
        let mut timeline = Self {
            scenario: scenario.clone(),
            agenda: BTreeMap::new(),
            ready: VecDeque::new(),
            nodes: vec![NodeState::default(); size],
            radios: Vec::new(),
            healed: false,
        };
        timeline.plan(scenario.end(), Cause::End);
        for (node, spec) in scenario.node_ids().zip(&scenario.nodes) {
            if let Some(sleep) = spec.sleep {
                timeline.plan(sleep.first, Cause::SleepStart(node));
            }
        }
        for (index, fault) in scenario.faults.iter().enumerate() {
            timeline.plan(fault.at, Cause::FaultStart(index));
            if let FaultKind::Rollback(to, _) = fault.kind {
                timeline.plan(to, Cause::Snapshot(index));
            }
        }
        timeline
    }

    fn plan(&mut self, at: Time, cause: Cause) {
        *self.agenda.entry((at, cause)).or_default() += 1;
    }

    fn act(&mut self, now: Time, cause: Cause) {
        match cause {
            Cause::End => self.end(now),
            Cause::Snapshot(index) => {
                self.ready.push_back((now, Change::Snapshot(self.scenario.faults[index].node, index)));
            }
            Cause::Topology { radio, entry } => {
                self.radios[radio].entry = entry;
                self.ready.push_back((now, Change::Topology { radio, entry }));
                self.tell_links(now);
            }
            Cause::Flip { radio, flapper } => {
                let outages = self.scenario.radios[radio].outages.expect("only outages flip links");
                let flapper = &mut self.radios[radio].flappers[flapper];
                flapper.up = !flapper.up;
                let (period, link) = (flapper.period(&outages).max(Duration::from_micros(1)), flapper.link);
                self.plan(now + period, cause);
                match link {
                    Some(ends) => self.tell_links_among(now, radio, ends),
                    None => self.tell_links(now),
                }
            }
            Cause::SleepStart(node) => {
                let sleep = self.scenario.nodes[node.index()].sleep.expect("only sleepers sleep");
                self.plan(now + sleep.length, Cause::SleepEnd(node));
                self.plan(now + sleep.every, cause);
                self.update(now, node, |state| state.power_cuts += 1);
            }
            Cause::SleepEnd(node) => self.update(now, node, |state| state.power_cuts -= 1),
            Cause::FaultStart(index) => self.start_fault(now, index),
            Cause::FaultEnd(index) => self.end_fault(now, index),
            Cause::Awake(node) => {
                let state = &self.nodes[node.index()];
                if state.told == Power::Running && state.awake_at == now {
                    self.ready.push_back((now, Change::Awake(node)));
                }
            }
        }
    }

    fn start_fault(&mut self, now: Time, index: usize) {
        let fault = self.scenario.faults[index];
        let node = fault.node;
        self.update(now, node, |state| match fault.kind {
            FaultKind::Kill | FaultKind::Wipe | FaultKind::NewLog | FaultKind::Rollback(..) => {
                state.power_cuts += 1
            }
            FaultKind::Pause => state.pauses += 1,
            FaultKind::Cut => state.radio_cuts += 1,
            FaultKind::Trouble(trouble) => state.dead |= matches!(trouble, Trouble::Retire | Trouble::Leave),
        });
        match fault.kind {
            FaultKind::Kill | FaultKind::Pause => {}
            FaultKind::Cut => self.tell_links(now),
            FaultKind::Wipe => self.ready.push_back((now, Change::Wipe(node))),
            FaultKind::NewLog => self.ready.push_back((now, Change::NewLog(node))),
            FaultKind::Rollback(..) => self.ready.push_back((now, Change::Rollback(node, index))),
            FaultKind::Trouble(trouble) => self.ready.push_back((now, Change::Trouble(node, trouble))),
        }
        self.plan(now + fault.length, Cause::FaultEnd(index));
    }

    fn end_fault(&mut self, now: Time, index: usize) {
        let fault = self.scenario.faults[index];
        let node = fault.node;
        match fault.kind {
            FaultKind::Kill | FaultKind::Wipe | FaultKind::NewLog | FaultKind::Rollback(..) => {
                self.update(now, node, |state| state.power_cuts -= 1);
            }
            FaultKind::Pause => self.update(now, node, |state| state.pauses -= 1),
            FaultKind::Cut => {
                self.nodes[node.index()].radio_cuts -= 1;
                self.tell_links(now);
            }
            FaultKind::Trouble(trouble) => self.ready.push_back((now, Change::TroubleOver(node, trouble))),
        }
    }

    /// Ends every sleep and fault early, and drops those that have not started. A newcomer gets power now, so it still joins.
    fn end(&mut self, now: Time) {
        self.ready.push_back((now, Change::End));
        let agenda = std::mem::take(&mut self.agenda);
        if self.scenario.settle.is_zero() {
            return;
        }
        self.healed = true;
        self.tell_links(now);
        for ((at, cause), times) in agenda {
            match cause {
                Cause::SleepEnd(_) | Cause::FaultEnd(_) => (0..times).for_each(|_| self.plan(now, cause)),
                Cause::FaultStart(index)
                    if self.scenario.faults[index].kind == FaultKind::Trouble(Trouble::Join) =>
                {
                    self.plan(now, cause);
                }
                Cause::Awake(_) => self.plan(at, cause),
                _ => {}
            }
        }
    }

    /// Edits a node's state, and tells what that does to its power.
    fn update(&mut self, now: Time, node: NodeId, edit: impl FnOnce(&mut NodeState)) {
        let state = &mut self.nodes[node.index()];
        edit(state);
        let power = match *state {
            NodeState { power_cuts: 1.., .. } | NodeState { dead: true, .. } => Power::Off,
            NodeState { pauses: 1.., .. } => Power::Paused,
            _ => Power::Running,
        };
        let changes: &[Change] = match (std::mem::replace(&mut state.told, power), power) {
            (Power::Running | Power::Paused, Power::Off) => &[Change::PowerOff(node)],
            (Power::Running, Power::Paused) => &[Change::Pause(node)],
            (Power::Paused, Power::Running) => &[Change::Resume(node)],
            (Power::Off, Power::Running) => &[Change::PowerOn(node)],
            (Power::Off, Power::Paused) => &[Change::PowerOn(node), Change::Pause(node)],
            _ => return,
        };
        self.ready.extend(changes.iter().map(|&change| (now, change)));
        if power == Power::Running {
            state.awake_at = now + WAKE_UP;
            self.agenda.insert((now + WAKE_UP, Cause::Awake(node)), 1);
        }
    }

    /// Tells the links that differ from what was told before.
    fn tell_links(&mut self, now: Time) {
        for radio in 0..self.radios.len() {
            self.tell_links_among(now, radio, self.scenario.radios[radio].nodes);
        }
    }

    fn tell_links_among(&mut self, now: Time, radio: usize, nodes: NodeSet) {
        let nodes = nodes & self.scenario.radios[radio].nodes;
        for (from, to) in
            nodes.iter().flat_map(|from| (nodes - NodeSet::of(from)).iter().map(move |to| (from, to)))
        {
            let loss = self.loss(radio, from.index(), to.index());
            let told = &mut self.radios[radio].links[from.index() * self.nodes.len() + to.index()];
            if std::mem::replace(told, loss) != loss {
                self.ready.push_back((now, Change::Link { radio, from, to, loss }));
            }
        }
    }

    fn loss(&self, radio: usize, from: usize, to: usize) -> Option<f64> {
        let (spec, RadioState { flappers, entry, .. }) = (&self.scenario.radios[radio], &self.radios[radio]);
        let loss = spec.topology[*entry].loss[from][to];
        if self.healed {
            return loss.or(Some(spec.settings.loss));
        }
        let (low, high) = (from.min(to), from.max(to));
        let flapper = if flappers.len() > 1 { high * (high - 1) / 2 + low } else { 0 };
        let up = flappers.get(flapper).is_none_or(|flapper| flapper.up);
        loss.filter(|_| up && self.nodes[from].radio_cuts == 0 && self.nodes[to].radio_cuts == 0)
    }
}

impl Iterator for Timeline {
    type Item = (Time, Change);

    fn next(&mut self) -> Option<Self::Item> {
        while self.ready.is_empty() {
            let ((now, cause), times) = self.agenda.pop_first()?;
            (0..times).for_each(|_| self.act(now, cause));
        }
        self.ready.pop_front()
    }
}
