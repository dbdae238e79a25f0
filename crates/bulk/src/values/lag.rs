//! Finds out when this node does not keep up with a type, as when it is full or behind a backlog.
//!
//! It notes how far its neighbours have come, and when it has that much it notes that anew. It is *late* once it has
//! taken too long, and until it next gets there in time, or has neighbours of which none is ahead. Being alone changes nothing.

use std::time::Duration;

use rille_log::RunNo;
use rille_types::{Time, TypeId};

use super::comparable;
use crate::{Bulk, Context};

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct TypeLag {
    /// The runs of which a neighbour had more than this node, and how much.
    ends: Vec<(RunNo, u64)>,
    noted_at: Time,
    pub(super) is_late: bool,
}

impl Bulk {
    pub(super) fn follow_lag(&mut self, cx: &Context, kind: TypeId) {
        let neighbours = comparable(cx, kind) & cx.store.teammates();
        let behind = cx.store.runs_of(kind).filter(|(no, run)| run.durable() < cx.store.known_end(*no));
        let ends = Vec::from_iter(behind.filter_map(|(no, run)| {
            let furthest = neighbours.iter().map(|node| self.prefix_of(node, no)).max()?;
            (run.durable() < furthest).then(|| (no, furthest.min(cx.store.known_end(no))))
        }));
        let lag = self.lags.entry(kind).or_default();
        let is_overdue = !lag.ends.is_empty() && lag.noted_at + PATIENCE <= cx.now;
        lag.ends.retain(|(no, end)| cx.store[*no].durable() < *end);
        if lag.ends.is_empty() || ends.is_empty() && !neighbours.is_empty() {
            *lag = TypeLag { is_late: is_overdue && !ends.is_empty(), ends, noted_at: cx.now };
        } else {
            lag.is_late |= is_overdue;
        }
    }
}
