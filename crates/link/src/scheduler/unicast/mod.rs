//! Schedules the frames of a radio without broadcast, where each has one addressee.
//!
//! Such a radio retransmits a frame whose addressee is out of range, and all the sender's other frames wait behind it.
//! The sender is told of neither.
//!
//! | part | question |
//! | --- | --- |
//! | `timing` | When does a teammate get its next frame, and what is that for? |
//! | `tries` | How often must a record be tried to arrive in time? |
//! | `queue` | Has the radio sent this node's last frame? |
//! | `probes` | Is there air for a frame that may be in vain, given how many `writers` share it? |
//! | `peer` | Has a teammate answered, and how much bulk may it be sent until it does? |

mod peer;
mod probes;
mod queue;
mod timing;
mod tries;
mod writers;

use std::time::Duration;

use rille_types::{DEADLINE, NodeId, NodeSet, Time};
use rille_wire::intervals::USUAL_TEAM;
use rille_wire::{Item, SEAL_BYTES};

use self::peer::Addressee;
pub use self::probes::Awaited;
use self::probes::PresenceProbes;
use self::queue::RadioQueue;
use self::tries::AddressedTries;
use self::writers::Writers;
use super::{Grant, Heard, Medium, Reason, Sent, Traffic, Tuning};
use crate::Links;

/// A guess at how often the radio sends a frame in vain. One that makes fewer only leaves air unused.
const VAIN_TRIES: f64 = 4.0;
/// A neighbour counts as new for about this many seconds.
const MEETING_TIME: f64 = 0.7;
/// The team's share for bulk and summaries while all neighbours are new. Records and greetings need the rest.
const MEETING_SHARE: f64 = 0.08;
/// This many new neighbours do not count, or links that keep changing would stop it.
const USUAL_NEWNESS: f64 = 1.0;
/// The seconds of a record's deadline that its tries may spend waiting for other nodes' frames.
const WAITING_TIME: f64 = 0.28;
/// What an absent teammate adds to those tries, beside one that is present. It gets fewer, but they are in vain.
const ABSENT_WEIGHT: f64 = 2.5;
/// What each try takes itself, with its bytes and its answer, in bare frames.
const OWN_FRAMES: f64 = 4.0;
/// Probes are taken to crowd the channel while frames wait for this many targets.
const CROWDED: f64 = 1.5;
/// Frames come too seldom here to show more than about half of the jitter.
const JITTER_FACTOR: f64 = 2.0;
/// A link is fast if a full frame takes less than this. Receipts count in milliseconds, so such a link may keep the rest as a queue.
const FAST_FRAME: Duration = Duration::from_millis(4);
/// A team is searched in haste only if one node's probes for all of it take less air than this.
const LONGEST_SEARCH: Duration = Duration::from_secs(1);

pub struct Unicast {
    /// For each node.
    peers: Vec<Addressee>,
    radio: RadioQueue,
    probes: PresenceProbes,
    writers: Writers,
    frames_heard: u64,
    /// When any frame last came.
    heard_at: Time,
    /// When the last bulk or summary is paid for from the share of a meeting.
    meeting_paid_at: Time,
}

impl Unicast {
    pub fn new(me: NodeId, team_size: usize, tuning: Tuning, now: Time) -> Self {
        Self {
            peers: vec![Addressee::default(); team_size],
            radio: RadioQueue::new(now),
            probes: PresenceProbes::new(team_size, tuning),
            writers: Writers::new(me, team_size, now),
            frames_heard: 0,
            heard_at: now,
            meeting_paid_at: now,
        }
    }

    /// How long this node's frames have lately waited, in seconds.
    pub fn own_wait(&self, now: Time) -> f64 {
        self.radio.wait(now)
    }

    /// A line for traces.
    pub fn describe(&self, now: Time) -> String {
        format!(
            "contention={:.1}ms writers={:.1}",
            self.radio.contention(now) * 1000.0,
            self.writers.expected()
        )
    }

    /// The risk of a try if none of the frames heard so far had followed a loss, by Laplace's rule.
    fn unknown_risk(&self) -> f64 {
        1.0 / (self.frames_heard as f64 + 2.0)
    }

    /// Follows the links and the time.
    pub fn advance(&mut self, now: Time, medium: &mut Medium, links: &Links, traffic: &Traffic) {
        // Bulk for a teammate that has left cannot be sent, so a bid for it would keep the air from the neighbours.
        for outlet in
            medium.outlets.iter_mut().filter(|outlet| (outlet.audience & links.neighbours).is_empty())
        {
            outlet.backlog = 0;
        }
        self.writers.watch(now, medium.me, traffic.last_written);
        let (present, risk) = (links.neighbours.len(), links.losses.radio_risk().max(self.unknown_risk()));
        let copies = present as f64 + (medium.outlets.len() - present) as f64 * ABSENT_WEIGHT;
        // The mean wait for the channel that leaves time for all the tries of a record.
        let longest_wait = WAITING_TIME / (copies * medium.tries(risk).count())
            - medium.airtime(medium.intervals.base_rate, 0).as_secs_f64() * OWN_FRAMES;
        let Tuning { queue_target, unicast_target, least_unicast_target, .. } = medium.tuning;
        medium.queue_frames = match medium.has_writers {
            true => (longest_wait / medium.queue_unit()).min(unicast_target).max(least_unicast_target),
            false => queue_target,
        };
        medium.advance(now, links, |node| {
            links.neighbours.contains(node).then(|| self.peers[node.index()].bid)
        });
    }

    /// Whether all links seem to be down: nobody has been heard since two neighbours, or all, promised a frame.
    fn is_cut_off(&self, now: Time, medium: &Medium, links: &Links) -> bool {
        let sessions = links.neighbours.iter().map(|node| links.session(node));
        let overdue = sessions.filter(|session| session.is_overdue(now - medium.latency()));
        overdue.clone().count() == links.neighbours.len()
            || overdue.filter(|session| session.expected_by > self.heard_at).count() >= 2
    }

    /// Whether nothing shows that this node's frames get anywhere. Its radio, or the channel, may then be full.
    fn is_blind(&self, now: Time, medium: &Medium, links: &Links) -> bool {
        self.radio.is_stalled(now, links.neighbours.len()) || self.is_cut_off(now, medium, links)
    }

    /// Notes a frame that has left for one teammate, before its outlet does. `own_air` leaves out its bulk.
    pub fn sent(
        &mut self,
        now: Time,
        medium: &Medium,
        links: &Links,
        grant: &Grant,
        sent: &Sent,
        (air, own_air): (Duration, Duration),
    ) {
        let Some(to) = grant.to else { return };
        let is_blind = self.is_blind(now, medium, links);
        let answer_time =
            medium.latency() + medium.detour(to) * 2 + medium.queue(now) + medium.intervals.answer_gap;
        let Self { peers, radio, probes, writers, meeting_paid_at, .. } = self;
        let peer = &mut peers[to.index()];
        peer.unacknowledged = Duration::ZERO;
        let is_reply = grant.is_doubtful && peer.take_call(links, &medium.outlets[grant.outlet]);
        let is_probe = grant.is_doubtful && !is_reply;
        if is_probe && medium.outlets[grant.outlet].last_sent.is_none() && medium.is_sparse(now, links) {
            probes.pay_search(now, grant.awaited, air);
        } else if is_probe {
            probes.pay(now, to, grant.awaited, air, writers.expected(), is_blind);
        }
        radio.push(links.born + (sent.stamp - Time::ZERO), to, air, if is_probe { VAIN_TRIES } else { 1.0 });
        radio.allow_for(medium.airtime(medium.intervals.top_rate, sent.frame.len()));
        if sent.asks {
            peer.ask(now, radio.empty_at() + answer_time);
            if links.neighbours.contains(to) {
                radio.expect_receipt(peer.answer_by);
            }
        }
        if !sent.is_bulk {
            peer.last_plain = now;
        }
        if grant.has_record {
            (peer.last_record, peer.record_air) = (now, own_air);
        }
        if sent.is_bulk {
            peer.send_bulk(
                now,
                air,
                grant.reason == Reason::Bulk
                    && sent.asks
                    && grant.bytes < medium.intervals.frame_bytes_at(links.rate(grant.audience)),
            );
        }
        if sent.is_bulk || grant.reason == Reason::Report {
            let age = |node| (now - links.session(node).since).as_secs_f64();
            let new: f64 = links.neighbours.iter().map(|node| (-age(node) / MEETING_TIME).exp()).sum();
            let neighbours = links.neighbours.len() as f64;
            let newness = (new - USUAL_NEWNESS).max(0.0) / neighbours.max(1.0);
            *meeting_paid_at =
                now.max(*meeting_paid_at) + air.mul_f64(newness * (neighbours + 1.0) / MEETING_SHARE);
        }
    }

    /// Notes a frame. `wait`: how long it waited for the channel, if its sender has a session.
    pub fn hear(&mut self, now: Time, medium: &Medium, links: &Links, heard: &Heard, wait: Option<Duration>) {
        if now > self.heard_at + DEADLINE {
            self.probes.forgive(now);
        }
        self.heard_at = now;
        let Heard { from, arrived, bytes, items, .. } = *heard;
        let (air, target) = (medium.airtime(heard.rate, bytes), medium.queue_target());
        let Self { peers, radio, probes, writers, frames_heard, .. } = self;
        let peer = &mut peers[from.index()];
        probes.refund(from);
        if let Some((receipt, sent)) = links.receipt_in(now, items) {
            peer.take_receipt();
            let top_rate = medium.intervals.top_rate;
            let slower = wait.map(|_| medium.gauges[from.index()].transit - top_rate.packet_time(bytes));
            let elsewhere = receipt
                .held()
                .map(|held| held + medium.airtime(top_rate, bytes) + slower.unwrap_or_default());
            let slack = FAST_FRAME
                .saturating_sub(links.rate(NodeSet::of(from)).packet_time(medium.intervals.frame_bytes));
            let trip = elsewhere.map(|time| (arrived - sent).as_secs_f64() - time.as_secs_f64());
            radio.take_receipt(
                now,
                from,
                sent,
                trip,
                medium.delay.jitter() * JITTER_FACTOR + slack.as_secs_f64(),
            );
            probes.take_receipt(radio.wait(now).max(medium.delay.queue(now)) > target * CROWDED);
        }
        if wait.is_none() {
            return;
        }
        *frames_heard += 1;
        let written = items.iter().filter_map(|item| match item {
            Item::Part(part) if part.relayed.is_none() => Some(now - Duration::from_millis(part.age_millis)),
            _ => None,
        });
        writers.watch(now, from, written.max());
        peer.bid = heard.bid();
        peer.hear(if heard.has_bulk() { air } else { Duration::ZERO });
    }
}

impl Medium {
    /// Whether a team is too large to be all in range, and the first probes so far show that no more than a usual team's nodes are.
    fn is_sparse(&self, now: Time, links: &Links) -> bool {
        let tried = self.outlets.iter().filter(|outlet| outlet.last_sent.is_some()).count();
        let silent = || {
            links
                .out_of_reach(now, links.members - links.layout.beyond)
                .iter()
                .filter(|node| links.last_heard(*node).is_none())
        };
        links.schema.is_large()
            && self.intervals.base_rate.airtime(SEAL_BYTES).mul_f64(VAIN_TRIES) * (self.outlets.len() as u32)
                < LONGEST_SEARCH
            && (self.outlets.len() - silent().count()) * self.outlets.len() <= USUAL_TEAM as usize * tried
            && self.delay.queue(now) < self.queue_target() * CROWDED
    }

    fn tries(&self, risk: f64) -> AddressedTries {
        AddressedTries::new(risk, self.flight_time())
    }
}
