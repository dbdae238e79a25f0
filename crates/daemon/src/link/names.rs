//! Looks a peer's host name up, for as long as the peer is silent.
//!
//! Invariants: the node never waits for a resolver, and a look-up that fails takes no address away.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use rille_types::{Time, is_one_host};

use super::socket::has_route;

/// The pause after a look-up doubles from the first of these to the second.
const PAUSES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];
/// How often a running look-up is asked for its answer.
const POLL_PERIOD: Duration = Duration::from_millis(50);

type Answer = io::Result<Vec<SocketAddr>>;

pub struct HostName {
    name: String,
    port: u16,
    /// It has a thread of its own, which nothing joins: a resolver can hang for longer than a node may take to stop.
    running: Option<Receiver<Answer>>,
    due: Time,
    pause: Duration,
    /// Why the last look-up has failed, unless the peer has been heard since.
    failure: Option<String>,
}

impl HostName {
    pub fn new(name: String, port: u16) -> Self {
        Self { name, port, running: None, due: Time::ZERO, pause: PAUSES[0], failure: None }
    }

    /// The addresses, if a look-up has just found some. Starts the next when that is due.
    pub fn poll(&mut self, now: Time, is_silent: bool) -> Option<Vec<SocketAddr>> {
        if now < self.due {
            return None;
        }
        let answer = match &self.running {
            Some(running) => running.try_recv().ok(),
            None if is_silent => self.start().err().map(Err),
            None => {
                (self.due, self.pause, self.failure) = (now + PAUSES[0], PAUSES[0], None);
                return None;
            }
        };
        self.due = now + if answer.is_some() { self.pause } else { POLL_PERIOD };
        let answer = answer?;
        (self.running, self.pause) = (None, PAUSES[1].min(self.pause * 2));
        self.failure = answer.as_ref().err().map(ToString::to_string);
        answer.ok()
    }

    fn start(&mut self) -> io::Result<()> {
        let (name, port, (sender, receiver)) = (self.name.clone(), self.port, mpsc::channel());
        std::thread::Builder::new()
            .name("resolver".into())
            .spawn(move || sender.send(resolve(&name, port)))?;
        self.running = Some(receiver);
        Ok(())
    }

    /// When to poll again.
    pub fn poll_at(&self) -> Time {
        self.due
    }

    pub fn problem(&self) -> Option<String> {
        let (name, failure) = (&self.name, self.failure.as_ref()?);
        Some(format!(
            "Cannot resolve the host name {name}: {failure}. The node keeps trying. If that host is up, check the name \
             and this host's resolver."
        ))
    }
}

/// Those of a name's addresses to which this host has a route. A socket that is tied to an interface needs none, so else all.
fn resolve(name: &str, port: u16) -> Answer {
    let found = (name, port).to_socket_addrs()?.filter(|address| is_one_host(address.ip().to_canonical()));
    let (routed, others): (Vec<_>, Vec<_>) = found.partition(|address| has_route(*address));
    let found = [routed, others].into_iter().find(|addresses| !addresses.is_empty());
    found.ok_or_else(|| io::Error::other("it does not stand for one host"))
}
