//! Frames in and out of the transport's UDP sockets, whatever the network does meanwhile.
//!
//! Nothing here fails the node. A missing interface or a refused datagram becomes a problem in status, and the
//! link mends itself when it can. To the node, several interfaces are one channel on which not everybody hears everybody.

mod arrival;
mod interface;
mod peers;
mod rejections;
mod route;
mod send_errors;
mod socket;

use std::future::poll_fn;
use std::io;
use std::task::Poll;
use std::time::Duration;

use rille_core::{Node, Transmit};
use rille_types::Time;

use self::interface::Interface;
use self::rejections::Rejections;
use self::route::{Path, Route};
use self::send_errors::SendErrors;
use self::socket::Datagram;
use crate::clock::Clock;
use crate::directory::Identity;

/// How often a working interface is looked at.
const CALM_PERIOD: Duration = Duration::from_secs(1);
/// The same while something is wrong, so that a radio that returns is used at once.
const TROUBLED_PERIOD: Duration = Duration::from_millis(100);
/// Above the largest frame. A longer datagram is cut short, and then fails authentication.
const DATAGRAM_BYTES: usize = 2048;

const NO_TRANSPORT: &str = "The team file has no [transport] table, so this node sends and hears nothing. \
                            Add one that names the radio's interface or the peers' addresses.";

pub struct Link {
    clock: Clock,
    route: Option<Route>,
    interfaces: Vec<Interface>,
    next_look: Time,
    send_errors: SendErrors,
    rejections: Rejections,
    problems_changed: bool,
    buffer: Box<[u8; DATAGRAM_BYTES]>,
}

impl Link {
    /// The sockets are opened by the first [`look_after`](Self::look_after).
    pub fn new(identity: &Identity, clock: Clock) -> Self {
        let route = identity.transport.clone().map(|transport| Route::new(transport, identity.me));
        Self {
            clock,
            interfaces: route.iter().flat_map(Route::interfaces).map(Interface::new).collect(),
            route,
            next_look: Time::ZERO,
            send_errors: SendErrors::default(),
            rejections: Rejections::default(),
            problems_changed: true,
            buffer: Box::new([0; DATAGRAM_BYTES]),
        }
    }

    pub fn next_look(&self) -> Time {
        self.next_look
    }

    /// When it is time, looks at the interfaces, and opens the sockets that are missing or out of date.
    pub fn look_after(&mut self, now: Time) {
        self.problems_changed |= self.rejections.expire(now);
        if now < self.next_look {
            return;
        }
        self.next_look = Time::NEVER;
        let Some(route) = &self.route else { return };
        for interface in &mut self.interfaces {
            if interface.mend(route, self.clock) {
                self.send_errors = SendErrors::default();
                self.problems_changed = true;
            }
        }
        if self.interfaces.iter().any(|interface| interface.outage.is_some()) {
            self.next_look = now + TROUBLED_PERIOD;
        } else if !route.named_interfaces().is_empty() {
            self.next_look = now + CALM_PERIOD;
        }
    }

    /// Returns when a datagram may be waiting. It may be cancelled.
    pub async fn readable(&self) -> io::Result<()> {
        poll_fn(|cx| {
            let mut polls = self.interfaces.iter().map(|interface| interface.poll_readable(cx));
            polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
        })
        .await
    }

    /// Gives `node` one waiting frame of each interface. False if none waits.
    pub fn receive(&mut self, node: &mut Node) -> bool {
        let Some(route) = &mut self.route else { return false };
        let mut received = false;
        for (index, interface) in self.interfaces.iter_mut().enumerate() {
            let Some((frame, datagram)) = interface.receive(&mut self.buffer[..]) else { continue };
            let Datagram { source, arrived, read: now, .. } = datagram;
            received = true;
            if !route.accepts(source) {
                continue;
            }
            let rejected_before = node.counters().frames_rejected;
            if let Some(sender) = node.handle_queued_frame(now, arrived, frame) {
                route.heard(now, sender, Path { interface: index, address: source });
            } else if node.counters().frames_rejected > rejected_before {
                self.problems_changed |= self.rejections.note(now, source.ip());
            }
        }
        received
    }

    /// Sends without waiting. A frame that the host will not take is lost, like one that the air loses.
    pub fn send(&mut self, now: Time, transmit: &Transmit) {
        let Some(route) = &mut self.route else { return };
        let datagram = route.datagram(transmit);
        for path in route.paths(now, transmit.to) {
            let interface = &mut self.interfaces[path.interface];
            let Some(outcome) = interface.send(route, &datagram, path.address) else { continue };
            let path_mtu = || interface.path_mtu(route, path.address);
            if self.send_errors.note(now, path, datagram.len(), outcome, path_mtu) {
                self.problems_changed = true;
                // The interface may explain it.
                self.next_look = now;
            }
        }
    }

    /// What is wrong, if that has changed since the last call.
    pub fn changed_problems(&mut self) -> Option<Vec<String>> {
        std::mem::take(&mut self.problems_changed).then(|| {
            let outages = self.interfaces.iter().filter_map(|interface| interface.outage.clone());
            let sending = outages.chain(self.send_errors.problems().cloned());
            let unset = self.route.is_none().then(|| NO_TRANSPORT.to_owned());
            unset.into_iter().chain(sending).chain(self.rejections.problem()).collect()
        })
    }
}
