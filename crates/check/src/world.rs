//! The truth that nodes are never told: who had power, who could hear whom, and whose disk was lost.

use std::time::Duration;

use rille_types::{MAX_RADIOS, NodeId, NodeSet, Team, Time, TypeId};

use crate::keepers::Keepers;
use crate::{Cast, NodeChange, Routes};

/// A node is awake this long after it gets power or is resumed.
pub const WAKING: Duration = Duration::from_secs(1);

/// The team between two changes.
pub struct Moment {
    pub since: Time,
    pub awake: NodeSet,
    /// For each radio, whether a frame could pass from one running node to another.
    pub usable: [bool; MAX_RADIOS],
    pub places: Vec<Place>,
    /// With several radios, the neighbours of each node on each.
    by_radio: Vec<Vec<NodeSet>>,
    /// For each radio that forwards, the nodes that a short path joins to each.
    near: Vec<Option<Vec<NodeSet>>>,
}

impl Moment {
    pub fn neighbours_on(&self, radio: usize, node: NodeId) -> NodeSet {
        self.by_radio.get(radio).map_or(self.places[node.index()].neighbours, |nodes| nodes[node.index()])
    }

    /// Those of them that are promised the 500 ms.
    pub fn near_on(&self, radio: usize, node: NodeId) -> NodeSet {
        let neighbours = self.neighbours_on(radio, node);
        self.near
            .get(radio)
            .and_then(Option::as_ref)
            .map_or(neighbours, |near| neighbours & near[node.index()])
    }

    /// The neighbours of `node` on the radios that carry a type.
    pub fn neighbours_for(&self, team: &Team, kind: TypeId, node: NodeId) -> NodeSet {
        let carriers = team.radios().filter(|radio| radio.carries(kind));
        carriers.fold(NodeSet::EMPTY, |nodes, radio| nodes | self.neighbours_on(radio.index, node))
    }

    pub fn has_usable_link(&self) -> bool {
        self.usable.contains(&true)
    }

    /// The nodes that news can get to from `informed`, over any number of hops.
    fn spread(&self, informed: NodeSet) -> NodeSet {
        closure(informed, |node| self.places[node.index()].reaches)
    }
}

/// One node's surroundings in a [`Moment`].
#[derive(Clone, Copy, Default)]
pub struct Place {
    /// The nodes with power that its frames reach, if it has power itself.
    pub reaches: NodeSet,
    /// The awake nodes with a link to it in both directions, if it is awake itself. Of several radios, only those count that
    /// carry every type.
    pub neighbours: NodeSet,
    /// Itself, its neighbours on any radio, theirs, and so on. Empty unless it is awake.
    pub group: NodeSet,
}

/// A node lost what it had saved after `back_to`.
pub struct DiskLoss {
    pub node: NodeId,
    pub at: Time,
    pub back_to: Time,
    pub cause: NodeChange,
}

/// A call to retire a node, which no majority can have heard yet.
struct Motion {
    dead: NodeId,
    informed: NodeSet,
}

/// Every change so far.
pub struct World {
    /// For each radio and node, the nodes in its range.
    ranges: Vec<Vec<NodeSet>>,
    routes: Vec<Option<Routes>>,
    /// The nodes whose radios have power. A node that is only stopped is among them.
    forwarding: NodeSet,
    /// The same as `ranges`, with the nodes that forwarding joins.
    radios: Vec<Vec<NodeSet>>,
    /// The radios that carry every type.
    full_radios: Vec<usize>,
    /// For each node, those in its range on any radio.
    links: Vec<NodeSet>,
    /// For each node, those that it has had a link with, in either direction. It is empty until the first links are given.
    ever_linked: Vec<NodeSet>,
    powered: NodeSet,
    paused: NodeSet,
    /// For each node; [`Time::NEVER`] while it is off or frozen.
    awake_from: Vec<Time>,
    next_waking: Time,
    pub retired: NodeSet,
    /// The nodes that a majority may have retired, whether or not a caller has been told.
    pub retiring: NodeSet,
    /// For each node, when a caller was first told that the team had added it.
    pub added: Vec<Time>,
    /// When nodes heard of newcomers, and how many nodes each listed from then on.
    pub growths: Vec<(Time, NodeId, usize)>,
    pub keepers: Keepers,
    motions: Vec<Motion>,
    cast: Cast,
    pub moments: Vec<Moment>,
    /// A [`NodeChange::Stop`] is listed as a power cut, since either ends a boot.
    pub changes: Vec<(Time, NodeId, NodeChange)>,
    /// The true power cuts, which also restart a node's clock.
    pub reboots: Vec<(Time, NodeId)>,
    pub losses: Vec<DiskLoss>,
}

impl World {
    pub fn new(team: &Team, cast: &Cast, routes: &[Option<Routes>]) -> Self {
        let size = team.nodes.len();
        let everyone = NodeSet::all(size);
        let mut world = Self {
            ranges: vec![vec![everyone; size]],
            routes: routes.to_vec(),
            forwarding: everyone,
            radios: vec![vec![everyone; size]],
            full_radios: team
                .radios()
                .filter(|radio| team.type_ids().all(|kind| radio.carries(kind)))
                .map(|radio| radio.index)
                .collect(),
            links: vec![everyone; size],
            ever_linked: Vec::new(),
            powered: everyone,
            paused: NodeSet::EMPTY,
            awake_from: vec![Time::ZERO; size],
            next_waking: Time::NEVER,
            retired: NodeSet::EMPTY,
            retiring: NodeSet::EMPTY,
            added: vec![Time::NEVER; size],
            growths: Vec::new(),
            keepers: Keepers::new(team),
            motions: Vec::new(),
            cast: cast.clone(),
            moments: Vec::new(),
            changes: Vec::new(),
            reboots: Vec::new(),
            losses: Vec::new(),
        };
        world.begin_moment(Time::ZERO);
        world
    }

    /// Wakes the nodes whose first second is over.
    pub fn advance(&mut self, now: Time) {
        while self.next_waking <= now && self.next_waking != Time::NEVER {
            self.begin_moment(self.next_waking);
        }
    }

    pub fn set_links(&mut self, at: Time, ranges: Vec<Vec<NodeSet>>) {
        if ranges != self.ranges {
            self.ranges = ranges;
            self.follow_routes();
            self.begin_moment(at);
        }
        self.remember_links();
    }

    fn follow_routes(&mut self) {
        self.radios.clone_from(&self.ranges);
        for (links, routes) in self.radios.iter_mut().zip(&self.routes) {
            routes.iter().for_each(|routes| *links = routes.reach(links, self.forwarding));
        }
        let on_any =
            |node: usize| self.radios.iter().fold(NodeSet::EMPTY, |reach, links| reach | links[node]);
        self.links = (0..self.links.len()).map(on_any).collect();
    }

    fn set_radio_power(&mut self, node: NodeId, on: bool) {
        if on {
            self.forwarding.insert(node)
        } else {
            self.forwarding.remove(node)
        }
        if self.routes.iter().any(Option::is_some) && !self.ever_linked.is_empty() {
            self.follow_routes();
            self.remember_links();
        }
    }

    pub fn ever_linked(&self, node: NodeId) -> NodeSet {
        *self.ever_linked.get(node.index()).unwrap_or(&self.links[node.index()])
    }

    fn remember_links(&mut self) {
        self.ever_linked.resize(self.links.len(), NodeSet::EMPTY);
        for node in NodeSet::all(self.links.len()).iter() {
            self.ever_linked[node.index()] |= self.links[node.index()];
            self.links[node.index()].iter().for_each(|other| self.ever_linked[other.index()].insert(node));
        }
    }

    pub fn change(&mut self, at: Time, node: NodeId, change: NodeChange) {
        if let NodeChange::PowerOff | NodeChange::PowerOn = change {
            self.set_radio_power(node, change == NodeChange::PowerOn);
        }
        let mut lose_disk = |back_to| self.losses.push(DiskLoss { node, at, back_to, cause: change });
        match change {
            NodeChange::PowerOff | NodeChange::Stop => {
                self.reboots.extend((change == NodeChange::PowerOff).then_some((at, node)));
                self.powered.remove(node);
                self.paused.remove(node);
            }
            NodeChange::PowerOn => self.powered.insert(node),
            NodeChange::Pause => self.paused.insert(node),
            NodeChange::Resume => self.paused.remove(node),
            NodeChange::Wipe | NodeChange::NewLog | NodeChange::Damage => lose_disk(Time::ZERO),
            NodeChange::Rollback(to) | NodeChange::Restore(to) => lose_disk(to),
            NodeChange::Retire => {
                lose_disk(Time::ZERO);
                self.retired.insert(node);
            }
        }
        if !self.running().contains(node) {
            self.awake_from[node.index()] = Time::NEVER;
        } else if self.awake_from[node.index()] == Time::NEVER {
            self.awake_from[node.index()] = at + WAKING;
        }
        self.changes.push((at, node, if change == NodeChange::Stop { NodeChange::PowerOff } else { change }));
        self.begin_moment(at);
    }

    /// `caller` asks the team to retire `dead`. That can take effect without the caller ever hearing of it.
    pub fn ask_to_retire(&mut self, at: Time, caller: NodeId, dead: NodeId) {
        self.motions.push(Motion { dead, informed: NodeSet::of(caller) });
        self.spread_motions(at);
    }

    /// A node's disk counts as lost once a majority can have heard the call to retire it.
    fn spread_motions(&mut self, at: Time) {
        for Motion { dead, informed } in std::mem::take(&mut self.motions) {
            let informed = self.now().spread(informed);
            if (informed & self.cast.possible_voters).len() > (self.cast.voters - self.retiring).len() / 2 {
                self.retiring.insert(dead);
                self.losses.push(DiskLoss { node: dead, at, back_to: Time::ZERO, cause: NodeChange::Retire });
            } else {
                self.motions.push(Motion { dead, informed });
            }
        }
    }

    fn running(&self) -> NodeSet {
        self.powered - self.paused - self.retired
    }

    fn begin_moment(&mut self, at: Time) {
        let since = self.moments.last().map_or(at, |last| last.since.max(at));
        // Several changes at one instant are one change: nobody lived through the states between them.
        self.moments.pop_if(|last| last.since == since);
        self.next_waking =
            self.awake_from.iter().copied().filter(|&from| from > since).min().unwrap_or(Time::NEVER);

        let running = self.running();
        let awake: NodeSet = running.iter().filter(|node| self.awake_from[node.index()] <= since).collect();
        let mut places = vec![Place::default(); self.links.len()];
        for node in self.powered.iter() {
            places[node.index()].reaches = (self.links[node.index()] & self.powered) - NodeSet::of(node);
        }
        for node in awake.iter() {
            let reached = places[node.index()].reaches & awake;
            places[node.index()].neighbours =
                reached.iter().filter(|other| self.links[other.index()].contains(node)).collect();
        }
        for node in awake.iter() {
            places[node.index()].group = closure(NodeSet::of(node), |node| places[node.index()].neighbours);
        }
        let is_usable = |links: &Vec<NodeSet>| {
            running.iter().any(|node| !((links[node.index()] & running) - NodeSet::of(node)).is_empty())
        };
        let usable = std::array::from_fn(|radio| self.radios.get(radio).is_some_and(is_usable));
        let on_radio = |links: &Vec<NodeSet>| {
            let of = |node: NodeId| {
                (places[node.index()].neighbours & links[node.index()])
                    .iter()
                    .filter(|other| links[other.index()].contains(node))
                    .collect()
            };
            NodeSet::all(places.len()).iter().map(of).collect()
        };
        let by_radio: Vec<Vec<NodeSet>> =
            self.radios.iter().filter(|_| self.radios.len() > 1).map(on_radio).collect();
        for node in awake.iter().filter(|_| !by_radio.is_empty()) {
            places[node.index()].neighbours =
                self.full_radios.iter().flat_map(|radio| by_radio[*radio][node.index()].iter()).collect();
        }
        let near = self.routes.iter().zip(&self.ranges);
        let near =
            near.map(|(routes, links)| routes.map(|routes| routes.near(links, self.forwarding))).collect();
        self.moments.push(Moment { since, awake, usable, places, by_radio, near });
        self.spread_motions(since);
    }

    /// The present.
    pub fn now(&self) -> &Moment {
        self.moments.last().expect("there is a moment from the start")
    }

    /// The moments that make up the time from `from` until just before `until`. There is at least one.
    pub fn during(&self, from: Time, until: Time) -> &[Moment] {
        let first = self.moments.partition_point(|moment| moment.since <= from) - 1;
        let later = self.moments[first + 1..].iter().take_while(|moment| moment.since < until).count();
        &self.moments[first..=first + later]
    }

    /// The nodes that news from `node` at `from` could have reached by `until`, itself included.
    pub fn informed(&self, node: NodeId, from: Time, until: Time) -> NodeSet {
        let moments = self.during(from, until + Duration::from_micros(1));
        moments.iter().fold(NodeSet::of(node), |informed, moment| moment.spread(informed))
    }

    /// The stretches before `end` in which `holds` is true.
    pub fn spans(&self, end: Time, holds: impl Fn(&Moment) -> bool) -> Vec<(Time, Time)> {
        let mut spans: Vec<(Time, Time)> = Vec::new();
        let mut was_holding = false;
        for moment in self.during(Time::ZERO, end) {
            let is_holding = holds(moment);
            match spans.last_mut() {
                Some(last) if was_holding && !is_holding => last.1 = moment.since,
                _ if is_holding && !was_holding => spans.push((moment.since, end)),
                _ => {}
            }
            was_holding = is_holding;
        }
        spans
    }

    /// When `node` first listed `other` in its team.
    pub fn listed_since(&self, team: &Team, node: NodeId, other: NodeId) -> Time {
        if other <= node || other.index() < team.founders().len() {
            return Time::ZERO;
        }
        let growth = self.growths.iter().find(|(_, who, size)| *who == node && other.index() < *size);
        growth.map_or(Time::NEVER, |(at, ..)| *at)
    }

    /// When the first teammate heard that `newcomer` had been added.
    pub fn first_listed(&self, newcomer: NodeId) -> Time {
        let mut growths = self.growths.iter();
        growths
            .find(|(_, who, size)| *who < newcomer && newcomer.index() < *size)
            .map_or(Time::NEVER, |(at, ..)| *at)
    }

    /// The nodes that `node` has heard of by `at`, and that have heard of it. It has no link with any other.
    pub fn acquaintances(&self, team: &Team, node: NodeId, at: Time) -> NodeSet {
        let is_listed = |other: &NodeId| self.listed_since(team, node.min(*other), node.max(*other)) <= at;
        team.everyone().iter().filter(is_listed).collect()
    }

    /// When `change` last happened to `node`.
    pub fn last(&self, node: NodeId, change: NodeChange) -> Option<Time> {
        self.changes.iter().rev().find(|entry| (entry.1, entry.2) == (node, change)).map(|entry| entry.0)
    }

    /// Whether `node` has had more than one boot.
    pub fn has_restarted(&self, node: NodeId) -> bool {
        self.last(node, NodeChange::PowerOff).is_some()
    }

    /// The last time, up to `now`, at which `node`'s application was not reading.
    pub fn last_unread(&self, node: NodeId, now: Time) -> Option<Time> {
        let absence = self.moments.iter().rposition(|moment| !moment.awake.contains(node));
        absence.map(|index| self.moments.get(index + 1).map_or(now, |next| next.since))
    }

    /// When `node` last lost a disk.
    pub fn last_loss(&self, node: NodeId) -> Option<Time> {
        self.losses.iter().rfind(|loss| loss.node == node).map(|loss| loss.at)
    }

    /// The nodes that have lost a disk since `since`.
    pub fn lost_disks(&self, since: Time) -> NodeSet {
        self.losses.iter().filter(|loss| loss.at >= since).map(|loss| loss.node).collect()
    }
}

/// `start`, and every node that steps of `next` lead to from there.
fn closure(start: NodeSet, next: impl Fn(NodeId) -> NodeSet) -> NodeSet {
    let (mut found, mut fresh) = (start, start);
    while !fresh.is_empty() {
        fresh = fresh.iter().fold(NodeSet::EMPTY, |set, node| set | next(node)) - found;
        found |= fresh;
    }
    found
}
