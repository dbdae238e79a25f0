//! Gives each frame of a broadcast radio its time.
//!
//! Frames keep to slots of the [`Grid`]: the node's home slot, which needs no agreement beyond the
//! [clock](SlotClock), and the bodies that it wins in the [`Election`].
//!
//! A radio waits for the frames that it hears, so among neighbours the slots only spread the frames out, and may
//! overlap. Two nodes that merely share a listener destroy each other's frames there. Once such [`Hidden`] nodes have
//! been seen, slots are *guarded*: frames end with them, and bids travel in a [`Table`]. On a [`Serial`] radio only the
//! table is needed.
//!
//! Invariant: each node has one home slot, which ends within its cell. Only in a shared grid does that move.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, PerNode, Time};
use rille_wire::intervals::{Intervals, ms};
use rille_wire::{Bid, Clock, Draft, Item, Schedule, TableEntry};

use super::choice::better_slot;
use super::clock::SlotClock;
use super::election::Election;
use super::grid::Grid;
use super::hidden::Hidden;
use super::plan::{Plan, Round};
use super::serial::Serial;
use super::table::{Entry, Table};
use crate::Links;
use crate::scheduler::Tuning;

/// A node whose clock differs is greeted by that clock for this long after it was heard.
const FOREIGN_TIME: Duration = ms(400);
/// For this long after a node has been alone, any teammate that it knows nothing of may be a neighbour whose frames have been lost.
const FIRST_MEETING_TIME: Duration = ms(2000);
/// Clocks that differ by more than this make home slots overlap with bodies.
const FOREIGN_MICROS: i64 = 700;
/// The most that jitter takes from each end of a body.
const MOST_MARGIN: f64 = 0.0012;
/// Larger teams drop their guards on a serial radio only in a calm. Guards also ration reports and relayed parts.
const MOST_SERIAL_NODES: usize = 8;
/// The size that the home frame of a rival out of hearing is taken to have: its headers, a pose and some feedback.
const UNHEARD_HOME_BYTES: usize = 120;
/// A node's usual airtime follows each round's by this share.
const USUAL_GAIN: f64 = 0.1;

/// For each so many bytes of a full frame, a home frame repeats one entry of a node that all its listeners hear. Eight took a quarter of
/// the air of 28 nodes on 100 kbps. Where bulk has little but home slots, it repeats only one.
const BYTES_A_CENTRAL_ENTRY: usize = 200;

pub struct Slots {
    me: NodeId,
    team: NodeSet,
    intervals: Intervals,
    tuning: Tuning,
    pub grid: Grid,
    may_share: bool,
    /// The longest that the round may be made, and until when home slots may follow each other closely because it has changed.
    longest_round: Duration,
    pub changing_until: Time,
    /// The home slot that this node has last chosen. It moves there once its entry counts.
    chosen: Option<u8>,
    /// The nodes whose entries it passes on.
    relayed: NodeSet,
    pub clock: SlotClock,
    /// The start of a home slot over which the clock has jumped, or that was due in the last grid, by this node's own clock.
    kept_home: Time,
    hidden: Hidden,
    pub serial: Serial,
    table: Table,
    peers: PerNode<SlotPeer>,
    /// How far ahead the clock is of a node that does not hear this one, and until when that matters.
    foreign: (i64, Time),
    /// The round of the last call, and the nodes that were heard then.
    round: i64,
    heard: NodeSet,
    /// When it last heard nobody.
    alone_at: Time,
    /// Whether it may send in pipes.
    pub has_pipes: bool,
    plan: Plan,
    is_plan_stale: bool,
    has_table: bool,
    is_serial: bool,
    has_hidden_rivals: bool,
}

#[derive(Clone, Copy, Default)]
struct SlotPeer {
    /// The bid in its last frame.
    bid: Bid,
    /// When it was last a rival, or of unknown place.
    near_at: Option<Time>,
    /// The clock in its last home frame.
    spoke_at: i64,
    /// The microseconds that its frames without bulk take in a round as a rule, and so far in this one.
    usual_air: f64,
    air: Option<i64>,
}

impl Slots {
    pub fn new(me: NodeId, size: usize, intervals: &Intervals, tuning: Tuning, now: Time) -> Self {
        let grid = Grid::new(intervals, size, 0, &tuning);
        Self {
            me,
            team: NodeSet::all(size),
            intervals: intervals.clone(),
            tuning,
            grid,
            may_share: true,
            longest_round: Duration::ZERO,
            changing_until: Time::ZERO,
            chosen: None,
            relayed: NodeSet::all(size),
            clock: SlotClock::new(now),
            kept_home: Time::NEVER,
            hidden: Hidden::new(tuning.hidden_after, now),
            serial: Serial::default(),
            table: Table::new(size, &tuning),
            peers: PerNode::filled(SlotPeer {
                near_at: (!grid.is_shared()).then_some(now),
                ..SlotPeer::default()
            }),
            foreign: (0, Time::ZERO),
            round: 0,
            heard: NodeSet::EMPTY,
            alone_at: now,
            has_pipes: false,
            plan: Plan::default(),
            is_plan_stale: true,
            has_table: true,
            is_serial: false,
            has_hidden_rivals: false,
        }
    }

    pub fn check_invariants(&self) {
        let Self { grid, chosen, .. } = self;
        if grid.is_shared() {
            let last = grid.slots.iter().chain(chosen).max();
            assert!(last < Some(&(grid.slot_count() as u8)), "{chosen:?} in {grid:?}");
        } else {
            assert!(chosen.is_none() && grid.slots[self.me.index()] == self.me.0, "{chosen:?} in {grid:?}");
        }
        self.hidden.check_invariants();
        self.serial.check_invariants();
        self.plan.check_invariants();
    }

    /// Whether frames must end with their slots.
    pub fn is_guarded(&self) -> bool {
        self.has_table && !self.is_serial
    }

    /// Whether bids travel in the table.
    pub fn has_table(&self) -> bool {
        self.has_table
    }

    /// Whether the radio keeps frames apart, even those of nodes that do not hear each other.
    pub fn is_serial(&self) -> bool {
        self.is_serial
    }

    /// Whether the radio alone cannot keep this node's frames apart from its present rivals'.
    pub fn has_hidden_rivals(&self) -> bool {
        self.has_hidden_rivals
    }

    /// Whether most of the air is in home slots. The bodies may then all be too short for a frame of bulk.
    pub fn is_mostly_homes(&self) -> bool {
        self.plan.is_mostly_homes
    }

    /// Follows the links and the time. `slowness` is the channel's, as a step of [`Grid::slowdown`]. In a `calm`, that is the longest round.
    pub fn advance(&mut self, now: Time, links: &Links, slowness: u8, jitter: f64, calm: Option<Duration>) {
        let calm = calm.filter(|_| !links.schema.is_large());
        let may_open = self.team.len() <= MOST_SERIAL_NODES || calm.is_some();
        self.is_serial = may_open && slowness == 0 && self.serial.holds(now);
        if self.heard.is_empty() {
            self.alone_at = now;
        }
        // Open slots would fill the air in which such a teammate has to be heard.
        let is_meeting = self.grid.is_shared()
            && now < self.alone_at + FIRST_MEETING_TIME
            && !(links.heard | links.layout.beyond).covers(links.members);
        // No slot keeps the copies of a flood apart.
        let has_table = (self.hidden.advance(now, links) || is_meeting) && links.intervals.mesh.is_none();
        // Where the radio keeps frames apart, they had better stay as they are and be fewer.
        let slowness = if has_table { slowness } else { 0 };
        // Far nodes that shared slots would overfill a serial radio's one channel.
        let may_share = links.schema.is_large() || !self.serial.holds(now);
        let longest = calm.filter(|_| !has_table || self.is_serial).unwrap_or_default();
        self.intervals.mesh = links.intervals.mesh;
        let longest =
            if has_table { longest } else { longest.max(self.intervals.mesh_round(links.heard.len() + 1)) };
        if (self.may_share, self.longest_round, self.grid.slowness) != (may_share, longest, slowness) {
            (self.may_share, self.longest_round) = (may_share, longest);
            self.change_grid(now, slowness);
        }
        let round = self.grid.round_at(self.clock.read(now));
        if std::mem::replace(&mut self.round, round) != round {
            for node in self.team.iter() {
                let SlotPeer { usual_air, air, .. } = &mut self.peers[node];
                *usual_air += air.replace(0).map_or(0.0, |air| (air as f64 - *usual_air) * USUAL_GAIN);
            }
            self.is_plan_stale = true;
        }
        let heard = std::mem::replace(&mut self.heard, links.heard);
        if !heard.covers(links.heard) {
            self.table.retell();
        }
        self.is_plan_stale |= heard != links.heard && !has_table;
        if std::mem::take(&mut self.is_plan_stale)
            | (std::mem::replace(&mut self.has_table, has_table) != has_table)
        {
            if has_table { self.plan_by_table(now, links, jitter) } else { self.plan_open(links) }
        }
    }

    /// Cuts time into the slots of another rate.
    pub fn retime(&mut self, intervals: &Intervals) {
        // Frames that took longer than was thought may have seemed to wait for each other.
        (self.intervals, self.serial) = (intervals.clone(), Serial::default());
        self.take_grid(self.grid_at(0));
    }

    fn grid_at(&self, slowness: u8) -> Grid {
        let make = if self.may_share { Grid::new } else { Grid::unshared };
        let long = Grid::long(&self.intervals, self.team.len(), self.longest_round, &self.tuning);
        long.filter(|_| slowness == 0)
            .unwrap_or_else(|| make(&self.intervals, self.team.len(), slowness, &self.tuning))
    }

    fn take_grid(&mut self, grid: Grid) {
        (self.grid, self.chosen) = (grid, None);
        (self.table, self.is_plan_stale) = (Table::new(self.team.len(), &self.tuning), true);
    }

    fn change_grid(&mut self, now: Time, slowness: u8) {
        let grid = self.grid_at(slowness);
        let is_resized = (grid.is_long || self.grid.is_long) && grid.round() != self.grid.round();
        if is_resized {
            // No gap between home slots is longer than a round.
            (self.kept_home, self.changing_until) = (self.next_home(now), now + grid.round());
        }
        if (grid.slowness, grid.is_shared()) != (self.grid.slowness, self.grid.is_shared()) {
            self.take_grid(grid);
        } else if is_resized {
            // Without the known bids, each node would take all of the air.
            let clock = self.clock.read(now);
            self.table.shift(grid.round_at(clock) - self.grid.round_at(clock));
            (self.grid, self.is_plan_stale) = (grid, true);
        }
    }

    /// Where every node hears every other, bids count at once.
    fn plan_open(&mut self, links: &Links) {
        // A node that has just fallen silent here may only have become hidden, so it keeps its slots while others hear it.
        let present = links.heard | links.layout.beyond | NodeSet::of(self.me);
        let bids: Vec<_> = self.team.iter().map(|node| self.peers[node].bid).collect();
        self.plan_among(present, &bids, NodeSet::EMPTY);
    }

    /// Plans open slots among the nodes that are `present`, some of which may be `unheard` here.
    fn plan_among(&mut self, present: NodeSet, bids: &[Bid], unheard: NodeSet) {
        let election = Election::among(present, bids, &self.grid, self.frames_committed(), &self.tuning);
        let round = Round { number: self.round, me: self.me, grid: &self.grid, election: &election };
        let unheard_air = self.intervals.base_rate.airtime(UNHEARD_HOME_BYTES).as_micros() as i64;
        let usual = |node: NodeId| match () {
            () if unheard.contains(node) => unheard_air,
            () if present.contains(node) => self.peers[node].usual_air as i64,
            () => 0,
        };
        (self.plan, self.has_hidden_rivals) = (Plan::open(&round, micros(self.tuning.overrun), usual), false);
    }

    fn plan_by_table(&mut self, now: Time, links: &Links, jitter: f64) {
        let mut entries: Vec<_> = self.team.iter().map(|node| self.table.current(node, self.round)).collect();
        // A link that is not in the table yet carries collisions all the same.
        for node in (links.heard | NodeSet::of(self.me)).iter() {
            let hears = if node == self.me { links.heard } else { links.session(node).hears };
            entries[node.index()].get_or_insert(Entry {
                round: self.round,
                bid: Bid::default(),
                hears,
                slot: None,
            });
        }
        for (node, entry) in self.team.iter().zip(&entries) {
            if let Some(slot) = entry.and_then(|entry| entry.slot) {
                self.grid.move_home(node, slot);
            }
        }
        if self.is_serial {
            // The radio carries one frame at a time, so all known nodes are rivals, however far apart.
            let known = self.team.iter().filter(|node| entries[node.index()].is_some()).collect();
            let bids: Vec<_> =
                entries.iter().map(|entry| entry.map(|entry| entry.bid).unwrap_or_default()).collect();
            return self.plan_among(known, &bids, known - links.heard);
        }
        let election = Election::from_table(&entries, &self.grid, self.frames_committed(), &self.tuning);
        let (is_shared, around) = (self.grid.is_shared(), election.rivals(self.me) | links.layout.beyond);
        if is_shared && self.chosen.is_none_or(|slot| slot == self.grid.slots[self.me.index()]) {
            self.chosen = better_slot(self.me, around, self.round, &self.grid, &self.table, || {
                election.has_hidden_rivals(self.me).then(|| links.depth(now))
            });
        }
        self.relayed = if is_shared || links.schema.is_large() { around } else { self.team };
        for node in self.team.iter() {
            // In a shared grid the slots of all unknown nodes would leave no air, so only callers keep theirs.
            let may_be_near =
                || !is_shared || links.last_heard(node).is_some_and(|at| now < at + FOREIGN_TIME);
            if election.rivals(self.me).contains(node) || entries[node.index()].is_none() && may_be_near() {
                self.peers[node].near_at = Some(now);
            }
        }
        let forgotten = now - Duration::from_secs_f64(self.tuning.memory);
        let is_near = |node: &NodeId| {
            self.peers[*node].near_at >= Some(forgotten)
                || entries[node.index()].is_none() && now < self.alone_at + FIRST_MEETING_TIME
        };
        // A pipe's listener answers, and its radio acknowledges each frame. So that listener's rivals are near too.
        let listeners = if self.has_pipes { links.heard } else { NodeSet::EMPTY };
        let near = self.team.iter().filter(is_near).collect();
        let near = listeners.iter().fold(near, |near: NodeSet, node| near | election.rivals(node));
        let round = Round { number: self.round, me: self.me, grid: &self.grid, election: &election };
        self.plan = Plan::guarded(&round, near, micros((jitter * self.tuning.jitter_guard).min(MOST_MARGIN)));
        self.has_hidden_rivals = election.has_hidden_rivals(self.me);
    }

    /// When this node's next home slot starts, from `from` on.
    pub fn next_home(&self, from: Time) -> Time {
        let home = self.clock.local(self.grid.next_home(self.me, self.clock.read(from)));
        if from <= self.kept_home { home.min(self.kept_home) } else { home }
    }

    /// Moves the clock forward. A home slot that it jumps over keeps its time, or records would lose a round. The frame that
    /// brings a small lead often ends just before that slot.
    fn advance_clock(&mut self, now: Time, lead: i64) {
        let home = self.next_home(now);
        self.clock.advance(lead);
        if self.next_home(now) > home {
            self.kept_home = home;
        }
    }

    /// The same by the clock of a node that is heard here and does not hear this one. Two groups whose clocks differ
    /// would otherwise destroy each other's home frames in every round, and never meet.
    pub fn next_foreign_home(&self, from: Time) -> Time {
        let (lead, until) = self.foreign;
        let at = self.clock.local(self.grid.next_home(self.me, self.clock.read(from) + lead) - lead);
        if at < until { at } else { Time::NEVER }
    }

    /// The first time from `from` on at which a frame of `air` fits. If none does in this round, that is its end.
    pub fn next_fit(&self, from: Time, air: Duration, may_borrow: bool) -> Time {
        let (from, air) = (self.clock.read(from), air.as_micros() as i64 + micros(self.tuning.guard));
        self.clock.local(self.plan.next_fit(from, air, may_borrow, |node, home| self.has_spoken(node, home)))
    }

    /// The airtime that is left of the window that `now` is in.
    pub fn air_left(&self, now: Time) -> Duration {
        let left = self.plan.left(self.clock.read(now), |node, home| self.has_spoken(node, home));
        Duration::from_micros((left - micros(self.tuning.guard)).max(0) as u64)
    }

    fn has_spoken(&self, node: NodeId, home: i64) -> bool {
        self.peers[node].spoke_at >= home - micros(self.tuning.guard)
    }

    fn frames_committed(&self) -> f64 {
        self.grid.frames_committed(&self.intervals, &self.tuning)
    }

    /// A node's newest bid, if it is in range or in the table.
    pub fn bid_of(&self, node: NodeId, links: &Links) -> Option<Bid> {
        match links.neighbours.contains(node) {
            true => Some(self.peers[node].bid),
            false => self.table.newest(node, self.round).map(|entry| entry.bid),
        }
    }

    /// Notes the bid in a frame that was sent or heard.
    pub fn note_bid(&mut self, node: NodeId, bid: Bid) {
        let before = std::mem::replace(&mut self.peers[node].bid, bid);
        self.is_plan_stale |= !self.has_table && (before.backlog == 0) != (bid.backlog == 0);
    }

    /// Notes the airtime of a frame that was heard, unless it has bulk.
    pub fn note_air(&mut self, node: NodeId, plain_air: Option<Duration>, is_home: bool) {
        let so_far = &mut self.peers[node].air;
        match plain_air {
            Some(air) => *so_far = so_far.map(|sum| sum + air.as_micros() as i64),
            // A round in which it won its own cell says nothing of those in which another node does.
            None if is_home => *so_far = None,
            None => {}
        }
    }

    /// Adds the clock and the table to the home frame. A brief one has only this node's entry.
    pub fn fill(&mut self, now: Time, links: &Links, bid: Bid, is_brief: bool, draft: &mut Draft) {
        let (micros, slowness) = (self.clock.read(now), self.grid.slowness);
        draft.push(&Item::Schedule(Schedule::Clock(Clock {
            micros,
            slowness,
            sees_hidden: self.hidden.is_seen(),
            sees_serial: self.serial.seen(),
        })));
        if self.has_table && !self.heard.is_empty() {
            let slot = self.chosen.or(self.grid.is_shared().then_some(self.grid.slots[self.me.index()]));
            self.table.publish(self.me, Entry { round: self.round, bid, hears: self.heard, slot });
            let hearing = links.heard.iter().map(|node| links.session(node).hears | NodeSet::of(node));
            let central = hearing.fold(links.heard, |central, hears| central & hears);
            let most_central =
                if self.is_mostly_homes() { 1 } else { self.intervals.frame_bytes / BYTES_A_CENTRAL_ENTRY };
            let entries = self.table.tell(
                self.round,
                if is_brief { NodeSet::of(self.me) } else { self.relayed },
                (central, most_central),
            );
            if !entries.is_empty() {
                draft.push(&Item::Schedule(Schedule::Table(entries)));
            }
        }
    }

    /// Notes that the clock of a node that does not hear this one is ahead by `lead`. That moves nothing, since its
    /// frame may be a replay.
    pub fn hear_foreign(&mut self, now: Time, lead: i64) {
        if lead.abs() > FOREIGN_MICROS {
            self.foreign = (lead, now + FOREIGN_TIME);
        }
    }

    /// Takes the clock of a fresh home frame, which is ahead by `lead`, and its table.
    pub fn hear_home(&mut self, now: Time, from: NodeId, clock: Clock, lead: i64, entries: &[TableEntry]) {
        self.advance_clock(now, lead);
        self.peers[from].spoke_at = clock.micros;
        if clock.sees_hidden {
            self.hidden.hear_of(now);
        }
        self.serial.hear_of(now, clock.sees_serial);
        // Another grid counts other rounds.
        let entries = entries.iter().filter(|entry| {
            entry.node != self.me
                && (clock.slowness, entry.slot.is_some()) == (self.grid.slowness, self.grid.is_shared())
        });
        for &TableEntry { node, age, bid, hears, slot } in entries {
            let entry = Entry { round: self.grid.round_at(clock.micros) - i64::from(age), bid, hears, slot };
            self.is_plan_stale |= self.table.learn(node, entry).is_some_and(|counts| counts <= self.round);
        }
    }
}

fn micros(seconds: f64) -> i64 {
    (seconds * 1e6) as i64
}
