//! The versions of a bulk `latest` topic that its subscribers have had, so that the next run gives them no older value.
//!
//! Unlike a client's floors, these bar only the values of boots that they have seen. Boots are random, so the file does no harm in a
//! team that was made anew, whose versions may be lower. And they bar them only while a subscriber of an earlier run is there, since the
//! newer value may be lost for good.

use std::collections::BTreeMap;

use rille_client::Record;
use serde::{Deserialize, Serialize};

use crate::rcl::Gid;
use crate::ros::Subscribers;
use crate::routes::Route;
use crate::state::{State, StateFile};

/// Two weeks of boots, for a robot that sleeps every 90 minutes.
const MAX_BOOTS: usize = 256;
/// Far more than a topic has at one time.
const MAX_SUBSCRIBERS: usize = 256;

pub struct Floors {
    file: StateFile,
    places: BTreeMap<usize, Floor>,
    /// Those that may have had the values, the most recent first.
    subscribers: Vec<Gid>,
    /// The same at this run's start.
    former: Subscribers,
    /// The node's value of each place where that is below the floor.
    barred: BTreeMap<usize, Record>,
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
        let (places, subscribers): (_, Vec<Gid>) = file.load();
        Self {
            file,
            places,
            former: subscribers.iter().copied().collect(),
            subscribers,
            barred: BTreeMap::new(),
        }
    }

    /// Says whether a value may be published, and if so notes it first.
    pub async fn admit(&mut self, place: usize, value: &Record) -> bool {
        let (boot, version, floor) = (value.id.boot, value.version, self.places.entry(place).or_default());
        self.barred.remove(&place);
        if version <= floor.version && floor.boots.contains(&boot) {
            self.barred.extend((version < floor.version).then(|| (place, value.clone())));
            return version == floor.version;
        }
        floor.version = version;
        floor.boots.retain(|it| *it != boot);
        floor.boots.insert(0, boot);
        floor.boots.truncate(MAX_BOOTS);
        self.store().await;
        true
    }

    pub async fn note_deletion(&mut self, place: usize, version: u64) {
        self.barred.retain(|at, value| *at != place || value.version > version);
        if let Some(floor) = self.places.get_mut(&place).filter(|floor| floor.version < version) {
            floor.version = version;
            self.store().await;
        }
    }

    /// These are there while the topic has a value.
    pub async fn note_subscribers(&mut self, present: Subscribers) {
        if self.barred.is_empty() && !present.iter().all(|it| self.subscribers.contains(it)) {
            self.subscribers.retain(|it| !present.contains(it));
            self.subscribers.truncate(MAX_SUBSCRIBERS);
            self.subscribers.splice(..0, present);
            self.store().await;
        }
    }

    pub fn bars_any(&self) -> bool {
        !self.barred.is_empty()
    }

    /// Gives a barred value and forgets its floor, if none of the subscribers can have had a newer one.
    pub fn lift(&mut self, present: &Subscribers) -> Option<Record> {
        let (place, value) =
            self.barred.first_entry().filter(|_| present.is_disjoint(&self.former))?.remove_entry();
        self.places.remove(&place);
        Some(value)
    }

    async fn store(&self) {
        self.file.store(&(&self.places, &self.subscribers)).await;
    }
}
