//! Chooses the address from which frames leave an interface that has several.
//!
//! The host would take the first. That may be a maker's fallback address, which every robot has, and a host drops what
//! comes from an address of its own. So such nodes send the list of their addresses from each of them, and avoid those that
//! another host lists too. A list is only a hint, and is not authenticated: any of the interface's addresses is safe to use.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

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
    /// Those that another host has too.
    shared: BTreeSet<Ipv4Addr>,
    next_list: Time,
}

impl Sources {
    /// Takes the interface's addresses, in the host's order.
    pub fn set_own(&mut self, own: Vec<Ipv4Addr>) {
        if own != self.own {
            *self = Self { own, ..Self::default() };
        }
    }

    /// The source for frames, unless the host's choice will do. Teammates know the node by its `listed` address.
    pub fn chosen(&self, listed: Option<Ipv4Addr>) -> Option<Ipv4Addr> {
        let unshared = self.own.iter().copied().find(|address| !self.shared.contains(address));
        let listed = listed.filter(|address| self.own.len() > 1 && self.own.contains(address));
        listed.or(unshared.filter(|_| !self.shared.is_empty()))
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
        // The host hands back its own nodes' lists.
        if self.own.iter().all(|own| *own != source) {
            let listed = addresses.as_chunks::<4>().0.iter().copied().map(Ipv4Addr::from);
            let shared: Vec<_> = listed.filter(|address| self.own.contains(address)).collect();
            if *has_found == 0 && !shared.is_empty() {
                self.next_list = Time::ZERO;
            }
            self.shared.extend(shared);
        }
        true
    }
}
