//! What a byte is worth, by its type, its age and its listener.

use rille_types::{MAX_NODES, NodeSet};

use super::{Bulk, Context};
use crate::schema::Schema;
use crate::tempo::{Class, knob};

pub struct Worth {
    /// For each type, what a byte of it is worth to one listener.
    pub weights: Vec<f32>,
    /// What each listener counts for.
    pub needs: [f32; MAX_NODES],
    /// What each listener counts for because of how far it lags.
    lags: [f32; MAX_NODES],
}

impl Worth {
    pub fn new(schema: &Schema) -> Self {
        Self { weights: weights(schema), needs: [1.0; MAX_NODES], lags: [1.0; MAX_NODES] }
    }

    /// Weighs `listeners` as things stand now.
    pub fn weigh(&mut self, cx: &Context, listeners: NodeSet) {
        let (relay, fresh, grace) =
            (knob("RELAY", 0.04) as f32, knob("FRESH", 1.0) as f32, knob("GRACE", 0.5));
        for node in listeners.iter() {
            let session = cx.links.session(node);
            let behind_it = session.hears - cx.links.heard - NodeSet::of(cx.store.me);
            let is_new = (cx.now - session.since).as_secs_f64() < grace;
            self.needs[node.index()] = self.lags[node.index()]
                * (1.0 + relay * behind_it.len().min(3) as f32)
                * if is_new { fresh } else { 1.0 };
        }
    }
}

/// Classes are far enough apart to be strict.
fn weights(schema: &Schema) -> Vec<f32> {
    let weight = |kind| {
        let class = Class::of(schema, kind);
        let peers = schema.ids().filter(|other| schema.is_bulk(*other) && Class::of(schema, *other) == class);
        let mut lower: Vec<_> =
            peers.map(|other| schema[other].priority).filter(|p| *p < schema[kind].priority).collect();
        lower.sort_unstable();
        lower.dedup();
        let base = match class {
            Class::Claims => 1e8,
            Class::MissionCritical => 1e4,
            Class::Key => 1.0,
        };
        base * (knob("STEP", 1.8) as f32).powi(lower.len().min(7) as i32)
    };
    schema.ids().map(weight).collect()
}

/// What bytes count for when `later` bytes of their stream wait behind them.
pub fn age(later: u64, k: f32) -> f32 {
    1.0 + k * (1 + later / 65536).ilog2() as f32
}

impl Bulk {
    /// Has a listener that lags count for a little more.
    pub(super) fn weigh_lags(&mut self, cx: &Context) {
        let mut behind = [0.0f32; MAX_NODES];
        for &no in self.active.iter().flatten() {
            let (view, end) = (&self.views[no as usize], cx.store[no].end);
            for node in (view.known & cx.links.neighbours).iter() {
                behind[node.index()] += end.saturating_sub(view.nodes[node.index()].prefix) as f32;
            }
        }
        let mean = behind.iter().sum::<f32>() / cx.links.neighbours.len().max(1) as f32;
        let lag = knob("LAG", 0.1) as f32;
        self.worth.lags = behind.map(|behind| ((behind + 1e5) / (mean + 1e5)).powf(lag).clamp(0.5, 2.0));
    }
}
