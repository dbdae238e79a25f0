//! Frames in and out of the node's radios. Whatever happens to one of them costs no other.

mod addresses;
mod arrival;
mod interface;
mod names;
mod peers;
mod radio;
mod rejections;
mod route;
mod send_errors;
mod serial;
mod socket;
mod source;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::task::{Context, Poll};

use rille_core::{Node, Transmit};
use rille_types::{Time, Transport};

use self::addresses::AddressChanges;
use self::radio::RadioLink;
use self::route::Route;
use self::serial::SerialLink;
use crate::clock::Clock;
use crate::directory::Identity;

const NO_TRANSPORT: &str = "The team file has no [transport] table, so this node sends and hears nothing. \
                            Add one that names the radio's interface or the peers' addresses.";

/// What carries one radio's frames.
trait Carrier: Send {
    fn next_look(&self) -> Time;
    /// When it is time, mends what it can, and forgets old problems.
    fn look_after(&mut self, now: Time);
    /// Ready when a frame may be waiting.
    fn poll_readable(&mut self, cx: &mut Context) -> Poll<io::Result<()>>;
    /// Gives `node` one waiting frame of each interface. False if none waits.
    fn receive(&mut self, node: &mut Node) -> bool;
    /// Sends without waiting. A frame that the host will not take is lost, like one that the air loses.
    fn send(&mut self, now: Time, transmit: &Transmit);
    /// Whether the problems have changed since the last call.
    fn take_change(&mut self) -> bool;
    fn problems(&self) -> Vec<String>;
}

pub struct Link {
    /// By their places among the team's.
    radios: BTreeMap<usize, Box<dyn Carrier>>,
    /// While each interface of the first radio has a carrier of its own: the one that would serve them all, and the place of the second.
    joint: Option<(RadioLink, usize)>,
    /// The radios whose peers send to this host's address, if there are any, and the news that it has changed.
    addressed: Option<(Vec<usize>, AddressChanges)>,
    has_told_problems: bool,
}

impl Link {
    /// The sockets are opened by the first [`look_after`](Self::look_after).
    pub fn new(identity: &Identity, clock: Clock) -> io::Result<Self> {
        let mut radios = BTreeMap::new();
        for (listed, transport) in identity.team.radios().zip(identity.transports.iter().cloned()) {
            let (radio, has_direct) = (listed.index, listed.figures.broadcast && !listed.is_dedicated);
            let carrier: Box<dyn Carrier> = match transport {
                Some(Transport::Serial { device, baud }) => {
                    Box::new(SerialLink::new(radio, device, baud, clock)?)
                }
                Some(udp) => Box::new(RadioLink::new(Route::new(udp, identity.me, radio, has_direct), clock)),
                None => continue,
            };
            radios.insert(radio, carrier);
        }
        let (team, mut joint) = (&identity.team, None);
        if let Some(all @ Transport::Shared { interfaces, destination }) = &identity.transports[0] {
            for listed in team.radios().filter(|radio| radio.interface.count > 1) {
                let has_direct = listed.figures.broadcast && !listed.is_dedicated;
                let link = |transport, radio| {
                    RadioLink::new(Route::new(transport, identity.me, radio, has_direct), clock)
                };
                let interfaces = vec![interfaces[listed.interface.place].clone()];
                let one = Transport::Shared { interfaces, destination: *destination };
                radios.insert(listed.index, Box::new(link(one, listed.index)));
                joint.get_or_insert_with(|| (link(all.clone(), 0), identity.transports.len()));
            }
        }
        let is_unicast =
            |radio: &usize| matches!(identity.transports[*radio], Some(Transport::Unicast { .. }));
        let unicast: Vec<_> = (0..identity.transports.len()).filter(is_unicast).collect();
        let has_ipv6 = identity.transports.iter().flatten().any(Transport::may_use_ipv6);
        let addressed =
            if unicast.is_empty() { None } else { Some((unicast, AddressChanges::watch(has_ipv6)?)) };
        Ok(Self { radios, joint, addressed, has_told_problems: false })
    }

    pub fn next_look(&self) -> Time {
        self.radios.values().map(|radio| radio.next_look()).fold(Time::NEVER, Time::min)
    }

    /// When it is time, looks at the interfaces, and opens the sockets that are missing or out of date.
    pub fn look_after(&mut self, now: Time) {
        self.radios.values_mut().for_each(|radio| radio.look_after(now));
    }

    /// Returns when a datagram may be waiting. It may be cancelled.
    pub async fn readable(&mut self) -> io::Result<()> {
        poll_fn(|cx| {
            let moved = self.addressed.as_ref().map_or(Poll::Pending, |(_, changes)| changes.poll(cx));
            self.radios
                .values_mut()
                .map(|radio| radio.poll_readable(cx))
                .find(Poll::is_ready)
                .unwrap_or(moved)
        })
        .await
    }

    /// Gives `node` one waiting frame of each interface. False if none waits.
    pub fn receive(&mut self, now: Time, node: &mut Node) -> bool {
        if let Some((radios, _)) = self.addressed.as_ref().filter(|(_, changes)| changes.take()) {
            radios.iter().for_each(|radio| node.handle_new_address(now, *radio));
        }
        let any = self.radios.values_mut().fold(false, |any, radio| radio.receive(node) | any);
        if let Some((joint, second)) = self.joint.take_if(|_| node.interfaces_overlap()) {
            tracing::info!("two interfaces are on one network, so all of them now get the same frames");
            self.radios.retain(|radio, _| *radio < second);
            self.radios.insert(0, Box::new(joint));
        }
        any
    }

    /// Sends without waiting.
    pub fn send(&mut self, now: Time, transmit: &Transmit) {
        self.radios.get_mut(&transmit.radio).into_iter().for_each(|radio| radio.send(now, transmit));
    }

    /// What is wrong, if that has changed since the last call.
    pub fn changed_problems(&mut self) -> Option<Vec<String>> {
        let is_first = !std::mem::replace(&mut self.has_told_problems, true);
        self.radios.values_mut().fold(is_first, |any, radio| radio.take_change() | any).then(|| {
            let unset = self.radios.is_empty().then(|| NO_TRANSPORT.to_owned());
            unset.into_iter().chain(self.radios.values().flat_map(|radio| radio.problems())).collect()
        })
    }
}
