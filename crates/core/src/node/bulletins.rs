//! Spreads each node's links and backlogs through the team, while an operator asks for them.
//!
//! Invariants:
//! - No bulletin is sent unless one was asked for within [`ASKED_FOR`], on any node.
//! - They ride in frames that leave anyway, and take at most [`SHARE`] of the air after a first burst.
//! - An age is an upper bound, so no copy looks newer than its bulletin.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{NodeId, NodeSet, Time};
use rille_wire::{BulletinItem, Draft, Envelope, Item};

use super::Node;
use crate::{Bulletin, Link};

/// How long one question keeps the team telling. A slow line of twenty hops needs most of it.
const ASKED_FOR: Duration = Duration::from_secs(60);
/// The share of the air for the bulletins of all nodes within two hops. The goal is under 0.5%.
const SHARE: f64 = 0.004;
/// A node may use the share of this much time at once, so that a first question is answered quickly.
const BURST: Duration = Duration::from_secs(8);
/// The least gap between a node's bulletins to one listener, and the gap at which an unchanged one is told again.
const NEWS_GAP: Duration = Duration::from_secs(1);
const REPEAT_GAP: Duration = Duration::from_secs(10);
/// So many links and types fit beside the feedback of a short frame.
const MOST_LINKS: usize = 24;
const MOST_TYPES: usize = 6;

#[derive(Default)]
pub struct Bulletins {
    asked_until: Time,
    /// For each radio, when it has air for the next.
    paid_at: BTreeMap<usize, Time>,
    held: BTreeMap<NodeId, HeldBulletin>,
}

#[derive(Default)]
struct HeldBulletin {
    body: Vec<u8>,
    /// The earliest that it can have been made, in microseconds of our clock, which may have started later.
    made_at: i64,
    arrived_at: Time,
    told_at: BTreeMap<NodeId, Time>,
}

impl HeldBulletin {
    fn age(&self, now: Time) -> Duration {
        Duration::from_micros((now.0 as i64 - self.made_at).max(0) as u64)
    }

    fn due_at(&self, listener: NodeId) -> Time {
        let gap = |told: &Time| *told + if *told < self.arrived_at { NEWS_GAP } else { REPEAT_GAP };
        self.told_at.get(&listener).map_or(Time::ZERO, gap)
    }
}

impl Bulletins {
    fn hold(&mut self, now: Time, node: NodeId, made_at: i64, body: &[u8]) {
        let held = self.held.entry(node).or_insert(HeldBulletin { made_at: i64::MIN, ..Default::default() });
        if held.made_at < made_at {
            (held.body, held.made_at, held.arrived_at) = (body.into(), made_at, now);
        }
    }
}

impl Node {
    /// Each node's last bulletin and its age, this one's too. It also has the team send new ones for a minute.
    pub fn bulletins(&mut self, now: Time) -> Vec<(NodeId, Duration, Bulletin)> {
        self.bulletins.asked_until = now + ASKED_FOR;
        self.renew_bulletin(now);
        let read = |(node, held): (&NodeId, &HeldBulletin)| {
            Some((*node, held.age(now), postcard::from_bytes(&held.body).ok()?))
        };
        self.bulletins.held.iter().filter_map(read).collect()
    }

    pub(super) fn renew_bulletin(&mut self, now: Time) {
        if now >= self.bulletins.asked_until {
            return;
        }
        let peers = self.peers(now);
        let heard = peers.iter().filter(|peer| matches!(peer.link, Link::Up | Link::OneWay));
        let mut hears: Vec<_> = heard.map(|peer| (peer.node, (peer.loss * 100.0).round() as u8)).collect();
        hears.sort_by_key(|(_, loss)| *loss);
        let unlisted = hears.drain(MOST_LINKS.min(hears.len())..).len() as u8;

        let (team, mut owed, mut most) = (&self.schema.team, BTreeMap::new(), BTreeMap::new());
        for (kind, node, bytes) in self.bulk.debts(&self.store) {
            if let Some(def) = team.types.get(kind.index()) {
                *owed.entry((team.declared_name(def), node)).or_insert(0_u64) += bytes;
            }
        }
        for ((name, _), bytes) in owed {
            most.entry(name).and_modify(|most: &mut u64| *most = bytes.max(*most)).or_insert(bytes);
        }
        let mut waiting: Vec<_> = team
            .types_without_lanes()
            .filter_map(|def| Some((Bulletin::type_mark(&def.name), *most.get(def.name.as_str())?)))
            .collect();
        waiting.retain(|(_, bytes)| *bytes > 0);
        waiting.sort_by_key(|(_, bytes)| Reverse(*bytes));
        waiting.truncate(MOST_TYPES);

        let owed_peers = peers.iter().filter(|peer| peer.owed_mission_critical + peer.owed_key > 0);
        let slowest =
            owed_peers.max_by_key(|peer| peer.drain).map(|peer| (peer.node, peer.drain.as_millis() as u64));
        let sent = self.counters.sent;
        let sent = [sent.header, sent.control, sent.urgent, sent.bulk];
        let bulletin = Bulletin {
            version: env!("CARGO_PKG_VERSION").into(),
            hears,
            unlisted,
            waiting,
            slowest,
            sent,
            keys: self.key_ids(),
        };
        let body = postcard::to_stdvec(&bulletin).expect("plain data always encodes");
        self.bulletins.hold(now, self.store.me, now.0 as i64, &body);
    }

    pub(super) fn take_bulletin(&mut self, now: Time, radio: usize, envelope: Envelope, item: BulletinItem) {
        let BulletinItem { node, asked_for, age, body } = item;
        let asked_until = now + Duration::from_secs(asked_for.into());
        self.bulletins.asked_until = self.bulletins.asked_until.max(asked_until);
        if node != self.store.me && self.schema.team.everyone().contains(node) {
            let anchor = &self.links[radio].session(envelope.sender).anchor;
            let made_at = anchor.earliest(envelope.stamp.0 as i64 - age.as_micros() as i64);
            self.bulletins.hold(now, node, made_at.min(now.0 as i64), body);
        }
    }

    /// Adds the bulletins that have been due longest, while there is room and air for them.
    pub(super) fn fill_bulletins(&mut self, now: Time, radio: usize, audience: NodeSet, draft: &mut Draft) {
        if now >= self.bulletins.asked_until {
            return;
        }
        let (me, links) = (self.store.me, &self.links[radio]);
        let crowd = (self.in_range() | NodeSet::of(me)).len() as f64;
        // A whole second less, so that no delay on the way can keep the question alive.
        let asked_for = (self.bulletins.asked_until - now).as_secs().saturating_sub(1) as u8;
        let listeners = |node: NodeId| {
            let is_apart =
                move |listener: &NodeId| node == me || !links.session(*listener).hears.contains(node);
            ((audience & links.neighbours) - NodeSet::of(node)).iter().filter(is_apart)
        };
        let paid_at = self.bulletins.paid_at.entry(radio).or_default();
        while *paid_at <= now {
            let held = self.bulletins.held.iter_mut();
            let due = held.filter_map(|(node, held)| {
                Some((listeners(*node).map(|to| held.due_at(to)).min()?, *node, held))
            });
            let Some((_, node, held)) = due.filter(|(at, ..)| *at <= now).min_by_key(|(at, ..)| *at) else {
                return;
            };
            let before = draft.bytes.total();
            if !draft.push(&Item::Bulletin(BulletinItem {
                node,
                asked_for,
                age: held.age(now),
                body: &held.body,
            })) {
                return;
            }
            held.told_at.extend(listeners(node).map(|listener| (listener, now)));
            let airtime = links.intervals.base_rate.bytes_time((draft.bytes.total() - before) as usize);
            *paid_at = (*paid_at).max(now - BURST) + airtime.mul_f64(crowd / SHARE);
        }
    }
}
