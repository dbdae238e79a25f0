//! What status says of each radio's links.

use std::cmp::Reverse;

use rille_link::Links;
use rille_types::{NodeId, NodeSet, Radio};
use rille_urgent::LONGEST_DELAY;

use crate::RadioLink;
use crate::node::Node;

/// A channel that has less than this share of its declared rate is worth a word.
const SLOW_CAPACITY: f64 = 0.6;

impl Node {
    pub(super) fn radio_links(&self, node: NodeId) -> Vec<RadioLink> {
        let link = |links: &Links| RadioLink {
            radio: links.radio,
            rate_bps: links.rate(NodeSet::of(node)).bits_a_second(),
            delay: self.radios[links.radio].scheduler.medium.flight_time(),
        };
        let mut up: Vec<_> =
            self.links.own().filter(|links| links.neighbours.contains(node)).map(link).collect();
        up.sort_by_key(|link| Reverse(link.rate_bps));
        up
    }

    pub(super) fn radio_problems(&self) -> impl Iterator<Item = String> {
        self.schema.team.radios().flat_map(|radio| {
            let links = &self.links[radio.index];
            let settings = links.members.iter().map(|node| self.settings_problem(links, node));
            settings.chain(self.speed_problems(links, radio.is_auto)).flatten().map(
                move |problem| match radio.index {
                    0 => problem,
                    _ if radio.interface.place > 0 => {
                        format!("Interface {}: {problem}", radio.interface.place + 1)
                    }
                    _ => format!("Radio {:?}: {problem}", radio.name),
                },
            )
        })
    }

    /// A rate that `is_auto` follows the channel, so nobody has declared too much.
    fn speed_problems(&self, links: &Links, is_auto: bool) -> [Option<String>; 2] {
        let medium = &self.radios[links.radio].scheduler.medium;
        let (capacity, delay) = (medium.capacity(), medium.flight_time());
        let timed = self.schema.ids().filter(|kind| self.schema.has_deadline(*kind));
        let dependent =
            timed.fold(NodeSet::EMPTY, |nodes, kind| nodes | links.takers(kind)) & links.neighbours;
        [
            (!is_auto && capacity < SLOW_CAPACITY && !links.neighbours.is_empty()).then(|| {
                format!(
                    "The channel carries about {:.0} kbit/s, and `rate_bps` says {} kbit/s. Records may be late. Look \
                     for interference or other traffic, or lower `rate_bps` on every node.",
                    links.figures.rate_bps as f64 * capacity / 1000.0,
                    links.figures.rate_bps / 1000
                )
            }),
            (delay >= LONGEST_DELAY && !dependent.is_empty()).then(|| {
                format!(
                    "Frames take {} ms to reach {}, which is too slow for the 500 ms of time-sensitive records.",
                    delay.as_millis() / 10 * 10,
                    self.schema.names(dependent)
                )
            }),
        ]
    }

    fn settings_problem(&self, links: &Links, node: NodeId) -> Option<String> {
        let settings = |radio: Radio| {
            [
                ("rate_bps", radio.rate_bps.to_string()),
                ("mtu", radio.mtu.to_string()),
                ("broadcast", radio.broadcast.to_string()),
            ]
        };
        let theirs = settings(links.peer(node).session.as_ref()?.radio?);
        let differences: Vec<_> = (theirs.into_iter().zip(settings(links.figures)))
            .filter(|(theirs, ours)| theirs != ours)
            .map(|((setting, theirs), (_, ours))| format!("`{setting}` is {theirs} there and {ours} here"))
            .collect();
        (!differences.is_empty()).then(|| {
            format!(
                "The team file of {:?} differs: {}. Records may be late or stuck until every node has the same radio \
                 settings.",
                self.schema.team.nodes[node.index()],
                differences.join("; ")
            )
        })
    }
}
