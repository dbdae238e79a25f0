//! Frames in and out of one radio's UDP sockets, whatever the network does meanwhile.
//!
//! Nothing here fails the node. A missing interface or a refused datagram becomes a problem in status, and the
//! link mends itself when it can. To the node, all its interfaces are one channel on which not everybody hears everybody.

use std::io;
use std::task::{Context, Poll};
use std::time::Duration;

use rille_core::{Node, Sender, Transmit};
use rille_types::Time;
use rustix::io::Errno;

use super::Carrier;
use super::interface::Interface;
use super::names::HostName;
use super::rejections::Rejections;
use super::route::{Path, Route};
use super::send_errors::SendErrors;
use super::socket::Datagram;
use crate::clock::Clock;

/// How often a working interface is looked at.
const CALM_PERIOD: Duration = Duration::from_secs(1);
/// The same while something is wrong, so that a radio that returns is used at once.
const TROUBLED_PERIOD: Duration = Duration::from_millis(100);
/// Above the largest frame. A longer datagram is cut short, and then fails authentication.
const DATAGRAM_BYTES: usize = 2048;

pub struct RadioLink {
    clock: Clock,
    route: Route,
    interfaces: Vec<Interface>,
    next_look: Time,
    /// When the peers' host names are next followed.
    names_at: Time,
    send_errors: SendErrors,
    rejections: Rejections,
    problems_changed: bool,
    /// Until it has asked the node where the last boot heard the peers.
    is_new: bool,
    buffer: Box<[u8; DATAGRAM_BYTES]>,
}

impl RadioLink {
    /// The sockets are opened by the first [`look_after`](Self::look_after).
    pub fn new(route: Route, clock: Clock) -> Self {
        Self {
            clock,
            interfaces: route.interfaces().into_iter().map(Interface::new).collect(),
            route,
            next_look: Time::ZERO,
            names_at: Time::ZERO,
            send_errors: SendErrors::default(),
            rejections: Rejections::default(),
            problems_changed: true,
            is_new: true,
            buffer: Box::new([0; DATAGRAM_BYTES]),
        }
    }
}

impl Carrier for RadioLink {
    fn next_look(&self) -> Time {
        self.next_look.min(self.names_at)
    }

    fn look_after(&mut self, now: Time) {
        self.problems_changed |= self.rejections.expire(now);
        if self.names_at <= now {
            self.problems_changed |= self.route.follow_names(now);
            self.names_at = self.route.names().map(HostName::poll_at).fold(Time::NEVER, Time::min);
        }
        if now < self.next_look {
            return;
        }
        self.next_look = Time::NEVER;
        let route = &self.route;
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

    fn poll_readable(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut polls = self.interfaces.iter().map(|interface| interface.poll_readable(cx));
        polls.find(Poll::is_ready).unwrap_or(Poll::Pending)
    }

    fn receive(&mut self, node: &mut Node) -> bool {
        let route = &mut self.route;
        self.problems_changed |= route.forget_names(node.retired());
        if route.is_unicast() && std::mem::take(&mut self.is_new) {
            node.saved_sources(route.radio).for_each(|(teammate, address)| route.remember(teammate, address));
        }
        let mut received = false;
        for (index, interface) in self.interfaces.iter_mut().enumerate() {
            let Some((frame, datagram)) = interface.receive(&mut self.buffer[..]) else { continue };
            let Datagram { source, destination, arrived, read: now, .. } = datagram;
            received = true;
            if !route.accepts(source) {
                continue;
            }
            let rejected_before = node.counters().frames_rejected;
            if let Some(sender) = node.handle_queued_frame(now, arrived, route.radio, frame) {
                route.heard(now, sender, Path { interface: index, address: source, source: destination });
                if let (Sender::Fresh(from), true) = (sender, route.is_unicast()) {
                    node.note_source(now, route.radio, from, source);
                    for (teammate, address) in node.take_sightings(route.radio) {
                        route.sighted(teammate, address, source);
                    }
                }
            } else if node.counters().frames_rejected > rejected_before {
                self.problems_changed |= self.rejections.note(now, source.ip());
            }
        }
        route.set_linked(node.neighbours_on(route.radio));
        received
    }

    fn send(&mut self, now: Time, transmit: &Transmit) {
        let route = &mut self.route;
        let datagram = route.datagram(transmit);
        let mut used = Vec::<Path>::new();
        let is_crowded = || self.interfaces.iter().any(Interface::is_crowded);
        let mut paths = route.paths(now, transmit.to, transmit.bytes.bulk > 0, is_crowded);
        if route.is_unanswered(now, transmit.to) {
            let other = |path: &Path| self.interfaces[path.interface].other_source(route, *path);
            paths.extend(Vec::from_iter(paths.iter().filter_map(other)));
        }
        for mut path in paths {
            let interface = &mut self.interfaces[path.interface];
            path.source = interface.source_for(now, route, path);
            // Most hosts have only one source for an address, so trying any is nothing new.
            let source = |path: Path| path.source.or_else(|| interface.host_source(route, path.address));
            if used.iter().any(|earlier| earlier.leads_like(path) && source(*earlier) == source(path)) {
                continue;
            }
            used.push(path);
            let Some(outcome) = interface.send(now, route, &datagram, path) else { continue };
            let code = outcome.as_ref().err().and_then(Errno::from_io_error);
            if matches!(code, Some(Errno::NETUNREACH | Errno::HOSTUNREACH))
                && route.is_only_sighted(path.address)
            {
                continue;
            }
            let path_mtu = || interface.path_mtu(route, path.address);
            if self.send_errors.note(now, Path { source: None, ..path }, datagram.len(), outcome, path_mtu) {
                self.problems_changed = true;
                // The interface may explain it.
                self.next_look = now;
            }
        }
    }

    fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.problems_changed)
    }

    fn problems(&self) -> Vec<String> {
        let outages = self.interfaces.iter().filter_map(|interface| interface.outage.clone());
        let names = self.route.names().filter_map(HostName::problem);
        outages
            .chain(names)
            .chain(self.send_errors.problems().cloned())
            .chain(self.rejections.problem())
            .collect()
    }
}
