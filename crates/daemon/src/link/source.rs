//! Chooses the address from which frames leave an interface that has several.
//!
//! The host would take the first. That may be a maker's fallback address, which every robot has, and a host drops what
//! comes from an address of its own. With unicast a node tries each until it is answered. Otherwise no answer says which has worked,
//! so such nodes send the list of their addresses from each of them, and avoid those that another host lists too.
//!
//! Invariant: a list is not authenticated, so it counts only until a later one says otherwise.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use rand::seq::IndexedRandom;
use rille_types::Time;

/// Starts a list. A byte follows that says whether its sender has found a shared address, and then the addresses.
const MAGIC: &[u8] = b"rille ip";
/// The least time between two lists that nobody has asked for. They leave only with frames.
const PERIOD: Duration = Duration::from_secs(5);
/// Only so many of an interface's addresses are tried.
const MAX_ADDRESSES: usize = 4;

#[derive(Default)]
pub struct Sources {
    own: Vec<Ipv4Addr>,
    /// Those that another host has listed too, the latest last.
    shared: Vec<Ipv4Addr>,
    next_list: Time,
}

impl Sources {
    /// Takes the interface's addresses, in the host's order.
    pub fn set_own(&mut self, own: Vec<Ipv4Addr>) {
        if own != self.own {
            *self = Self { own, ..Self::default() };
        }
    }

    /// The source for a unicast frame that answers none, unless the host's choice will do. Teammates know the node by its `listed` address.
    pub fn known(&self, listed: Option<Ipv4Addr>) -> Option<Ipv4Addr> {
        listed.filter(|address| self.own.len() > 1 && self.own.contains(address))
    }

    /// One for a further copy of such a frame, in case the host's choice is dropped.
    pub fn to_try(&self, listed: Option<Ipv4Addr>) -> Option<Ipv4Addr> {
        self.own
            .choose(&mut rand::rng())
            .copied()
            .filter(|_| self.own.len() > 1 && self.known(listed).is_none())
    }

    /// The source for any other frame: an address that no other host has listed, or else the one that was listed longest ago.
    pub fn unshared(&self) -> Option<Ipv4Addr> {
        let oldest = self.shared.first()?;
        Some(*self.own.iter().find(|address| !self.shared.contains(address)).unwrap_or(oldest))
    }

    /// The list and the addresses to send it from, if it is due.
    pub fn poll_list(&mut self, now: Time) -> Option<(Vec<u8>, Vec<Ipv4Addr>)> {
        if self.own.len() < 2 || now < self.next_list {
            return None;
        }
        self.next_list = now + PERIOD;
        let own: Vec<_> = self.own.iter().copied().take(MAX_ADDRESSES).collect();
        let mut list = [MAGIC, &[u8::from(!self.shared.is_empty())]].concat();
        list.extend(own.iter().flat_map(Ipv4Addr::octets));
        Some((list, own))
    }

    /// Returns whether the datagram is a list.
    pub fn handle(&mut self, datagram: &[u8], source: IpAddr) -> bool {
        let Some([has_found, addresses @ ..]) = datagram.strip_prefix(MAGIC) else { return false };
        let listed: Vec<_> = addresses.as_chunks::<4>().0.iter().copied().map(Ipv4Addr::from).collect();
        // The host hands back its own nodes' lists. Any other comes from one of the addresses in it.
        if self.own.iter().all(|own| *own != source) && listed.iter().any(|address| *address == source) {
            let shared: Vec<_> = self.own.iter().copied().filter(|own| listed.contains(own)).collect();
            if *has_found == 0 && !shared.is_empty() {
                self.next_list = Time::ZERO;
            }
            self.shared.retain(|address| !shared.contains(address));
            self.shared.extend(shared);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_false_list_counts_only_until_the_next_true_one() {
        let address = |host| Ipv4Addr::new(192, 0, 2, host);
        let mut sources = Sources::default();
        sources.set_own(vec![address(100), address(1)]);
        let mut hear = |from, hosts: &[u8]| {
            let listed = Vec::from_iter(hosts.iter().flat_map(|host| address(*host).octets()));
            assert!(sources.handle(&[MAGIC, &[1], &listed].concat(), address(from).into()));
            sources.unshared()
        };
        assert_eq!(hear(2, &[100, 2]), Some(address(1)));
        assert_eq!(hear(9, &[100, 1]), Some(address(1)));
        for false_list in [&[1, 9][..], &[100, 1, 9]] {
            hear(9, false_list);
            assert_eq!(hear(2, &[100, 2]), Some(address(1)));
        }
    }
}
