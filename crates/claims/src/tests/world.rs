//! A model of the host: disks, one stream of broadcasts for each boot, and every fault that a node must survive.

use std::collections::BTreeMap;
use std::rc::Rc;

use rille_types::{BootId, NodeId, NodeSet, Role, Roles, Time};

use super::oracle::{Oracle, Verdict};
use crate::saved::Key;
use crate::wire::{decode, encode};
use crate::{Claims, Config, DiskState, Fingerprint, Outcome, Output, Request, Roster};

/// Ways to get recovery or a change of the team wrong, which the checks must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mistake {
    TrustDisk,
    BareMajority,
    NoBootCheck,
    /// The next roster is entered as soon as it is chosen.
    NoCollection,
    VoteWhenClosed,
    /// Any recovery under one roster counts under the next.
    StayRecovered,
    /// A node without a vote takes itself for recovered without asking anybody.
    TrustMembersDisk,
    /// It counts its own vote.
    MemberVotes,
    /// A saved ending names no grant.
    EndAnyGrant,
    /// It names its grant by the exact fencing number.
    EndNoRenewal,
    /// It is carried out by a disk that has missed a boot.
    KeepInheritedEndings,
    /// Or it is dropped for a boot that has confirmed nothing.
    AnyBootDropsEndings,
    /// A boot confirms an earlier one's grant without becoming a confirmer.
    ConfirmUnannounced,
    RelayDropsEndings,
    /// A restart ends the duty to renew.
    ForgetSharedFences,
    /// A withdrawal ends whichever grant its node has.
    WithdrawAnyGrant,
    /// A claim that is given up is not withdrawn.
    OnlyStopClaim,
    /// A restart drops the withdrawals.
    ForgetWithdrawals,
    /// A grant counts as held while it may be withdrawn.
    ListUnansweredGrants,
    ChooseWithoutInventory,
    /// Forgotten names can be claimed again.
    ReuseClosedNames,
    CloseHeldTasks,
    /// Tasks are granted while their prefix is being closed.
    IgnoreNotices,
}

pub const MISTAKES: [Mistake; 6] = [
    Mistake::TrustDisk,
    Mistake::BareMajority,
    Mistake::NoBootCheck,
    Mistake::NoCollection,
    Mistake::VoteWhenClosed,
    Mistake::StayRecovered,
];

/// A node and the count of its earlier boots.
pub type StreamId = (NodeId, u32);

#[derive(Clone, Default, Hash)]
pub struct Disk {
    pub saved: BTreeMap<Vec<u8>, Vec<u8>>,
    /// How much of each stream the node has taken or written.
    cursors: BTreeMap<StreamId, usize>,
    /// What the next boot finds out about it, if anything.
    sign: Option<DiskState>,
}

impl Disk {
    pub fn showing(self, sign: DiskState) -> Self {
        Self { sign: Some(sign), ..self }
    }
}

#[derive(Clone, Default, Hash)]
pub struct Machine {
    pub disk: Disk,
    pub claims: Option<Claims>,
    fingerprint: Fingerprint,
    /// That of its last boot that has recovered.
    last_fingerprint: Fingerprint,
    /// The calls whose grants are being synced, with their fencing numbers.
    granting: Vec<(u64, u64)>,
    clock: Time,
    boots: u32,
    calls: u64,
}

#[derive(Clone, Hash)]
pub struct World {
    /// As in the team file.
    pub disk_faults: usize,
    founders: usize,
    roles: Roles,
    /// The nodes that have never been voters, nor been asked to be. They may lose any number of disks.
    voteless: NodeSet,
    /// The latest that any node has entered. A machine is bought for each of its places.
    pub roster: Roster,
    /// The lowest number of disk faults that any roster survives, or has been asked to.
    least_faults: usize,
    mistake: Option<Mistake>,
    machines: Vec<Rc<Machine>>,
    streams: BTreeMap<StreamId, Vec<Rc<[u8]>>>,
    /// The disks that were lost or rolled back since the last moment when all such nodes had recovered.
    faulted: NodeSet,
    recovering_from_fault: NodeSet,
    /// Whether answers wait for [`finish_sync`](Self::finish_sync).
    pub has_slow_disks: bool,
    pub oracle: Oracle,
    /// The first broken promise.
    pub verdict: Verdict,
    /// Each node's last answer.
    pub answers: Vec<Option<Outcome>>,
}

/// Real boot identities say nothing about order, and neither do these.
fn boot_id((node, count): StreamId) -> BootId {
    BootId::from_u64((u64::from(count) << 8 | u64::from(node.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15))
}

impl World {
    /// A team that has just been switched on.
    pub fn new(size: usize, disk_faults: usize, mistake: Option<Mistake>) -> Self {
        Self::with_roles(&vec![Role::Voter; size], disk_faults, mistake)
    }

    /// The same with a role for each node.
    pub fn with_roles(roles: &[Role], disk_faults: usize, mistake: Option<Mistake>) -> Self {
        let (size, roles) = (roles.len(), roles.iter().copied().collect::<Roles>());
        let mut world = Self {
            roles,
            voteless: NodeSet::ANYBODY - roles.voters(),
            disk_faults,
            founders: size,
            roster: Roster::first(&Config {
                me: NodeId(0),
                boot: BootId::from_u64(0),
                founders: size,
                roles,
                disk_faults,
                disk: DiskState::Used,
                fingerprint: Fingerprint::default(),
            }),
            least_faults: disk_faults,
            mistake,
            machines: vec![Rc::default(); size],
            streams: BTreeMap::new(),
            faulted: NodeSet::EMPTY,
            recovering_from_fault: NodeSet::EMPTY,
            has_slow_disks: false,
            oracle: Oracle::default(),
            verdict: Ok(()),
            answers: vec![None; size],
        };
        world.team().iter().for_each(|node| world.boot(node));
        world
    }

    /// A team in which every node has recovered and heard everything.
    pub fn settled(size: usize, disk_faults: usize, mistake: Option<Mistake>) -> Self {
        let mut world = Self::new(size, disk_faults, mistake);
        world.settle(world.team());
        world
    }

    pub fn team(&self) -> NodeSet {
        NodeSet::all(self.machines.len())
    }

    pub fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[node.index()]
    }

    fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        Rc::make_mut(&mut self.machines[node.index()])
    }

    pub fn claims(&self, node: NodeId) -> &Claims {
        self.machine(node).claims.as_ref().expect("the node is up")
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        self.machine(node).claims.is_some()
    }

    /// An operator's word to a running node.
    pub fn tell<T>(&mut self, node: NodeId, word: fn(&mut Claims) -> T) -> T {
        let may_be_copy = self.claims(node).may_be_copy();
        let answer = word(self.machine_mut(node).claims.as_mut().expect("the node is up"));
        if may_be_copy && !self.claims(node).may_be_copy() {
            self.oracle.may_be_copy(node);
        }
        self.run(node);
        answer
    }

    /// The number of broadcasts so far, and their bytes.
    pub fn air(&self) -> (usize, usize) {
        let messages = self.streams.values().flatten();
        (messages.clone().count(), messages.map(|message| message.len()).sum())
    }

    pub fn messages(&self) -> impl Iterator<Item = &[u8]> {
        self.streams.values().flatten().map(|message| &**message)
    }

    pub fn boot(&mut self, node: NodeId) {
        self.boot_until_crash(node, usize::MAX);
    }

    /// See [`run_until_crash`](Self::run_until_crash).
    pub fn boot_until_crash(&mut self, node: NodeId, limit: usize) {
        let Self { founders, mut roles, disk_faults, mistake, .. } = *self;
        if let Some(place) = node.index().checked_sub(founders) {
            roles.set(node, self.roster.newcomers[place].role);
        }
        self.crash(node);
        let machine = self.machine_mut(node);
        machine.boots += 1;
        machine.clock = Time::ZERO;
        let disk = machine.disk.sign.take().unwrap_or(DiskState::Used);
        let config = Config {
            me: node,
            boot: boot_id((node, machine.boots)),
            founders,
            roles,
            disk_faults,
            disk,
            fingerprint: machine.fingerprint.clone(),
        };
        let may_be_copy = machine.fingerprint.may_go_on(&machine.last_fingerprint);
        if mistake == Some(Mistake::ForgetSharedFences) {
            machine.disk.saved.remove(&encode(&Key::SharedFences));
        }
        let saved = machine.disk.saved.iter().map(|(key, value)| (&key[..], &value[..]));
        let mut claims = Claims::new(config, saved, machine.clock);
        claims.plant_mistake(mistake);
        claims.peers.skip_boot_check = mistake == Some(Mistake::NoBootCheck);
        machine.claims = Some(claims);
        if may_be_copy {
            self.oracle.may_be_copy(node);
        }
        self.run_until_crash(node, limit);
    }

    /// Starts another boot in the same process, which has `disk` if that has been swapped meanwhile.
    pub fn reopen(&mut self, node: NodeId, disk: Option<Disk>) {
        let handover = self.claims(node).handover();
        disk.into_iter().for_each(|disk| self.swap_disk(node, disk));
        self.boot(node);
        if let Some(handover) = handover {
            self.machine_mut(node).claims.as_mut().expect("it has just booted").take_over(handover);
            self.run(node);
        }
    }

    /// Switches on the machines that are off.
    pub fn boot_all(&mut self, nodes: NodeSet) {
        for node in nodes.iter() {
            if !self.is_up(node) {
                self.boot(node);
            }
        }
    }

    pub fn crash(&mut self, node: NodeId) {
        let machine = self.machine_mut(node);
        (machine.claims, machine.granting) = (None, Vec::new());
        self.oracle.crashed(node);
    }

    /// Whether losing this node's disk stays within what the team was set up to survive.
    pub fn may_lose_disk(&self, node: NodeId) -> bool {
        self.voteless.contains(node) || (self.faulted | NodeSet::of(node)).len() <= self.least_faults
    }

    /// Whether the disks that have been lost lately are within `disk_faults`.
    pub fn may_lower_faults(&self, disk_faults: usize) -> bool {
        self.faulted.len() <= disk_faults
    }

    /// Crashes the node and swaps its disk for an old or empty one.
    pub fn swap_disk(&mut self, node: NodeId, disk: Disk) {
        self.crash(node);
        self.machine_mut(node).disk = disk;
        self.oracle.swapped_disk(node);
        self.faulted |= NodeSet::of(node) - self.voteless;
        self.recovering_from_fault |= NodeSet::of(node) - self.voteless;
    }

    /// A second machine with the node's disk, switched off.
    pub fn clone_machine(&self, node: NodeId) -> Machine {
        let Machine { disk, boots, calls, .. } = self.machine(node);
        Machine { disk: disk.clone(), boots: boots + 10_000, calls: calls + 10_000, ..Machine::default() }
    }

    /// Lets `other` act as the node, and leaves the machine that has done so far in its place, still running.
    pub fn swap_machine(&mut self, node: NodeId, other: &mut Machine) {
        std::mem::swap(self.machine_mut(node), other);
    }

    /// Has the node's next boots run where they see these hashes, each with its source.
    pub fn move_to(&mut self, node: NodeId, hashes: &[(u8, u32)]) {
        let fingerprint = &mut self.machine_mut(node).fingerprint;
        *fingerprint = Fingerprint::default();
        hashes.iter().for_each(|(source, hash)| fingerprint.insert(*source, *hash));
    }

    pub fn ask(&mut self, node: NodeId, request: Request) {
        if let Request::Change(change) = &request {
            self.least_faults = self.least_faults.min(change.disk_faults.unwrap_or(usize::MAX));
            self.voteless -=
                change.roles.iter().filter(|(_, role)| *role == Role::Voter).map(|(node, _)| *node).collect();
        }
        let machine = self.machine_mut(node);
        machine.calls += 1;
        let call = machine.calls << 8 | u64::from(node.0);
        machine.claims.as_mut().expect("the node is up").request(machine.clock, call, request.clone());
        self.oracle.asked(call, node, request);
        self.answers[node.index()] = None;
        self.run(node);
    }

    /// The caller of an open claim leaves.
    pub fn give_up(&mut self, node: NodeId, call: u64) {
        let machine = self.machine_mut(node);
        machine.claims.as_mut().expect("the node is up").give_up(machine.clock, call);
        self.run(node);
    }

    /// Gives up the node's last call, which is a change of roles.
    pub fn withdraw(&mut self, node: NodeId) {
        let machine = self.machine_mut(node);
        let call = machine.calls << 8 | u64::from(node.0);
        machine.claims.as_mut().expect("the node is up").withdraw_roles(machine.clock, call);
        self.run(node);
    }

    /// The streams of `origins` of which `node` lacks messages, and how many. Each origin's oldest boot comes first.
    pub fn unread(&self, node: NodeId, origins: NodeSet) -> Vec<(StreamId, usize)> {
        let cursors = &self.machine(node).disk.cursors;
        let streams = self.streams.iter().filter(|(id, _)| self.is_up(node) && origins.contains(id.0));
        let unread = streams.map(|(id, messages)| (*id, messages.len() - cursors.get(id).unwrap_or(&0)));
        unread.filter(|&(_, count)| count > 0).collect()
    }

    /// Hands `node` at most `count` messages of a stream. It acts on them at the next [`run`](Self::run).
    pub fn deliver(&mut self, node: NodeId, stream: StreamId, count: usize) {
        let machine = Rc::make_mut(&mut self.machines[node.index()]);
        let cursor = machine.disk.cursors.entry(stream).or_default();
        let claims = machine.claims.as_mut().expect("the node is up");
        for message in self.streams[&stream].iter().skip(*cursor).take(count) {
            claims.receive(machine.clock, stream.0, boot_id(stream), message);
            *cursor += 1;
        }
    }

    /// Hands `node` at most `count` messages of each stream of `origins`, and lets it act.
    pub fn deliver_each(&mut self, node: NodeId, origins: NodeSet, count: usize) {
        for (stream, _) in self.unread(node, origins) {
            self.deliver(node, stream, count);
        }
        self.run(node);
    }

    /// `node` talks to each of `listeners` in turn until it has entered the next roster, which none of them hears.
    pub fn lead_change(&mut self, node: NodeId, listeners: NodeSet) {
        let number = self.claims(node).roster().number;
        for listener in listeners.iter().cycle().take(30 * listeners.len()) {
            self.fire_timer(node);
            if self.claims(node).roster().number > number {
                break;
            }
            self.deliver_each(listener, NodeSet::of(node), usize::MAX);
            self.deliver_each(node, NodeSet::of(listener), usize::MAX);
        }
    }

    /// At most `count` messages of a stream never reach `node`, which is told so.
    pub fn prune(&mut self, node: NodeId, stream: StreamId, count: usize) {
        let length = self.streams[&stream].len();
        let machine = self.machine_mut(node);
        let cursor = machine.disk.cursors.entry(stream).or_default();
        *cursor = length.min(cursor.saturating_add(count));
        machine.claims.as_mut().expect("the node is up").missed(machine.clock, stream.0);
    }

    /// What `listeners` have not yet heard of the earlier boots of `origin` never reaches them.
    pub fn lose_past(&mut self, origin: NodeId, listeners: NodeSet) {
        let present = (origin, self.machine(origin).boots);
        for node in listeners.iter() {
            let past =
                self.unread(node, NodeSet::of(origin)).into_iter().filter(|&(stream, _)| stream != present);
            past.for_each(|(stream, _)| self.prune(node, stream, usize::MAX));
            self.run(node);
        }
    }

    pub fn has_timer(&self, node: NodeId) -> bool {
        self.is_up(node) && self.claims(node).poll_at() != Time::NEVER
    }

    /// Moves the node's clock to its next timer.
    pub fn fire_timer(&mut self, node: NodeId) {
        if self.has_timer(node) {
            self.machine_mut(node).clock = self.claims(node).poll_at();
            self.run(node);
        }
    }

    pub fn run(&mut self, node: NodeId) {
        self.run_until_crash(node, usize::MAX);
    }

    /// Acts on the node's outputs. If it has more than `limit`, it crashes with only those done.
    pub fn run_until_crash(&mut self, node: NodeId, limit: usize) {
        let machine = Rc::make_mut(&mut self.machines[node.index()]);
        let Some(claims) = &mut machine.claims else { return };
        claims.tick(machine.clock);
        let outputs: Vec<Output> = std::iter::from_fn(|| claims.poll()).collect();
        if claims.recovered() {
            machine.last_fingerprint.clone_from(&claims.config.fingerprint);
        }
        let has_left = claims.roster().retired.contains(node);
        let (recovered, crashes) = (claims.recovered_while_open || has_left, outputs.len() > limit);
        self.least_faults = self.least_faults.min(claims.disk_faults());
        if claims.roster().number > self.roster.number {
            self.roster = claims.roster().clone();
        }
        self.verdict = self.verdict.clone().and(self.oracle.entered(&claims.roster().closed));
        if claims.role() == Role::Relay {
            self.oracle.relays.insert(node);
        }
        for output in outputs.into_iter().take(limit) {
            match output {
                Output::Save(key, Some(value)) => drop(machine.disk.saved.insert(key, value)),
                Output::Save(key, None) => drop(machine.disk.saved.remove(&key)),
                Output::Broadcast(message) => {
                    self.streams.entry((node, machine.boots)).or_default().push(message.into());
                    *machine.disk.cursors.entry((node, machine.boots)).or_default() += 1;
                }
                Output::Answer(call, outcome) => {
                    self.verdict = self.verdict.clone().and(self.oracle.answered(call, &outcome));
                    self.answers[node.index()] = Some(outcome);
                }
                Output::Granting(call, fence) => machine.granting.push((call, fence)),
                Output::Changed(_) | Output::Ending(_) | Output::Dropped(_) => {}
            }
        }
        self.machines.resize_with(self.roster.size, Rc::default);
        self.answers.resize(self.roster.size, None);
        if crashes {
            self.crash(node);
        } else if recovered {
            self.recovering_from_fault.remove(node);
            if self.recovering_from_fault.is_empty() {
                self.faulted = NodeSet::EMPTY;
            }
        }
        if !self.has_slow_disks {
            self.finish_sync(node);
        }
    }

    /// Has the node hand its grants over. Tells whether it had any.
    pub fn finish_sync(&mut self, node: NodeId) -> bool {
        if self.machine(node).granting.is_empty() {
            return false;
        }
        let Machine { claims, granting, clock, .. } = self.machine_mut(node);
        for (call, fence) in granting.drain(..) {
            claims.as_mut().expect("the node is up").hand_over(*clock, call, fence);
        }
        self.run(node);
        true
    }

    /// One one-way trip: each member of `group` hears all that the members have said so far. Tells if any did.
    pub fn trip(&mut self, group: NodeSet) -> bool {
        let mut listeners = NodeSet::EMPTY;
        for node in group.iter() {
            for (stream, _) in self.unread(node, group) {
                self.deliver(node, stream, usize::MAX);
                listeners.insert(node);
            }
        }
        listeners.iter().for_each(|node| self.run(node));
        !listeners.is_empty()
    }

    /// Lets `group` talk until it has nothing more to say. Timers fire when the air is quiet.
    pub fn settle(&mut self, group: NodeSet) {
        self.settle_with(group, false);
    }

    /// With `slow_mesh`, every timer fires before the next message arrives.
    pub fn settle_with(&mut self, group: NodeSet, slow_mesh: bool) {
        for _ in 0..10_000 {
            let talked = self.trip(group);
            if !talked && !group.iter().any(|node| self.has_timer(node)) {
                return;
            }
            if slow_mesh || !talked {
                group.iter().for_each(|node| self.fire_timer(node));
            }
        }
        self.fail("the team never falls silent".into());
    }

    /// No running node may have an entry for a name that its roster closes.
    pub fn demand_forgetting(&mut self) {
        let keeps = |machine: &Rc<Machine>| {
            let is_closed =
                |task: &str| machine.claims.as_ref().is_some_and(|it| it.roster.closed.covers(task));
            machine.disk.saved.keys().any(|key| {
                matches!(decode(key), Some(Key::Task(task) | Key::Ending(task) | Key::Withdrawal(task)) if is_closed(&task))
            })
        };
        if self.machines.iter().any(keeps) {
            self.fail("a closed name is kept".into());
        }
    }

    pub fn fail(&mut self, complaint: String) {
        self.verdict = self.verdict.clone().and(Err(complaint));
    }

    /// Lets everybody settle, switches newcomers on as they are added, and demands that all calls are answered.
    pub fn settle_all(&mut self, slow_mesh: bool) {
        let mut team = NodeSet::EMPTY;
        while team != self.team() {
            team = self.team();
            self.boot_all(team);
            self.settle_with(team, slow_mesh);
        }
        self.demand_answers(team, slow_mesh);
    }

    /// Lets `group` settle, and demands that all its calls are answered.
    pub fn demand_answers(&mut self, group: NodeSet, slow_mesh: bool) {
        self.settle_with(group, slow_mesh);
        let stuck = self.oracle.open_calls().map(|(node, _)| node).find(|&node| group.contains(node));
        if let Some(node) = stuck {
            let running = self.machines.iter().filter_map(|machine| machine.claims.as_ref());
            let state = |it: &Claims| {
                format!(
                    "\n{:?} in roster {} of {:?}: {:?}",
                    it.config.me,
                    it.roster.number,
                    it.roster.voters(),
                    it.obstacle()
                )
            };
            let states: String = running.map(state).collect();
            self.fail(format!("{node:?} still waits: {:?}{states}", self.claims(node).pending()));
        }
    }
}
