//! Names the hosts whose frames the node rejects, as it does those of a robot with another key or version.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use rille_types::{NodeId, Time};

/// Fewer may be stray datagrams.
const TELLING_FRAMES: u32 = 3;
/// A node that runs is never silent for this long.
const FORGOTTEN: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Rejections(BTreeMap<IpAddr, Source>);

struct Source {
    frames: u32,
    last: Time,
}

impl Source {
    fn is_named(&self) -> bool {
        self.frames >= TELLING_FRAMES
    }
}

impl Rejections {
    /// Notes a rejected frame. Returns whether the problem has changed.
    pub fn note(&mut self, now: Time, address: IpAddr) -> bool {
        if self.0.len() >= NodeId::PLACES && !self.0.contains_key(&address) {
            return false;
        }
        let source = self.0.entry(address).or_insert(Source { frames: 0, last: now });
        *source = Source { frames: source.frames.saturating_add(1), last: now };
        source.frames == TELLING_FRAMES
    }

    /// Forgets the hosts that have stopped. Returns whether the problem has changed.
    pub fn expire(&mut self, now: Time) -> bool {
        let stopped = self.0.extract_if(.., |_, source| now - source.last >= FORGOTTEN);
        stopped.filter(|(_, source)| source.is_named()).count() > 0
    }

    pub fn problem(&self) -> Option<String> {
        let named = self.0.iter().filter(|(_, source)| source.is_named());
        let addresses: Vec<_> = named.map(|(address, _)| address.to_string()).collect();
        (!addresses.is_empty()).then(|| {
            format!(
                "Frames from {} are rejected. Compare `team.key` and `rille --version` there with this node's. If \
                 it is another team, give each its own `port`.",
                addresses.join(", ")
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_is_named_while_it_keeps_sending_and_a_stray_datagram_is_not() {
        let at = |second| Time::ZERO + Duration::from_secs(second);
        let [robot, stray] = ["192.0.2.1", "192.0.2.9"].map(|text| text.parse().unwrap());
        let mut rejections = Rejections::default();
        assert!(!rejections.note(at(0), stray));
        assert_eq!(
            [1, 2, 3, 4].map(|second| rejections.note(at(second), robot)),
            [false, false, true, false]
        );
        assert!(rejections.problem().unwrap().starts_with("Frames from 192.0.2.1 are"));

        assert_eq!([33, 34].map(|second| rejections.expire(at(second))), [false, true]);
        assert_eq!(rejections.problem(), None);
    }
}
