//! Frames in and out of the node's radios. Whatever happens to one of them costs no other.

mod arrival;
mod interface;
mod peers;
mod radio;
mod rejections;
mod route;
mod send_errors;
mod socket;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::task::Poll;

use rille_core::{Node, Transmit};
use rille_types::Time;

use self::radio::RadioLink;
use self::route::Route;
use crate::clock::Clock;
use crate::directory::Identity;

const NO_TRANSPORT: &str = "The team file has no [transport] table, so this node sends and hears nothing. \
                            Add one that names the radio's interface or the peers' addresses.";

pub struct Link {
    /// By their places among the team's.
    radios: BTreeMap<usize, RadioLink>,
    has_told_problems: bool,
}

impl Link {
    /// The sockets are opened by the first [`look_after`](Self::look_after).
    pub fn new(identity: &Identity, clock: Clock) -> Self {
        let transports = identity.transports.iter().cloned().enumerate();
        let radios = transports.filter_map(|(radio, transport)| {
            let mut route = Route::new(transport?, identity.me, radio);
            route.is_dedicated = identity.team.radios().nth(radio)?.is_dedicated;
            Some((radio, RadioLink::new(route, clock)))
        });
        Self { radios: radios.collect(), has_told_problems: false }
    }

    pub fn next_look(&self) -> Time {
        self.radios.values().map(RadioLink::next_look).fold(Time::NEVER, Time::min)
    }

    /// When it is time, looks at the interfaces, and opens the sockets that are missing or out of date.
    pub fn look_after(&mut self, now: Time) {
        self.radios.values_mut().for_each(|radio| radio.look_after(now));
    }

    /// Returns when a datagram may be waiting. It may be cancelled.
    pub async fn readable(&self) -> io::Result<()> {
        poll_fn(|cx| {
            self.radios
                .values()
                .map(|radio| radio.poll_readable(cx))
                .find(Poll::is_ready)
                .unwrap_or(Poll::Pending)
        })
        .await
    }

    /// Gives `node` one waiting frame of each interface. False if none waits.
    pub fn receive(&mut self, node: &mut Node) -> bool {
        self.radios.values_mut().fold(false, |any, radio| radio.receive(node) | any)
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
            unset.into_iter().chain(self.radios.values().flat_map(RadioLink::problems)).collect()
        })
    }
}
