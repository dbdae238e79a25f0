//! Where a unicast peer is: at its listed address, where a teammate hears it, or wherever its frames come from.
//!
//! Invariants: only a fresh frame moves a peer. Any other frame may be a recording, so it earns its source a few
//! copies, which is enough to start a session there, and takes nothing from the peer's known address.

use std::net::SocketAddr;
use std::time::Duration;

use rille_core::Sender;
use rille_types::{Address, Host, Time};

use super::names::HostName;
use super::route::Path;

/// A peer that has been silent for this long may have gone back to its listed address. A node that runs is heard
/// far more often.
const SILENCE: Duration = Duration::from_secs(10);
/// After this silence the interface on which it was last heard may have failed, which the host does not always know. Most of a
/// record's deadline is then left for the others.
const DOUBT: Duration = Duration::from_millis(100);
/// Datagrams for each frame from an address that has proved nothing. QUIC allows the same factor (RFC 9000, section 8).
const UNPROVED_COPIES: u8 = 3;

#[derive(Default)]
pub struct Peer {
    /// Its listed address, or those that its `name` last stood for.
    listed: Vec<SocketAddr>,
    pub name: Option<HostName>,
    /// Where a teammate last said that it hears it. That is tried like a listed address.
    pub sighted: Option<SocketAddr>,
    /// Where its last fresh frame came from, and when.
    proved: Option<(Path, Time)>,
    /// Where its last frame without a session came from, and the copies that are left to send there.
    unproved: Option<(Path, u8)>,
    /// Counts its frames, since a silent peer is tried at each of its addresses in turn.
    turn: usize,
}

impl Peer {
    pub fn new(listed: &Address) -> Self {
        let name = match &listed.host {
            Host::Name(name) => Some(HostName::new(name.clone(), listed.port)),
            Host::Ip(_) => None,
        };
        Self { listed: listed.literal().into_iter().collect(), name, ..Self::default() }
    }

    /// Keeps up with what its name stands for. Returns whether the name's problem has changed.
    pub fn follow_name(&mut self, now: Time) -> bool {
        let is_silent = self.proved.is_none_or(|(_, heard)| now - heard >= SILENCE);
        let Some(name) = &mut self.name else { return false };
        let problem = name.problem();
        if let Some(found) = name.poll(now, is_silent) {
            self.listed = found;
        }
        name.problem() != problem
    }

    /// The listed address of this `turn`, on every interface.
    fn listed_paths(&self, turn: usize, interfaces: usize) -> Vec<Path> {
        let place = turn.checked_rem(self.tried().count());
        let address = place.and_then(|place| self.tried().nth(place));
        address.map_or(Vec::new(), |address| Path::on_each(interfaces, address))
    }

    fn tried(&self) -> impl Iterator<Item = SocketAddr> {
        self.listed.iter().copied().chain(self.sighted.filter(|sighted| !self.listed.contains(sighted)))
    }

    pub fn heard(&mut self, now: Time, sender: Sender, source: Path) {
        match sender {
            Sender::Fresh(_) => (self.proved, self.unproved) = (Some((source, now)), None),
            Sender::Unproved(_) => self.unproved = Some((source, UNPROVED_COPIES)),
        }
    }

    /// Where the next frame goes. Its listed address may be behind any of the node's `interfaces`.
    pub fn paths(&mut self, now: Time, interfaces: usize) -> Vec<Path> {
        self.turn = self.turn.wrapping_add(1);
        let tries_listed = self.turn % 2 == 1 && self.tried().next().is_some();
        let mut paths = match self.proved {
            Some((path, heard)) if now - heard < SILENCE || !tries_listed => vec![path],
            Some(_) => self.listed_paths(self.turn / 2, interfaces),
            None => self.listed_paths(self.turn, interfaces),
        };
        if let Some((path, copies @ 1..)) = &mut self.unproved {
            *copies -= 1;
            if !paths.contains(path) {
                paths.push(*path);
            }
        }
        paths
    }

    /// The same, and unless it has just been heard, its listed address on every interface that this leaves out.
    pub fn paths_with_spares(&mut self, now: Time, interfaces: usize) -> Vec<Path> {
        let mut paths = self.paths(now, interfaces);
        if let Some((used, _)) = self.proved.filter(|(_, heard)| now - *heard >= DOUBT) {
            let mut spares = self.listed_paths(self.turn, interfaces);
            spares.retain(|spare| spare.interface != used.interface && !paths.contains(spare));
            paths.extend(spares);
        }
        paths
    }
}

#[cfg(test)]
mod tests {
    use rille_types::NodeId;

    use super::*;

    fn path(host: u8) -> Path {
        Path { interface: 0, address: ([192, 0, 2, host], 1).into() }
    }

    /// The hosts that each of the next four frames goes to.
    fn next_four(peer: &mut Peer, now: Time) -> [Vec<Path>; 4] {
        [(); 4].map(|()| peer.paths(now, 1))
    }

    #[test]
    fn a_peer_that_moved_is_followed_and_when_silent_is_tried_at_both_addresses() {
        let mut peer = Peer::new(&path(2).address.into());
        peer.heard(Time::ZERO, Sender::Fresh(NodeId(1)), path(9));
        assert_eq!(next_four(&mut peer, Time::ZERO), [[path(9)]; 4]);
        assert_eq!(next_four(&mut peer, Time::ZERO + SILENCE), [2, 9, 2, 9].map(|host| [path(host)]));
    }

    #[test]
    fn a_frame_that_may_be_a_recording_earns_a_few_copies_and_diverts_nothing() {
        let mut peer = Peer::new(&path(2).address.into());
        peer.heard(Time::ZERO, Sender::Unproved(NodeId(1)), path(9));
        let both = vec![path(2), path(9)];
        assert_eq!(next_four(&mut peer, Time::ZERO), [both.clone(), both.clone(), both, vec![path(2)]]);
    }
}
