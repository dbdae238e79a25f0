//! Which records a topic's subscribers have had, so that a restart repeats none.
//!
//! A backlog's cursor says the same, but it goes with the node's disk, and cannot move while the node is down. This only ever leaves
//! records out, by their boots. Those are random, so the file does no harm in a team that was made anew.

use std::cell::RefCell;

use rille_client::RecordId;
use tokio::sync::Notify;

use crate::routes::Route;
use crate::state::{State, StateFile};

/// Two months of boots, for a robot that sleeps every 90 minutes.
const MAX_BOOTS: usize = 1024;

pub struct Delivered {
    file: StateFile,
    /// Each boot with its last `seq`, the most recent first.
    boots: RefCell<Vec<(u64, u64)>>,
    changed: Notify,
}

impl Delivered {
    pub fn open(state: &State, topic: &str, route: &Route) -> Self {
        Self::load(state.file_of_type(topic, &route.kind, "delivered"))
    }

    /// What a backlog's best-effort subscribers have had.
    pub fn shown(state: &State, topic: &str, route: &Route) -> Self {
        Self::load(state.file_of_type(topic, &route.kind, "shown.delivered"))
    }

    fn load(file: StateFile) -> Self {
        Self { boots: RefCell::new(file.load()), file, changed: Notify::new() }
    }

    pub fn reload(&self) {
        self.boots.replace(self.file.load());
    }

    pub fn contains(&self, id: &RecordId) -> bool {
        self.boots.borrow().iter().any(|&(boot, seq)| boot == id.boot && seq >= id.seq)
    }

    /// Records must come in the order of their stream.
    pub fn insert(&self, id: &RecordId) {
        let mut boots = self.boots.borrow_mut();
        boots.retain(|&(boot, _)| boot != id.boot);
        boots.insert(0, (id.boot, id.seq));
        boots.truncate(MAX_BOOTS);
        self.changed.notify_one();
    }

    /// Never returns.
    pub async fn keep_stored(&self) {
        loop {
            self.changed.notified().await;
            self.store().await;
        }
    }

    pub async fn store(&self) {
        let boots = self.boots.borrow().clone();
        self.file.store(&boots).await;
    }
}
