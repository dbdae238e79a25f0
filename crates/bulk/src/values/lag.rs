//! Finds out when this node does not keep up with a type, as when it is full or behind a backlog.
//!
//! It notes how far its neighbours have come, and when it has that much it notes that anew. It is *late* once it has
//! taken too long, and until it next gets there in time, or has neighbours of which none is ahead. Being alone changes nothing.
//!
//! A neighbour's early values lie beyond how far it has come. A full node takes none, so it is late while it lacks any bytes of the type, and a neighbour's are not its own.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::{NodeId, Time, TypeId};

use super::{comparable, is_full};
use crate::{Bulk, Context};

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct TypeLag {
    /// The runs of which a neighbour had more than this node, and how much.
    ends: Vec<(RunNo, u64)>,
    noted_at: Time,
    is_late: bool,
    /// The sum of its early values that each node has last told, and since when a full disk has kept a neighbour's out.
    pub(super) early: BTreeMap<NodeId, u32>,
    kept_out_since: Option<Time>,
}

impl TypeLag {
    pub(super) fn is_late(&self, now: Time) -> bool {
        self.is_late || self.kept_out_since.is_some_and(|since| since + PATIENCE <= now)
    }
}

impl Bulk {
    pub(super) fn follow_lag(&mut self, cx: &Context, kind: TypeId) {
        let neighbours = comparable(cx, kind) & cx.store.teammates();
        let behind = cx.store.runs_of(kind).filter(|(no, run)| run.durable() < cx.store.known_end(*no));
        let mut behind = behind.peekable();
        let may_lack = behind.peek().is_some();
        let ends = Vec::from_iter(behind.filter_map(|(no, run)| {
            let furthest = neighbours.iter().map(|node| self.prefix_of(node, no)).max()?;
            (run.durable() < furthest).then(|| (no, furthest.min(cx.store.known_end(no))))
        }));
        let lag = self.lags.entry(kind).or_default();
        let is_overdue = !lag.ends.is_empty() && lag.noted_at + PATIENCE <= cx.now;
        lag.ends.retain(|(no, end)| cx.store[*no].durable() < *end);
        if lag.ends.is_empty() || ends.is_empty() && !neighbours.is_empty() {
            (lag.is_late, lag.ends, lag.noted_at) = (is_overdue && !ends.is_empty(), ends, cx.now);
        } else {
            lag.is_late |= is_overdue;
        }
        let differs =
            |node| lag.early.get(&node).is_some_and(|sum| ![0, cx.store.early.digest(kind)].contains(sum));
        if !neighbours.is_empty() {
            let is_kept_out = may_lack && is_full(cx.store, kind) && neighbours.iter().any(differs);
            lag.kept_out_since = is_kept_out.then(|| lag.kept_out_since.unwrap_or(cx.now));
        }
    }
}
