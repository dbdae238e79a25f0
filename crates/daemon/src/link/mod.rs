//! Frames in and out of one UDP socket, whatever the network does meanwhile.
//!
//! Nothing here fails the node. A missing interface or a refused datagram becomes a problem in status, and the
//! link mends itself when it can.

mod interface;
mod rejections;
mod route;
mod send_errors;
mod socket;

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use rille_core::{Node, Transmit};
use rille_types::Time;

use self::rejections::Rejections;
use self::route::Route;
use self::send_errors::SendErrors;
use self::socket::RadioSocket;
use crate::clock::Clock;
use crate::directory::Identity;

/// How often a working interface is looked at.
const CALM_PERIOD: Duration = Duration::from_secs(1);
/// The same while something is wrong, so that a radio that returns is used at once.
const TROUBLED_PERIOD: Duration = Duration::from_millis(100);
/// Above the largest frame. A longer datagram is cut short, and then fails authentication.
const DATAGRAM_BYTES: usize = 2048;
/// More than are sent between two reads of the socket.
const ECHOES_KEPT: usize = 256;

const NO_TRANSPORT: &str = "The team file has no [transport] table, so this node sends and hears nothing. \
                            Add one that names the radio's interface or the peers' addresses.";

pub struct Link {
    route: Option<Route>,
    socket: Option<RadioSocket>,
    /// The interface that the socket is tied to. One that is made anew has another index.
    interface_index: Option<u32>,
    next_look: Time,
    /// Why the link cannot work at all.
    outage: Option<String>,
    send_errors: SendErrors,
    rejections: Rejections,
    problems_changed: bool,
    /// The ends of frames that the host will loop back to us.
    echoes: VecDeque<[u8; 16]>,
    buffer: Box<[u8; DATAGRAM_BYTES]>,
}

impl Link {
    /// The socket is opened by the first [`look_after`](Self::look_after).
    pub fn new(identity: &Identity) -> Self {
        let route = identity.transport.clone().map(|transport| Route::new(transport, identity.me));
        Self {
            outage: route.is_none().then(|| NO_TRANSPORT.to_owned()),
            route,
            socket: None,
            interface_index: None,
            next_look: Time::ZERO,
            send_errors: SendErrors::default(),
            rejections: Rejections::default(),
            problems_changed: true,
            echoes: VecDeque::new(),
            buffer: Box::new([0; DATAGRAM_BYTES]),
        }
    }

    pub fn next_look(&self) -> Time {
        self.next_look
    }

    /// When it is time, looks at the interface, and opens the socket if it is missing or out of date.
    pub fn look_after(&mut self, now: Time) {
        self.problems_changed |= self.rejections.expire(now);
        if now < self.next_look {
            return;
        }
        self.next_look = Time::NEVER;
        let Some(route) = self.route.take() else { return };
        let outage = self.mend(&route).err();
        if outage.is_some() {
            self.next_look = now + TROUBLED_PERIOD;
        } else if route.interface().is_some() {
            self.next_look = now + CALM_PERIOD;
        }
        if outage != self.outage {
            self.outage = outage;
            self.send_errors = SendErrors::default();
            self.problems_changed = true;
        }
        self.route = Some(route);
    }

    fn mend(&mut self, route: &Route) -> Result<(), String> {
        let index = route.interface().map(interface::index_if_usable).transpose()?;
        if self.socket.is_none() || index != self.interface_index {
            // The old socket may hold the port.
            self.socket = None;
            let socket = socket::open(route, index)
                .and_then(RadioSocket::new)
                .map_err(|error| format!("Cannot listen at {}: {error}.", route.local_address()))?;
            (self.socket, self.interface_index) = (Some(socket), index);
        }
        Ok(())
    }

    /// Returns when a datagram may be waiting. It may be cancelled.
    pub async fn readable(&self) -> io::Result<()> {
        let Some(socket) = &self.socket else { return std::future::pending().await };
        socket.readable().await
    }

    /// Gives one waiting frame to `node`. False if none waits.
    pub fn receive(&mut self, clock: Clock, node: &mut Node) -> bool {
        let (Some(socket), Some(route)) = (&self.socket, &mut self.route) else { return false };
        let Ok((length, source)) = socket.receive(&mut self.buffer[..]) else { return false };
        let frame = &self.buffer[..length];
        if let Some(place) = self.echoes.iter().position(|end| frame.ends_with(end)) {
            self.echoes.drain(..=place);
        } else if route.accepts(source) {
            let (now, rejected_before) = (clock.now(), node.counters().frames_rejected);
            if let Some(sender) = node.handle_frame(now, frame) {
                route.heard(now, sender, source);
            } else if node.counters().frames_rejected > rejected_before {
                self.problems_changed |= self.rejections.note(now, source.ip());
            }
        }
        true
    }

    /// Sends without waiting. A frame that the host will not take is lost, like one that the air loses.
    pub fn send(&mut self, now: Time, transmit: &Transmit) {
        let (Some(socket), Some(route), None) = (&self.socket, &self.route, &self.outage) else { return };
        if route.echoes() {
            if self.echoes.len() == ECHOES_KEPT {
                self.echoes.pop_front();
            }
            self.echoes.extend(transmit.frame.last_chunk());
        }
        let datagram = route.datagram(transmit);
        route.for_each_destination(now, transmit.to, |destination| {
            let outcome = socket.send(&datagram, destination);
            let changed = self.send_errors.note(now, route, destination, datagram.len(), outcome);
            if changed {
                self.problems_changed = true;
                // The interface may explain it.
                self.next_look = now;
            }
        });
    }

    /// What is wrong, if that has changed since the last call.
    pub fn changed_problems(&mut self) -> Option<Vec<String>> {
        std::mem::take(&mut self.problems_changed).then(|| {
            let sending = self.outage.iter().chain(self.send_errors.problems()).cloned();
            sending.chain(self.rejections.problem()).collect()
        })
    }
}
