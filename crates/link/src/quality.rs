//! How well each link in earshot delivers, in each direction, and how fast.
//!
//! A node measures only what it receives. So each says now and then what share of every teammate's frames it gets, from
//! which its neighbours learn how well they reach it, and who reaches it better.

use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::{Draft, Item};
use smallvec::SmallVec;

use super::distance::{FAR, LEAST_HORIZON};
use super::surroundings::ToldDistances;
use super::{AllLinks, Links};

/// Reports are this many idle beacons apart.
const REPORT_BEACONS: u32 = 3;
/// A report gives each share in four bits.
const STEPS: f64 = 15.0;
/// A link is *faint* if it delivers less than this part of its listener's best. Two good hops then cost no more air.
const FAINT: f64 = 0.5;
/// A link that delivers less is left alone where there is a better one.
pub const GOOD_DELIVERY: f64 = 0.5;
/// Retransmissions go round a link that loses more than this, by one that loses less than this. They lie either side of
/// the half at which a link gets helpers, so that both ends agree although their measurements differ.
const BYPASSED_LOSS: f64 = 0.6;
const RELAY_LOSS: f64 = 0.4;

/// What is known of the reports that have gone each way between this node and one teammate.
#[derive(Clone, Default)]
pub struct QualityReports {
    /// From its last: four bits for how well it hears each node, and the highest of those.
    shares: SmallVec<[u8; 16]>,
    best_share: u8,
    /// How far it has said that each node is.
    hops: Vec<Option<u8>>,
    pub told: ToldDistances,
    /// The nodes that it hears faintly, by that report.
    faint: NodeSet,
    /// The nodes that it gives a share, and those of them whose share is good.
    rated: NodeSet,
    good: NodeSet,
    next_at: Time,
}

impl QualityReports {
    pub fn hops(&self, target: NodeId) -> Option<u8> {
        *self.hops.get(target.index())?
    }

    /// How many frames of `sender` it takes to give this teammate as much as one frame on its best link.
    pub fn tries(&self, sender: NodeId) -> u8 {
        self.best_share.max(1).div_ceil(unpack(&self.shares, sender.index()).unwrap_or(0).max(1))
    }
}

/// Gives each value four bits.
pub(super) fn pack(values: impl Iterator<Item = u8>) -> Vec<u8> {
    let values: Vec<_> = values.collect();
    values.chunks(2).map(|pair| pair.iter().rfold(0, |byte, value| byte << 4 | value)).collect()
}

pub(super) fn unpack(bytes: &[u8], place: usize) -> Option<u8> {
    bytes.get(place / 2).map(|byte| byte >> (place % 2 * 4) & 15)
}

impl Links {
    /// The share of `from`'s frames that reach `to`. It is 0 unless `to` is this node or one that it hears.
    ///
    /// Until `to` has reported, a link is taken to be as good as this node's own with `to`.
    pub fn delivery(&self, from: NodeId, to: NodeId) -> f64 {
        if to == self.me {
            return if self.heard.contains(from) { 1.0 - self.losses.share(from) } else { 0.0 };
        }
        if !self.heard.contains(to) || !self.session(to).hears.contains(from) {
            return 0.0;
        }
        match unpack(&self.peer(to).reports.shares, from.index()).unwrap_or(0) {
            0 => self.delivery(to, self.me),
            steps => f64::from(steps) / STEPS,
        }
    }

    /// The nodes whose [`delivery`](Self::delivery) to the teammate `to` is at least [`GOOD_DELIVERY`].
    pub fn good_senders(&self, to: NodeId) -> NodeSet {
        let QualityReports { rated, good, .. } = self.peer(to).reports;
        let hears = if self.heard.contains(to) { self.session(to).hears } else { NodeSet::EMPTY };
        if self.delivery(to, self.me) >= GOOD_DELIVERY { hears - (rated - good) } else { hears & good }
    }

    pub fn take_report(&mut self, from: NodeId, shares: &[u8], hops: &[u8]) {
        let widen = |hops| if hops < LEAST_HORIZON { hops } else { FAR };
        let team = self.schema.team.everyone();
        let hops = team.iter().filter_map(|node| Some((node, widen(unpack(hops, node.index())?))));
        self.note_report(from, shares.to_vec(), hops);
    }

    pub(super) fn note_report(
        &mut self,
        from: NodeId,
        shares: Vec<u8>,
        hops: impl Iterator<Item = (NodeId, u8)>,
    ) {
        let (size, reports) = (self.schema.team.nodes.len(), &mut self.peers[from.index()].reports);
        let (guests, mut is_guest_leaving) = (self.schema.team.roles.guests(), false);
        reports.hops.resize(size, None);
        for (node, hops) in hops.filter(|(node, _)| node.index() < size) {
            let before = reports.hops[node.index()].replace(hops);
            is_guest_leaving |= guests.contains(node) && before.is_some_and(|before| before < hops);
        }
        reports.best_share = shares.iter().map(|byte| (byte & 15).max(byte >> 4)).fold(0, u8::max);
        reports.shares = SmallVec::from_slice(&shares);
        let steps = |node: &NodeId| f64::from(unpack(&reports.shares, node.index()).unwrap_or(0));
        reports.rated = self.schema.team.everyone().iter().filter(|node| steps(node) > 0.0).collect();
        reports.good = reports.rated.iter().filter(|node| steps(node) / STEPS >= GOOD_DELIVERY).collect();
        self.peers[from.index()].reports.faint = self.faint(from, self.session(from).hears);
        self.layout = super::Layout::of(self);
        if is_guest_leaving {
            // Holes wait until its distance has counted up to the horizon, so each step rides in the next frame.
            self.peers.iter_mut().for_each(|peer| peer.reports.next_at = Time::ZERO);
        }
    }

    /// The nodes that `listener` hears, other than faintly. It is this node, or one that has been heard.
    pub fn well_heard(&self, listener: NodeId) -> NodeSet {
        let heard = if listener == self.me { self.heard } else { self.session(listener).hears };
        heard - self.peer(listener).reports.faint
    }

    /// Whether the link to `node` loses most frames, while a good neighbour is nearer to it.
    pub fn is_bypassed(&self, now: Time, node: NodeId) -> bool {
        let has_good = |relays: NodeSet| relays.iter().any(|relay| self.losses.share(relay) < RELAY_LOSS);
        self.losses.share(node) > BYPASSED_LOSS && self.nearer_to(now, node).is_some_and(has_good)
    }

    /// The neighbours that have probably heard a broadcast of `sender`.
    pub fn earshot(&self, sender: NodeId) -> NodeSet {
        self.neighbours.iter().filter(|&node| self.well_heard(node).contains(sender)).collect()
    }

    /// A time such that `node` made its newest frame after it could have heard all that this node had sent by then.
    pub fn answered_until(&self, node: NodeId) -> Time {
        self.session(node).answered_until()
    }

    /// How long it takes for a frame to reach `node`, and for one of its frames to come back.
    pub fn round_trip_to(&self, node: NodeId) -> Duration {
        self.session(node).round_trip()
    }

    /// Those of `senders` whose links to `listener` are far worse than its best.
    fn faint(&self, listener: NodeId, senders: NodeSet) -> NodeSet {
        let best = senders.iter().map(|node| self.delivery(node, listener)).fold(0.0, f64::max);
        senders.iter().filter(|node| self.delivery(*node, listener) < best * FAINT).collect()
    }
}

impl AllLinks {
    /// Adds this node's report on a radio, if a neighbour in `audience` is due one. Its distances count all radios.
    pub fn fill_report(&mut self, now: Time, radio: usize, audience: NodeSet, draft: &mut Draft) {
        let (links, team, me) = (&self[radio], self.schema.team.everyone(), self.me);
        // In a throng each frame has a new listener, and the air is needed for echoes.
        if (audience & links.neighbours).iter().all(|node| now < links.peer(node).reports.next_at)
            || links.is_thronged(now)
        {
            return;
        }
        self[radio].peers[me.index()].reports.faint = links.faint(me, links.heard);
        let hops = self.view_mut().survey_distances(now);
        self[radio].horizon = self.horizon;
        let links = &mut self[radio];
        let shares = pack(team.iter().map(|node| {
            (links.delivery(node, me) * STEPS).round().max(links.heard.contains(node).into()) as u8
        }));
        let fits =
            match links.schema.is_large() || hops.iter().any(|hops| (LEAST_HORIZON..FAR).contains(hops)) {
                true => links.push_surroundings(audience & links.neighbours, &shares, &hops, draft),
                false => {
                    let hops = pack(hops.iter().map(|hops| LEAST_HORIZON.min(*hops)));
                    draft.push(&Item::Hearing { shares: &shares, hops: &hops })
                }
            };
        if fits {
            audience.iter().for_each(|node| {
                links.peers[node.index()].reports.next_at = now + links.intervals.idle_beacon * REPORT_BEACONS
            });
        }
    }
}
