//! How time is cut into slots. It follows from the team file, and from the channel's real rate in coarse steps, so
//! neighbours have the same grid.
//!
//! A *round* is a row of *cells*. A cell starts with one or more *home slots*, each of which belongs to one node for
//! good, and its rest is its *body*. Times here are microseconds of the slot clock.

use std::ops::Range;
use std::time::Duration;

use rille_types::NodeId;

use crate::intervals::Intervals;
use crate::rate::FRAME_OVERHEAD;
use crate::scheduler::Tuning;

/// On a fast radio, slots are no shorter than this, which timers can keep to.
const LEAST_CELL: i64 = 12_500;
const LEAST_HOME: i64 = 1500;

#[derive(Clone, Copy, Debug)]
pub struct Grid {
    pub slowness: u8,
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
            Self { slowness, nodes: nodes as i64, cells, cell, homes_a_cell: homes_a_cell as i64, home }
        };
        let longest = (round + plain_cell).max((nodes as f64 * home as f64 / tuning.home_share) as i64);
        (1..nodes).map(shape).find(|grid| grid.round_micros() <= longest).unwrap_or(shape(nodes))
    }

    /// How many times longer than declared this grid takes bytes to be.
    pub fn stretch(&self) -> f64 {
        Self::slowdown(self.slowness)
    }

    /// The full frames that the channel carries until a change of a bid takes effect.
    pub fn frames_committed(&self, intervals: &Intervals, tuning: &Tuning) -> f64 {
        self.round().div_duration_f64(intervals.full_frame) * tuning.bid_rounds / self.stretch()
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

    /// The home slots of a cell, in order, with their owners. A small team's are spread evenly over the round.
    pub fn homes(&self, cell: i64) -> impl Iterator<Item = (NodeId, Range<i64>)> {
        let first_node = |cell: i64| (cell * self.nodes + self.cells - 1) / self.cells;
        let (place, start, home) = (cell % self.cells, self.cell(cell).start, self.home);
        let owners = (first_node(place)..first_node(place + 1)).zip(0..self.homes_a_cell);
        owners.map(move |(node, slot)| (NodeId(node as u8), start + slot * home..start + (slot + 1) * home))
    }

    /// When the next home slot of `node` starts, from `time` on.
    pub fn next_home(&self, node: NodeId, time: i64) -> i64 {
        let cell = i64::from(node.0) * self.cells / self.nodes;
        let first = self.homes(cell).find(|(owner, _)| *owner == node).expect("each node has a home").1.start;
        time + (first - time).rem_euclid(self.round_micros())
    }
}
