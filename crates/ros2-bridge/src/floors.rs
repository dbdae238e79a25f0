//! The versions of a bulk `latest` topic that its subscribers have had, so that the next run gives them no older value.
//!
//! Unlike a client's floors, these bar only the values of boots that they have seen. Boots are random, so the file does no harm in a
//! team that was made anew, whose versions may be lower.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::routes::Route;
use crate::state::{State, StateFile};

/// Two weeks of boots, for a robot that sleeps every 90 minutes.
const MAX_BOOTS: usize = 256;

pub struct Floors {
    file: StateFile,
    places: BTreeMap<usize, Floor>,
}

#[derive(Default, Serialize, Deserialize)]
struct Floor {
    version: u64,
    /// The most recent first.
    boots: Vec<u64>,
}

impl Floors {
    /// `topic` is one teammate's.
    pub fn open(state: &State, topic: &str, route: &Route) -> Self {
        let file = state.file_of_type(topic, &route.kind, "floors.delivered");
        Self { places: file.load(), file }
    }

    /// Says whether a value may be published, and if so notes it first.
    pub async fn admit(&mut self, place: usize, boot: u64, version: u64) -> bool {
        let floor = self.places.entry(place).or_default();
        if version <= floor.version && floor.boots.contains(&boot) {
            return version == floor.version;
        }
        floor.version = version;
        floor.boots.retain(|it| *it != boot);
        floor.boots.insert(0, boot);
        floor.boots.truncate(MAX_BOOTS);
        self.file.store(&self.places).await;
        true
    }

    pub async fn note_deletion(&mut self, place: usize, version: u64) {
        if let Some(floor) = self.places.get_mut(&place).filter(|floor| floor.version < version) {
            floor.version = version;
            self.file.store(&self.places).await;
        }
    }
}
