//! What this node says of itself in its bulletins.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use rille_types::{NodeSet, Time};
use rille_wire::{Debt, Figures, LinkState, LostLink, Obstacle, TypeMark};

use crate::node::Node;
use crate::{Link, PeerStatus};

/// So many links and types fit beside the feedback of a short frame.
pub const MOST_LOST: usize = 4;
const MOST_LINKS: usize = 64;
const MOST_TYPES: usize = 6;
/// A link that has gone is listed for this long, or while there is no other way to its far end.
const LOST_FOR: Duration = Duration::from_secs(120);

impl Node {
    /// This node's links, without the debts of those that are lost, which take longer to count.
    pub(super) fn link_state(&self, now: Time, most_lost: usize) -> LinkState {
        let teammates = self.store.teammates();
        let (neighbours, one_way) = self.links.steady(now);
        let lost = (teammates - neighbours - one_way).iter().filter_map(|node| {
            let silence = now - self.links.own().filter_map(|links| links.last_steady(node)).max()?;
            let is_listed = silence < LOST_FOR || !self.links.out_of_reach(now, NodeSet::of(node)).is_empty();
            is_listed.then_some(LostLink { node, silence: silence.as_secs() as u32, owed: 0 })
        });
        let mut lost: Vec<_> = lost.collect();
        lost.sort_by_key(|link| link.silence);
        lost.truncate(most_lost);
        let overdue = self.links.overdue(now) & teammates;
        LinkState { neighbours: neighbours & teammates, overdue, one_way: one_way & teammates, lost }
    }

    pub(super) fn with_debts(&self, mut links: LinkState) -> LinkState {
        if !links.lost.is_empty() {
            let owed = self.bulk.owed(&self.store);
            links.lost.iter_mut().for_each(|link| link.owed = owed[link.node].iter().sum());
        }
        links
    }

    pub(super) fn figures(&self, now: Time) -> Figures {
        let peers = self.peers(now);
        let heard = peers.iter().filter(|peer| matches!(peer.link, Link::Up | Link::OneWay));
        let mut hears: Vec<_> = heard.map(|peer| (peer.node, (peer.loss * 100.0).round() as u8)).collect();
        hears.sort_by_key(|(_, loss)| *loss);
        let unlisted = hears.drain(MOST_LINKS.min(hears.len())..).len() as u8;
        hears.sort_unstable();

        let debt =
            |peer: &PeerStatus| Debt { node: peer.node, bytes: peer.owed_mission_critical + peer.owed_key };
        let flowing = peers.iter().filter(|peer| peer.obstacle.is_none() && debt(peer).bytes > 0);
        let blocked = peers.iter().filter_map(|peer| Some((debt(peer), peer.obstacle?)));
        let radios =
            self.schema.team.radios().map(|radio| self.links[radio.index].neighbours).collect::<Vec<_>>();
        let sent = self.counters.sent;
        let version = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Figures {
            hears,
            radios: if radios.len() > 1 { radios } else { Vec::new() },
            unlisted,
            version: version.map(|number| number.parse().unwrap_or(u8::MAX)),
            waiting: self.largest_backlogs(),
            slowest: flowing
                .max_by_key(|peer| peer.drain)
                .map(|peer| (debt(peer), peer.drain.as_millis() as u64)),
            blocked: blocked.max_by_key(|(debt, obstacle)| {
                (*obstacle >= Obstacle::Full, *obstacle >= Obstacle::OutOfReach, debt.bytes)
            }),
            sent: [sent.header, sent.control, sent.urgent, sent.bulk],
            keys: self.key_ids(),
            revision: self.settings.revision,
        }
    }

    fn largest_backlogs(&self) -> Vec<(TypeMark, u64)> {
        let team = &self.schema.team;
        let marks: Vec<_> = team.type_ids().map(|kind| TypeMark::of(team, kind)).collect();
        let (mut owed, mut most) = (BTreeMap::new(), BTreeMap::new());
        for (kind, node, bytes) in self.bulk.debts(&self.store) {
            *owed.entry((marks[kind.index()], node)).or_insert(0) += bytes;
        }
        for ((mark, _), bytes) in owed.into_iter().filter(|(_, bytes)| *bytes > 0) {
            most.entry(mark).and_modify(|most: &mut u64| *most = bytes.max(*most)).or_insert(bytes);
        }
        let mut waiting = Vec::from_iter(most);
        waiting.sort_by_key(|(_, bytes)| Reverse(*bytes));
        waiting.truncate(MOST_TYPES);
        waiting
    }
}
