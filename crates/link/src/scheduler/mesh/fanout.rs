//! What it would take to send a frame to each neighbour by unicast, in place of a flood.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::rate::{FrameCost, PACKET_HEADER_BYTES, Rate};

/// The ways to this many neighbours must be known. Each counts for this long.
const LEAST_WAYS: usize = 2;
const MEMORY: Duration = Duration::from_secs(120);
/// It is measured again from this age on.
const OLD: Duration = Duration::from_secs(60);
/// About what a unicast frame takes beside its bytes: this, and this share of a full frame, since slow links have long preambles.
const LEAST_OVERHEAD: Duration = Duration::from_micros(130);
const OVERHEAD_SHARE: f64 = 0.05;
/// The mean way in a mesh that is neither a line nor a cluster has this many hops, times the root of its radios.
const USUAL_HOPS: f64 = 1.0;

/// What a pipe has shown of the way to a neighbour.
#[derive(Clone, Copy)]
struct UnicastWay {
    /// The air of a full frame on its last hop, and the least round trip.
    spacing: Duration,
    trip: Duration,
    seen_at: Time,
}

pub struct Fanout {
    ways: Vec<Option<UnicastWay>>,
}

impl Fanout {
    pub fn new(size: usize) -> Self {
        Self { ways: vec![None; size] }
    }

    pub fn note_pipe(&mut self, now: Time, node: NodeId, spacing: Duration, trip: Duration) {
        // A queue only adds to both, so the least count, and fade.
        let least = |new: Duration, old: Duration, at: Time| {
            new.min(old.mul_f64(1.0 + (now - at).div_duration_f64(MEMORY / 4)))
        };
        let way = &mut self.ways[node.index()];
        let (spacing, trip) = way.map_or((spacing, trip), |old| {
            (least(spacing, old.spacing, old.seen_at), least(trip, old.trip, old.seen_at))
        });
        *way = Some(UnicastWay { spacing, trip, seen_at: now });
    }

    /// Forgets all ways, since links may have fallen.
    pub fn forget(&mut self) {
        self.ways.fill(None);
    }

    fn known(&self, since: Time, nodes: NodeSet) -> impl Iterator<Item = (NodeId, UnicastWay)> + Clone {
        let ways = nodes.iter().filter_map(|node| Some((node, self.ways[node.index()]?)));
        ways.filter(move |(_, way)| way.seen_at >= since)
    }

    /// The `neighbours` whose ways are worth measuring.
    pub fn sought(&self, now: Time, neighbours: NodeSet) -> NodeSet {
        let known: NodeSet = self.known(now - OLD, neighbours).map(|(node, _)| node).collect();
        if known.len() < LEAST_WAYS { neighbours - known } else { NodeSet::EMPTY }
    }

    /// For a copy to each of `nodes`, if enough is known.
    pub fn cost(&self, now: Time, nodes: NodeSet, frame_bytes: usize) -> Option<FrameCost> {
        let ways = self.known(now - MEMORY, nodes).map(|(_, way)| way);
        let count = ways.clone().count() as u32;
        let nearest = ways
            .clone()
            .map(|way| way.trip)
            .min()
            .filter(|_| count as usize >= LEAST_WAYS.min(nodes.len()))?;
        let mut spacings: Vec<_> = ways.clone().map(|way| way.spacing).collect();
        let spacing = *spacings.select_nth_unstable(count as usize / 2).1;
        // A round trip may be mostly queue, so it only shows that ways are shorter than usual.
        let usual = USUAL_HOPS * ((nodes.len() + 1) as f64).sqrt();
        let known: f64 = ways.map(|way| way.trip.div_duration_f64(nearest)).sum();
        let hops = (known + usual * f64::from(nodes.len() as u32 - count)).min(usual * nodes.len() as f64);
        let overhead = LEAST_OVERHEAD + spacing.mul_f64(OVERHEAD_SHARE);
        let rate = Rate::of_bytes(frame_bytes + PACKET_HEADER_BYTES, spacing.saturating_sub(overhead));
        Some(FrameCost { overhead, rate }.times(hops))
    }
}
