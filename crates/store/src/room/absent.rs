//! Stands in for the subscriptions that a restart has cut, until their clients are back.
//!
//! A client subscribes again only when it asks for its next record, and the node does not know where it stood. So pruning
//! takes it for a reader that lags. Once room has run out, and not before [`FIRM`], it takes it for one that had read all
//! before the restart.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_log::RunNo;
use rille_types::Time;

use crate::{Stage, Store, table};

/// For this long after a start, writes are refused sooner than that anything is pruned. It is a client's patience.
const FIRM: Duration = Duration::from_secs(10);
/// For this long, nothing is pruned while there is room.
const LONGEST: Duration = Duration::from_secs(600);

pub struct AbsentReaders {
    start: Time,
    /// Whether the last boot has noted that it had subscriptions, or a disk fault may have taken that note. If it opened one
    /// just before a crash, it may not have.
    are_known: bool,
    /// How far each run reached at the start.
    ends: BTreeMap<RunNo, u64>,
    is_early: bool,
    may_lag: bool,
}

impl AbsentReaders {
    pub fn new(store: &Store, start: Time) -> Option<Self> {
        let are_known =
            store.log.get(&[table::SUBSCRIBED]).is_some() || store.first_stage() == Some(Stage::Behind);
        let ends: BTreeMap<_, _> = store.runs().map(|(no, run)| (no, run.durable())).collect();
        (are_known || !ends.is_empty()).then_some(Self {
            start,
            are_known,
            ends,
            is_early: true,
            may_lag: true,
        })
    }

    /// Gives way a step if room has run out. Returns whether they are still waited for.
    pub fn wait(&mut self, now: Time, has_room: bool) -> bool {
        let could_lag = self.may_lag;
        self.is_early = now < self.start + FIRM;
        self.may_lag &= has_room;
        match self.are_known {
            true => self.is_early || now < self.start + LONGEST && (has_room || could_lag),
            false => self.is_early && has_room,
        }
    }

    pub fn passed(&self, no: RunNo) -> u64 {
        self.ends.get(&no).copied().filter(|_| !self.is_early && !self.may_lag).unwrap_or(0)
    }
}

impl Store {
    /// Tells the next boot whether to wait for subscribers.
    pub fn note_subscribed(&mut self, has_readers: bool, absent: Option<&AbsentReaders>) {
        if has_readers || absent.is_some_and(|absent| absent.are_known) {
            self.log.put(&[table::SUBSCRIBED], &[])
        } else {
            self.log.delete(&[table::SUBSCRIBED])
        }
    }
}
