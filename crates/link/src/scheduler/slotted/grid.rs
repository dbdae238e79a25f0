//! How time is cut into slots. It follows from the team file, and from the channel's real rate in coarse steps, so
//! neighbours have the same grid.
//!
//! A *round* is a row of *cells*. A cell starts with one or more *home slots*, each of which belongs to one node,
//! and its rest is its *body*. Times here are microseconds of the slot clock.
//!
//! A *long* grid is for a crowd's open slots in a [calm](super::calm). Neighbours need not have the same.
//!
//! A *shared* grid has the cells of a small team, and nodes that are far apart have the same slots. Further slots follow the
//! first in their cells, in *layers*, and cost air only where they are taken. Its cells are in three *phases* by turns, and a node
//! is in that of its slot.

use std::ops::Range;
use std::time::Duration;

use rille_types::{NodeId, NodeSet};
use rille_wire::intervals::Intervals;
use rille_wire::rate::FRAME_OVERHEAD;

use crate::scheduler::Tuning;

/// On a fast radio, slots are no shorter than this, which timers can keep to.
const LEAST_CELL: i64 = 12_500;
const LEAST_HOME: i64 = 1500;
/// Along a line, every third node can send at once.
pub const PHASES: i64 = 3;
/// The slots of a shared grid's layer. Nine cells of a full frame make a round at 1 Mbps, with three for each phase.
pub const LAYER_SLOTS: u8 = 9;
/// Each has a cell of its own, unless that makes the round this many times longer.
const MOST_STRETCH: f64 = 1.2;
/// A grid is shared only if it has a slot for each of so many nodes that meet.
const LEAST_SHARED_SLOTS: usize = 32;
/// Teams of up to this many have a slot for each node.
const MOST_UNSHARED: usize = 8;
/// A round is long only if that makes it this many times longer. Home frames fill about this share of their slots.
const LEAST_LENGTHENING: f64 = 1.1;
const HOME_USE: f64 = 0.8;

#[derive(Clone, Copy, Debug)]
pub struct Grid {
    pub slowness: u8,
    pub is_long: bool,
    /// By how much the round is then longer.
    pub lengthening: Duration,
    team: NodeSet,
    /// For each node, its home slot.
    pub slots: [u8; NodeId::PLACES],
    /// The slots of the first layer.
    nodes: i64,
    pub cells: i64,
    cell: i64,
    homes_a_cell: i64,
    home: i64,
}

impl Grid {
    pub const SLOWEST: u8 = 7;

    /// How many times longer than declared bytes take, at a step of slowness.
    pub fn slowdown(slowness: u8) -> f64 {
        [1.0, 1.4, 2.0, 2.8, 4.0, 5.6, 8.0, 11.0][usize::from(slowness)]
    }

    pub fn new(intervals: &Intervals, nodes: usize, slowness: u8, tuning: &Tuning) -> Self {
        let unshared = |nodes| Self::unshared(intervals, nodes, slowness, tuning);
        if nodes <= MOST_UNSHARED || !intervals.broadcast {
            return unshared(nodes);
        }
        // A crowd that meets needs its own grid's round and slots. With a small team's, three times as many poses were late.
        let (crowded, plain_cell) = (unshared(nodes.min(LEAST_SHARED_SLOTS)), unshared(1).cell);
        let (layer, round) = (i64::from(LAYER_SLOTS), crowded.round_micros());
        let longest = (round as f64).max(tuning.round * 1e6) * MOST_STRETCH;
        let cells = if (layer * plain_cell) as f64 <= longest { layer } else { PHASES };
        let (homes_a_cell, team) = (layer / cells, NodeSet::all(nodes));
        let cell = (plain_cell + crowded.home * (homes_a_cell - 1)).max(round / cells);
        let shared = Self { team, nodes: layer, cells, cell, homes_a_cell, ..crowded };
        match shared.slot_count() {
            count if count < crowded.team.len() => unshared(nodes),
            count => Self { slots: std::array::from_fn(|place| (place % count) as u8), ..shared },
        }
    }

    /// With a slot for each node.
    pub fn unshared(intervals: &Intervals, nodes: usize, slowness: u8, tuning: &Tuning) -> Self {
        let (team, slots) = (NodeSet::all(nodes), std::array::from_fn(|place| place as u8));
        let air =
            |bytes| FRAME_OVERHEAD + intervals.base_rate.packet_time(bytes).mul_f64(Self::slowdown(slowness));
        let slot = |bytes| air(bytes).as_micros() as i64 + (tuning.guard * 1e6) as i64;
        let home_bytes = (tuning.home_bytes as usize + nodes).min(intervals.frame_bytes);
        let (home, round) = (slot(home_bytes).max(LEAST_HOME), (tuning.round * 1e6) as i64);
        // The owner of a cell's last home slot can fill the cell with full frames.
        let frames = (LEAST_CELL / slot(intervals.frame_bytes)).max(1);
        let plain_cell =
            slot(intervals.frame_bytes) + air(intervals.frame_bytes).as_micros() as i64 * (frames - 1);
        let shape = |homes_a_cell: usize| {
            let cell = plain_cell + home * (homes_a_cell as i64 - 1);
            let cells = ((round + cell / 2) / cell).max(nodes.div_ceil(homes_a_cell) as i64);
            Self {
                slowness,
                is_long: false,
                lengthening: Duration::ZERO,
                team,
                slots,
                nodes: nodes as i64,
                cells,
                cell,
                homes_a_cell: homes_a_cell as i64,
                home,
            }
        };
        let longest = (round + plain_cell).max((nodes as f64 * home as f64 / tuning.home_share) as i64);
        (1..nodes).map(shape).find(|grid| grid.round_micros() <= longest).unwrap_or(shape(nodes))
    }

    /// With a slot for each node, in a round of up to `longest` of which they take less. A fast radio has air for the short one.
    pub fn long(intervals: &Intervals, nodes: usize, longest: Duration, tuning: &Tuning) -> Option<Self> {
        let [short, lone] = [nodes, 1].map(|nodes| Self::unshared(intervals, nodes, 0, tuning));
        let homes = (short.nodes * short.home) as f64;
        let round = ((homes / tuning.long_home_share) as i64).min(longest.as_micros() as i64);
        let round = match intervals.mesh {
            Some(_) => longest.as_micros() as i64,
            None if short.home == LEAST_HOME => return None,
            None => round.min(short.nodes * lone.cell),
        };
        if round as f64 <= short.round_micros() as f64 * LEAST_LENGTHENING {
            return None;
        }
        // Each cell has a body of about a frame.
        let cells = ((round as f64 - homes * HOME_USE) / (lone.cell - short.home).max(1) as f64).round();
        let cells = (cells as i64).clamp(1, short.nodes);
        let (cell, homes_a_cell) = (round / cells, (short.nodes + cells - 1) / cells);
        Some(Self {
            is_long: true,
            lengthening: Duration::from_micros((cells * cell - short.round_micros()) as u64),
            cells,
            cell,
            homes_a_cell,
            home: short.home.min(cell / homes_a_cell),
            ..short
        })
    }

    /// How many times longer than declared this grid takes bytes to be.
    pub fn stretch(&self) -> f64 {
        Self::slowdown(self.slowness)
    }

    /// The full frames that the channel carries until a change of a bid takes effect.
    pub fn frames_committed(&self, intervals: &Intervals, tuning: &Tuning) -> f64 {
        self.round().div_duration_f64(intervals.full_frame) * tuning.bid_rounds / self.stretch()
    }

    /// Whether a home slot takes most of its cell, as on the slowest radios.
    pub fn is_all_homes(&self) -> bool {
        self.home * 4 > self.cell * 3
    }

    pub fn round(&self) -> Duration {
        Duration::from_micros(self.round_micros() as u64)
    }

    pub fn round_micros(&self) -> i64 {
        self.cells * self.cell
    }

    pub fn round_at(&self, time: i64) -> i64 {
        time / self.round_micros()
    }

    /// Cells are counted from the clock's zero.
    pub fn cells_of(&self, round: i64) -> Range<i64> {
        round * self.cells..(round + 1) * self.cells
    }

    pub fn cell(&self, cell: i64) -> Range<i64> {
        cell * self.cell..(cell + 1) * self.cell
    }

    pub fn is_shared(&self) -> bool {
        self.team.len() > self.nodes as usize
    }

    /// How many home slots its cells have room for.
    pub fn slot_count(&self) -> usize {
        NodeId::PLACES.min((self.cell / self.home / self.homes_a_cell * self.nodes) as usize)
    }

    /// The home slots of a cell, in order, with their owners. A small team's are spread evenly over the round.
    pub fn homes(&self, cell: i64) -> impl Iterator<Item = (NodeId, Range<i64>)> {
        let first_slot = |cell: i64| (cell * self.nodes + self.cells - 1) / self.cells;
        let (place, start) = (cell % self.cells, self.cell(cell).start);
        let firsts = first_slot(place)..first_slot(place + 1);
        let owners = self.team.iter().filter(|node| firsts.contains(&self.slot_of(*node).0));
        let mut homes: Vec<_> = owners.map(|node| (start + self.home_of(node).1, node)).collect();
        homes.sort_unstable();
        homes.into_iter().map(|(start, node)| (node, start..start + self.home))
    }

    /// The nodes whose own cell this is. Unless slots are shared, that is the owner of its last one.
    pub fn owners(&self, cell: i64) -> NodeSet {
        let owners = self.homes(cell).map(|(node, _)| node);
        if self.is_shared() { owners.collect() } else { owners.last().into_iter().collect() }
    }

    /// Takes a node's choice. One that knows of more teammates may have chosen in another grid.
    pub fn move_home(&mut self, node: NodeId, slot: u8) {
        if self.is_shared() && usize::from(slot) < self.slot_count() {
            self.slots[node.index()] = slot;
        }
    }

    pub fn phase_of(&self, slot: u8) -> i64 {
        i64::from(slot) % self.nodes * self.cells / self.nodes % PHASES
    }

    /// The nodes that are in each phase. Only a shared grid has any.
    pub fn phases(&self) -> [NodeSet; PHASES as usize] {
        let mut phases = [NodeSet::EMPTY; PHASES as usize];
        for node in self.team.iter().filter(|_| self.is_shared()) {
            phases[self.phase_of(self.slots[node.index()]) as usize].insert(node);
        }
        phases
    }

    /// When the next home slot of `node` starts, from `time` on.
    pub fn next_home(&self, node: NodeId, time: i64) -> i64 {
        let (cell, offset) = self.home_of(node);
        time + (self.cell(cell).start + offset - time).rem_euclid(self.round_micros())
    }

    /// The place of a node's slot in its layer, and that layer.
    fn slot_of(&self, node: NodeId) -> (i64, i64) {
        let slot = i64::from(self.slots[node.index()]);
        (slot % self.nodes, slot / self.nodes)
    }

    /// The cell of a round that has a node's home slot, and where in it that starts.
    fn home_of(&self, node: NodeId) -> (i64, i64) {
        let (place, layer) = self.slot_of(node);
        let cell = place * self.cells / self.nodes;
        let before = place - (cell * self.nodes + self.cells - 1) / self.cells;
        (cell, (before + layer * self.homes_a_cell) * self.home)
    }
}
