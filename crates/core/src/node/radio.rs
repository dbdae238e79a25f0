//! What a node keeps for each radio, beside its [links](rille_link): the keys, the stamps and the scheduler.

use std::time::Duration;

use rille_link::scheduler::{Scheduler, Tuning};
use rille_link::{AllLinks, Links};
use rille_types::{NodeId, TeamKeys, Time};
use rille_urgent::Channel;
use rille_wire::intervals::ms;
use rille_wire::schema::Schema;

use super::Node;
use super::keyring::Keyring;
use super::sightings::Sightings;

/// How far stamps may run ahead of the clock to stay unique.
pub const STAMP_LEAD: Duration = ms(2);

pub struct RadioState {
    pub keyring: Keyring,
    pub scheduler: Scheduler,
    pub sightings: Sightings,
    /// The place of its first outlet among those of all radios.
    pub first_outlet: usize,
    /// The stamp of its last frame.
    stamp: Time,
}

impl RadioState {
    /// One for each of the team's radios.
    pub fn all(schema: &Schema, keys: &TeamKeys, links: &AllLinks, me: NodeId) -> Vec<Self> {
        let (mut radios, mut first_outlet) = (Vec::new(), 0);
        for radio in schema.team.radios() {
            let scheduler =
                Scheduler::new(schema.team.nodes.len(), &links[radio.index], Tuning::DEFAULT, me, links.born);
            let outlets = scheduler.medium.audiences().count();
            radios.push(Self {
                keyring: Keyring::new(keys, radio.name),
                scheduler,
                sightings: Sightings::default(),
                first_outlet,
                stamp: Time::ZERO,
            });
            first_outlet += outlets;
        }
        radios
    }

    /// From when there is a stamp for another frame.
    pub fn stamp_at(&self, links: &Links) -> Time {
        let step = Duration::from_micros(links.intervals.stamp_micros);
        links.born + (links.stamp_from(self.stamp + step) - Time::ZERO) - step - STAMP_LEAD
    }

    /// The stamp for a frame that leaves now.
    pub fn next_stamp(&mut self, now: Time, links: &Links) -> Time {
        let (since_boot, step) = ((now - links.born).as_micros() as u64, links.intervals.stamp_micros);
        self.stamp = links.stamp_from(Time((since_boot - since_boot % step).max(self.stamp.0 + step)));
        self.stamp
    }

    /// What time-sensitive records need to know of it.
    pub fn channel(&self, now: Time) -> Channel {
        let medium = &self.scheduler.medium;
        Channel {
            round: medium.round(),
            short_round: medium.short_round(),
            latency: medium.latency(),
            way: medium.flight_time() * 2,
            queue: medium.queue(now),
            lasting_queue: medium.lasting_queue(now),
            capacity: medium.capacity(),
            is_slow: medium.is_slow(),
            is_long: medium.is_long(),
            is_calm: medium.is_calm,
            is_guarded: medium.is_guarded,
            is_idle: medium.is_idle(now),
            is_contended: medium.is_contended(),
            is_bulk_in_the_way: medium.is_bulk_in_the_way(now),
        }
    }
}

impl Node {
    /// Passes on what the scheduler has measured by a frame of `from`: that link's delay, the radio's rate, and what a broadcast takes on a mesh.
    pub(super) fn follow_measurements(&mut self, now: Time, radio: usize, from: NodeId) {
        self.links[radio].set_detour(from, self.radios[radio].scheduler.medium.detour(from));
        if let Some(rate) = self.radios[radio].scheduler.new_rate() {
            tracing::debug!(radio, rate_bps = rate.bits_a_second(), "measured the radio");
            self.links[radio].retime(rate);
            self.radios[radio].scheduler.retime(now, &self.links[radio]);
            self.urgent.retime(&self.links[radio]);
        }
        let mesh = self.radios[radio].scheduler.mesh_cost();
        if mesh != self.links[radio].intervals.mesh {
            self.links[radio].intervals.set_mesh(mesh);
            self.radios[radio].scheduler.follow_mesh(&self.links[radio]);
            self.urgent.retime(&self.links[radio]);
        }
    }

    /// Notes that frames on `radio` may now leave from another address. Teammates send to the old one until they get such a frame.
    pub fn handle_new_address(&mut self, now: Time, radio: usize) {
        self.links[radio].wake(now);
        self.radios[radio].scheduler.medium.hurry_beacons(now);
    }
}
