//! Where a unicast peer is: at its listed address, where a teammate hears it, or wherever its frames come from.
//!
//! Invariants:
//! - Only a fresh frame moves a peer. Any other frame may be a recording, so it earns its source a few copies, which is
//!   enough to start a session there, and takes nothing from the peer's known address.
//! - Frames keep to one path only while the peer is known to hear them. Otherwise each other path has its turn.
//! - They go back the way that the peer's came, from the address that those came to. So once one has found a path, both ends use it.

use std::net::SocketAddr;
use std::time::Duration;

use rille_core::Sender;
use rille_types::{Address, Host, Time};

use super::names::HostName;
use super::route::Path;

/// A peer that has been silent for this long is probably away, unless its link is idle, so each frame tries only one of its addresses.
const SILENCE: Duration = Duration::from_secs(10);
/// After this silence the interface on which it was last heard may have failed, which the host does not always know. Most of a
/// record's deadline is then left for the others.
const DOUBT: Duration = Duration::from_millis(100);
/// How long a host keeps the frames for an address that does not answer ARP or neighbour discovery.
const ARP_WAIT: Duration = Duration::from_secs(3);
/// A host forgets an address after about half a minute of silence. Until then no call waits, and one every half second finds a link that returns.
const CALLS_PER_SILENCE: u32 = 60;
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
    /// The same for the interface before, and when it moved.
    left: Option<(Path, Time)>,
    /// Whether it had only just moved then. It goes to and fro if the faster interface works only one way.
    wavers: bool,
    /// Whether it is heard, and says that it hears this node.
    pub is_linked: bool,
    /// Where its last frame without a session came from, and the copies that are left to send there.
    unproved: Option<(Path, u8)>,
    /// Counts its frames, since a peer without a link is tried at each of its addresses in turn.
    turn: usize,
    /// When its last frame left.
    sent_at: Option<Time>,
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
        let is_lost = !self.is_linked || self.proved.is_none_or(|(_, heard)| now - heard >= SILENCE);
        let Some(name) = &mut self.name else { return false };
        let problem = name.problem();
        if let Some(found) = name.poll(now, is_lost) {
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

    pub fn heard(&mut self, now: Time, sender: Sender, path: Path) {
        match sender {
            Sender::Fresh(_) => {
                if let Some((before, _)) = self.proved.filter(|(it, _)| it.interface != path.interface) {
                    self.wavers = self.left.is_some_and(|(_, moved)| now - moved < SILENCE);
                    self.left = Some((before, now));
                }
                (self.proved, self.unproved) = (Some((path, now)), None);
            }
            Sender::Unproved(_) => self.unproved = Some((path, UNPROVED_COPIES)),
        }
    }

    /// Where it was last heard and when, if it has a link.
    pub fn held_path(&self) -> Option<(Path, Time)> {
        self.proved.filter(|_| self.is_linked)
    }

    /// Whether a teammate that was heard on `path` at some time has taken that over from this peer. A frame does not name its
    /// recipient, so the teammate would count this peer's among its own.
    pub fn has_lost(&self, path: Path, taken_at: Time) -> bool {
        !self.is_linked
            && self.proved.is_none_or(|(own, heard)| !own.leads_like(path) || heard < taken_at)
            && !self.unproved.is_some_and(|(own, copies)| own.leads_like(path) && copies > 0)
    }

    /// Whether it is tried at `address` only because it was once heard there, by the last boot or by a teammate.
    pub fn is_only_sighted_at(&self, address: SocketAddr) -> bool {
        self.sighted == Some(address)
            && !self.listed.contains(&address)
            && self.proved.is_none_or(|(path, _)| path.address != address)
    }

    /// Whether the next frame may leave. Those for a peer that is away wait in the host, and take room in the socket. So while that
    /// `is_crowded`, they get rarer as the silence lasts, until one waits at a time. The rest of the room stays for the peers that are there.
    pub fn may_be_sent_to(&mut self, now: Time, is_crowded: impl FnOnce() -> bool) -> bool {
        let is_there = self.is_linked || self.unproved.is_some_and(|(_, copies)| copies > 0);
        let gap = self.proved.map_or(ARP_WAIT, |(_, heard)| ARP_WAIT.min((now - heard) / CALLS_PER_SILENCE));
        let may = is_there || self.sent_at.is_none_or(|sent| now - sent >= gap) || !is_crowded();
        if may {
            self.sent_at = Some(now);
        }
        may
    }

    /// Where the next frame goes. Its listed address may be behind any of the node's `interfaces`.
    pub fn paths(&mut self, now: Time, interfaces: usize) -> Vec<Path> {
        self.turn = self.turn.wrapping_add(1);
        let mut paths = match self.proved {
            Some((path, heard)) if self.is_linked && now - heard < SILENCE => vec![path],
            // An idle link counts as up through minutes of silence.
            Some((path, heard)) if self.is_linked || now - heard < SILENCE => {
                // A peer follows the copy that comes first. So without a link, the host's choice of a source has its chance.
                let others =
                    self.other_paths(path, self.turn, interfaces).into_iter().filter(|it| *it != path);
                let (before, after): (Vec<_>, _) =
                    others.partition(|other| !self.is_linked && other.leads_like(path));
                [before, vec![path], after].concat()
            }
            Some((path, _)) if self.turn.is_multiple_of(2) => vec![path],
            Some((path, _)) => self.other_paths(path, self.turn / 2, interfaces),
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

    /// What to try in this `turn` beside the `used` path: a listed address, or the same one from another source.
    fn other_paths(&self, used: Path, turn: usize, interfaces: usize) -> Vec<Path> {
        let listed = self.tried().count();
        let tries_source = listed == 0 || used.source.is_some() && self.tried().all(|it| it != used.address);
        match turn % (listed + usize::from(tries_source)) {
            place if place < listed => self.listed_paths(place, interfaces),
            _ => vec![Path { source: None, ..used }],
        }
    }

    /// The same, and a path on every interface that this leaves out, unless the one in use has just shown that it works. A
    /// frame that `has_bulk` may be one of more than another interface can carry.
    pub fn paths_with_spares(&mut self, now: Time, interfaces: usize, has_bulk: bool) -> Vec<Path> {
        let mut paths = self.paths(now, interfaces);
        let left = self.left.filter(|(_, moved)| now - *moved < SILENCE).map(|(path, _)| path);
        let is_in_doubt = |heard| now - heard >= DOUBT || left.is_some() && self.wavers && !has_bulk;
        if let Some((used, _)) = self.proved.filter(|(_, heard)| is_in_doubt(*heard)) {
            for spare in left.into_iter().chain(self.listed_paths(self.turn, interfaces)) {
                if spare.interface != used.interface && paths.iter().all(|it| !it.leads_like(spare)) {
                    paths.push(spare);
                }
            }
        }
        paths
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_pcg::Pcg64Mcg;
    use rille_types::NodeId;

    use super::*;

    fn path(host: u8) -> Path {
        Path { interface: 0, address: ([192, 0, 2, host], 1).into(), source: None }
    }

    /// The hosts that each of the next four frames goes to.
    fn next_four(peer: &mut Peer, now: Time) -> [Vec<Path>; 4] {
        [(); 4].map(|()| peer.paths(now, 1))
    }

    #[test]
    fn a_peer_that_moved_is_followed_and_when_silent_is_tried_at_both_addresses() {
        let mut peer = Peer::new(&path(2).address.into());
        peer.heard(Time::ZERO, Sender::Fresh(NodeId(1)), path(9));
        peer.is_linked = true;
        assert_eq!(next_four(&mut peer, Time::ZERO), [[path(9)]; 4]);
        peer.is_linked = false;
        assert_eq!(next_four(&mut peer, Time::ZERO), [[path(9), path(2)]; 4]);
        assert_eq!(next_four(&mut peer, Time::ZERO + SILENCE), [2, 9, 2, 9].map(|host| [path(host)]));
    }

    #[test]
    fn a_frame_that_may_be_a_recording_earns_a_few_copies_and_diverts_nothing() {
        let mut peer = Peer::new(&path(2).address.into());
        peer.heard(Time::ZERO, Sender::Unproved(NodeId(1)), path(9));
        let both = vec![path(2), path(9)];
        assert_eq!(next_four(&mut peer, Time::ZERO), [both.clone(), both.clone(), both, vec![path(2)]]);
    }

    #[test]
    fn a_crowded_socket_takes_one_call_at_a_time_for_an_absent_peer_and_more_for_one_that_was_heard_lately() {
        let mut peer = Peer::new(&path(2).address.into());
        let sent = |peer: &mut Peer, from: u32, is_crowded| {
            let times = (from..from + 60).map(|tenth| Time::ZERO + Duration::from_millis(100) * tenth);
            times.filter(|now| peer.may_be_sent_to(*now, || is_crowded)).count()
        };
        assert_eq!((sent(&mut peer, 0, true), sent(&mut peer, 60, false)), (2, 60));
        peer.heard(Time::ZERO + 4 * ARP_WAIT, Sender::Fresh(NodeId(1)), path(2));
        assert_eq!([120, 420, 3000].map(|from| sent(&mut peer, from, true)), [60, 10, 2]);
    }

    /// An open bug, which the known issues list.
    #[test]
    #[should_panic(expected = "calls in 6 s")]
    fn a_peer_that_was_cut_off_for_minutes_is_called_twice_a_second_on_a_crowded_socket() {
        let mut peer = Peer::new(&path(2).address.into());
        peer.heard(Time::ZERO, Sender::Fresh(NodeId(1)), path(2));
        let times = (3000..3060).map(|tenth| Time::ZERO + Duration::from_millis(100) * tenth);
        let calls = times.filter(|now| peer.may_be_sent_to(*now, || true)).count();
        assert!(calls >= 12, "{calls} calls in 6 s");
    }

    /// Two hosts with two addresses on each of two interfaces, whose paths come and go. Each lists the other's first address.
    #[test]
    fn two_nodes_meet_and_stay_linked_whenever_a_listed_address_works_both_ways() {
        const STEP: Duration = Duration::from_millis(50);
        let own = |node: usize, place: usize| path((10 * node + place) as u8).address;
        for seed in 0..300 {
            let mut random = Pcg64Mcg::seed_from_u64(seed);
            let mut peers = [1, 0].map(|other| Peer::new(&own(other, 0).into()));
            let (mut now, mut heard) = (Time::ZERO, [Time::ZERO; 2]);
            for phase in 0..5 {
                // By interface, sender, its address and the receiver's.
                let mut works: [[[[bool; 2]; 2]; 2]; 2] = random.random();
                let sound = random.random_range(0..2);
                (works[sound][0][0][0], works[sound][1][0][0]) = (true, true);
                for step in 0..400 {
                    now += STEP;
                    for (from, to) in [(0, 1), (1, 0)] {
                        let arrival =
                            peers[from].paths_with_spares(now, 2, false).into_iter().find_map(|path| {
                                let place = |node, ip| usize::from(own(node, 1).ip() == ip);
                                let source = path
                                    .source
                                    .map_or_else(|| random.random_range(0..2), |ip| place(from, ip));
                                let back = Path {
                                    address: own(from, source),
                                    source: Some(path.address.ip()),
                                    ..path
                                };
                                works[path.interface][from][source][place(to, path.address.ip())]
                                    .then_some(back)
                            });
                        if let Some(back) = arrival {
                            peers[to].heard(now, Sender::Fresh(NodeId(0)), back);
                            heard[to] = now;
                        }
                        let is_heard = |node: usize| now - heard[node] < 10 * STEP;
                        peers[to].is_linked = is_heard(to)
                            && (arrival.is_none() && peers[to].is_linked
                                || arrival.is_some() && is_heard(from));
                        assert!(step < 100 || peers[to].is_linked, "seed {seed}, phase {phase}, step {step}");
                    }
                }
            }
        }
    }
}
