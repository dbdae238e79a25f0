//! Dates this node's records from before a power cut by the clock of a teammate that has kept running (P5).
//!
//! Births are noted on the node's own clock, which a power cut starts again. So the disk also keeps, for each of its clocks, a
//! [`Sighting`] of each teammate: the least that its stamp can have been at a time on that clock. A session with the same
//! boot of that teammate says how long ago, at most, its stamp was that low.
//!
//! Invariant: a date is never later than the true birth. Each step from one clock to another takes off the most that they can drift.

use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{BootId, NodeId, Time};
use serde::{Deserialize, Serialize};

use crate::link::Session;
use crate::link::clock::Anchor;
use crate::store::{Section, Store};
use crate::wire::Envelope;

/// A sighting is saved again when it is this old. A record that is written alone after one power cut, and dated after the
/// next, looks older by as much and by the time without power.
const SIGHTING_GAP: Duration = Duration::from_secs(60);
/// A clock is dated anew if that makes its records younger by this many microseconds. Each time they are read again.
const LEAST_GAIN: i64 = 1_000_000;
/// The key of the last boot's clock. The other keys of the section are a clock and a node.
const LAST_CLOCK: &[u8] = &[];

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Sighting {
    boot: BootId,
    /// Microseconds of that boot's stamps, and of this node's clock.
    stamp: u64,
    at: u64,
    /// Whether it was seen on that clock. If not, it is an earlier clock's, and takes the power cut between for no time.
    is_own: bool,
}

/// The way from one of this node's earlier clocks to a teammate's stamps, and on to the present clock.
#[derive(Clone, Copy)]
struct ClockBridge {
    anchors: [Anchor; 2],
    /// Whether no other teammate can do much better.
    is_tight: bool,
}

#[derive(Default)]
pub struct Dating {
    /// The name of this boot's clock, if it has one and some type outlasts a power cut.
    clock: Option<u64>,
    sightings: BTreeMap<(u64, NodeId), Sighting>,
    bridges: BTreeMap<u64, ClockBridge>,
}

fn key((clock, node): (u64, NodeId)) -> Vec<u8> {
    [&clock.to_be_bytes()[..], &[node.0]].concat()
}

impl ClockBridge {
    fn earliest(&self, time: u64) -> i64 {
        self.anchors.iter().fold(time as i64, |time, anchor| anchor.earliest(time))
    }
}

impl Dating {
    /// Loads the sightings and the store's birth notes, and drops those of either that are of no use without the others.
    pub fn load(now: Time, store: &mut Store, clock: Option<u64>) -> Self {
        let sightings = store.section(Section::UrgentSightings).filter_map(|(key, _)| {
            let (clock, &[node]) = key.split_first_chunk()? else { return None };
            Some(((u64::from_be_bytes(*clock), NodeId(node)), store.load(Section::UrgentSightings, key)?))
        });
        let mut dating = Self { sightings: sightings.collect(), ..Self::default() };
        store.load_births(now, clock, |clock| dating.of_clock(clock).next().is_some());
        dating.clock = clock.filter(|_| store.schema.ids().any(|kind| store.schema.is_lasting(kind)));
        let last = store.load(Section::UrgentSightings, LAST_CLOCK);
        if let Some(clock) = dating.clock.filter(|clock| Some(*clock) != last) {
            store.save(Section::UrgentSightings, LAST_CLOCK, &clock);
            for (node, sighting) in last.iter().flat_map(|last| dating.of_clock(*last)).collect::<Vec<_>>() {
                dating.save(store, (clock, node), Sighting { at: now.0, is_own: false, ..sighting });
            }
        }
        dating.sightings.retain(|&(clock, node), _| {
            let is_used = Some(clock) == dating.clock || store.has_births_on(clock);
            if !is_used {
                store.delete(Section::UrgentSightings, &key((clock, node)));
            }
            is_used
        });
        dating
    }

    fn of_clock(&self, clock: u64) -> impl Iterator<Item = (NodeId, Sighting)> {
        let from_it = self.sightings.range((clock, NodeId(0))..);
        from_it.map_while(move |(&(other, node), sighting)| (other == clock).then_some((node, *sighting)))
    }

    fn save(&mut self, store: &mut Store, place: (u64, NodeId), sighting: Sighting) {
        store.save(Section::UrgentSightings, &key(place), &sighting);
        self.sightings.insert(place, sighting);
    }

    /// Notes a fresh frame of a teammate.
    pub fn sight(&mut self, now: Time, store: &mut Store, Envelope { sender, boot, stamp }: Envelope) {
        let Some(place) = self.clock.map(|clock| (clock, sender)) else { return };
        let is_recent = |it: &Sighting| it.boot == boot && it.is_own && now < Time(it.at) + SIGHTING_GAP;
        if !self.sightings.get(&place).is_some_and(is_recent) {
            self.save(store, place, Sighting { boot, stamp: stamp.0, at: now.0, is_own: true });
        }
    }

    /// Dates the earlier clocks that have sighted a session's boot. Returns whether any date is new, or much better.
    pub fn bridge(&mut self, store: &mut Store, node: NodeId, session: &Session) -> bool {
        let mut has_gained = false;
        self.sightings.retain(|&(clock, other), sighting| {
            if other != node || Some(clock) == self.clock {
                return true;
            }
            if sighting.boot != session.boot {
                store.delete(Section::UrgentSightings, &key((clock, node)));
                return false;
            }
            let to_stamps = Anchor { theirs: sighting.at as i64, ours: sighting.stamp as i64 };
            let is_tight = sighting.is_own && session.slack_micros() < LEAST_GAIN;
            let bridge = ClockBridge { anchors: [to_stamps, session.anchor], is_tight };
            let beats =
                |old: &ClockBridge| bridge.earliest(sighting.at) > old.earliest(sighting.at) + LEAST_GAIN;
            if self.bridges.get(&clock).is_none_or(beats) {
                self.bridges.insert(clock, bridge);
                has_gained = true;
            }
            true
        });
        has_gained
    }

    /// The earliest that it can have been on the present clock when an earlier one read `time`, and whether that is final.
    pub fn earliest(&self, clock: u64, time: u64) -> Option<(i64, bool)> {
        self.bridges.get(&clock).map(|bridge| (bridge.earliest(time), bridge.is_tight))
    }
}
