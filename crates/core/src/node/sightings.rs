//! Without broadcast, tells each neighbour where this node hears the teammates that the neighbour does not.
//!
//! So one listed address is enough for a team. The driver knows the addresses, and uses what is told as a hint.
//!
//! Invariant: only where this node has a link itself is told, so an address that is out of date dies with that. A node saves the
//! addresses for its own next boot.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use rille_store::Section;
use rille_types::{NodeId, NodeSet, Time};
use rille_wire::{Draft, Item, Sighting};

use super::Node;

/// A frame has this many at most.
const MOST_LINES: usize = 4;
/// A neighbour is told in one of so many idle beacons' time, since most teammates that it does not hear are out of its range.
const BEACONS_A_TELLING: u32 = 4;
/// The least time between two savings of one teammate's address, which may move to and fro.
const SAVING_PAUSE: Duration = Duration::from_secs(10);

/// Of one radio.
#[derive(Default)]
pub struct Sightings {
    /// Where each teammate's last fresh frame came from.
    sources: BTreeMap<NodeId, SocketAddr>,
    /// When each may next be saved.
    saving_at: BTreeMap<NodeId, Time>,
    /// For each neighbour, when it may next be told, and of whom it was last.
    told: BTreeMap<NodeId, (Time, Option<NodeId>)>,
    /// What neighbours have told, until the driver takes it.
    heard: BTreeMap<NodeId, SocketAddr>,
}

impl Sightings {
    pub fn hear(&mut self, Sighting { node, address }: Sighting) {
        self.heard.insert(node, address);
    }
}

impl Node {
    /// Notes that a fresh frame of `node` has come from `address`, on a radio without broadcast.
    pub fn note_source(&mut self, now: Time, radio: usize, node: NodeId, address: SocketAddr) {
        let Sightings { sources, saving_at, .. } = &mut self.radios[radio].sightings;
        sources.insert(node, address);
        let (key, saving_at) = ([radio as u8, node.0], saving_at.entry(node).or_default());
        if now >= *saving_at
            && self.links[radio].neighbours.contains(node)
            && self.store.load(Section::Sources, &key) != Some(address)
        {
            self.store.save(Section::Sources, &key, &address);
            *saving_at = now + SAVING_PAUSE;
        }
    }

    /// Where teammates were last heard on a radio, by earlier boots too.
    pub fn saved_sources(&self, radio: usize) -> impl Iterator<Item = (NodeId, SocketAddr)> {
        let saved =
            move |node: NodeId| Some((node, self.store.load(Section::Sources, &[radio as u8, node.0])?));
        (self.links[radio].members - self.store.retired).iter().filter_map(saved)
    }

    /// The teammates that are heard on a radio, and say that they hear this node.
    pub fn neighbours_on(&self, radio: usize) -> NodeSet {
        self.links[radio].neighbours
    }

    /// Where neighbours have said that they hear teammates, since the last call.
    pub fn take_sightings(&mut self, radio: usize) -> BTreeMap<NodeId, SocketAddr> {
        std::mem::take(&mut self.radios[radio].sightings.heard)
    }

    /// Adds the sightings that are due for `to`.
    pub(super) fn fill_sightings(&mut self, now: Time, radio: usize, to: Option<NodeId>, draft: &mut Draft) {
        let (links, Sightings { sources, told, .. }) =
            (&self.links[radio], &mut self.radios[radio].sightings);
        let Some(to) = to.filter(|to| !sources.is_empty() && links.neighbours.contains(*to)) else { return };
        let (due, last) = told.entry(to).or_default();
        if now < *due {
            return;
        }
        let unheard = links.neighbours - links.session(to).hears - NodeSet::of(to) - self.store.retired;
        let earlier: NodeSet = unheard.iter().filter(|node| Some(*node) <= *last).collect();
        for node in (unheard - earlier).iter().chain(earlier.iter()).take(MOST_LINES) {
            if sources
                .get(&node)
                .is_some_and(|&address| draft.push(&Item::Sighting(Sighting { node, address })))
            {
                (*due, *last) = (now + links.intervals.idle_beacon * BEACONS_A_TELLING, Some(node));
            }
        }
    }
}
