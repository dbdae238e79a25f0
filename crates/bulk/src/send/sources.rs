//! Notices when nearly all the bulk on the air is one node's.
//!
//! That node then does its own repairs. It has every byte, so its mixes are the best, and it needs next to nothing from others.
//! Repairs by lottery would leave the air idle each time that it changed hands.

use rille_types::{NodeId, NodeSet, PerNode};

/// An origin is the sole source if it has this share of so many frames. They are six stripes, so chance seldom does that.
const SOLE_SHARE: f64 = 0.85;
const SAMPLE_FRAMES: u64 = 100;

#[derive(Default)]
pub struct Sources {
    /// For each origin, its bytes that have been on the air since the last verdict.
    bytes: PerNode<u64>,
    pub sole: Option<NodeId>,
}

impl Sources {
    /// Notes bytes that this node has sent or heard.
    pub fn note_aired(&mut self, origin: NodeId, bytes: u64) {
        self.bytes[origin] += bytes;
    }

    /// Judges anew, if enough frames of `frame_bytes` have passed.
    pub fn update(&mut self, team: NodeSet, frame_bytes: usize) {
        let total: u64 = team.iter().map(|node| self.bytes[node]).sum();
        if total >= SAMPLE_FRAMES * frame_bytes as u64 {
            let bytes = std::mem::take(&mut self.bytes);
            self.sole = team.iter().find(|node| bytes[*node] as f64 >= total as f64 * SOLE_SHARE);
        }
    }
}
