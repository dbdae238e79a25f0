//! The radio's thread. It waits with `ppoll`, as a small frame is over within Tokio's 1 ms tick.

use std::io::IoSlice;
use std::iter::Peekable;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::Sender;
use std::time::{Duration, Instant};

use rille_check::{FrameBytes, Observation};
use rille_radio::datagram::{self, Usage};
use rille_radio::{Event, Frame, Transmission};
use rille_scenario::{Change, Radios, Scenario, Timeline};
use rille_types::{MAX_RADIOS, NodeSet, Time};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::addr::SocketAddrArg;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, sendmmsg};
use tokio::sync::broadcast;

use super::Shared;
use crate::clock::Clock;

/// How soon an idle radio notices that time 0 has been fixed, or that it is to stop.
const IDLE_CHECK: Duration = Duration::from_millis(100);

pub(super) struct Air {
    socket: UdpSocket,
    clock: Clock,
    model: Radios<Usage>,
    timeline: Peekable<Timeline>,
    by_hand: broadcast::Receiver<Change>,
    /// Their radios still hear, and frames wait in their sockets.
    paused: NodeSet,
    /// For each node and radio.
    addresses: Vec<[Option<SocketAddr>; MAX_RADIOS]>,
    complained: bool,
    observer: Sender<(Time, Observation)>,
    shared: Arc<Shared>,
}

impl Air {
    pub fn new(
        socket: UdpSocket,
        scenario: &Scenario,
        clock: Clock,
        by_hand: broadcast::Receiver<Change>,
        observer: Sender<(Time, Observation)>,
        shared: Arc<Shared>,
    ) -> Self {
        let size = scenario.nodes.len();
        Self {
            socket,
            clock,
            model: Radios::new(scenario, scenario.seed),
            timeline: scenario.timeline().peekable(),
            by_hand,
            paused: NodeSet::EMPTY,
            addresses: vec![[None; MAX_RADIOS]; size],
            complained: false,
            observer,
            shared,
        }
    }

    pub fn run(mut self) {
        // Longer than any frame, so that an oversized one is seen to be.
        let mut buffer = [0; 2048];
        while !self.shared.stop.load(Ordering::Relaxed) {
            let received = self.wait().then(|| self.socket.recv_from(&mut buffer).ok()).flatten();
            let now = self.clock.running_for();
            if let Some(now) = now {
                self.catch_up(now);
            }
            if let Some((length, source)) = received {
                self.take(now, &buffer[..length], source);
            }
        }
    }

    /// Sleeps until something is due. Returns whether a datagram has come.
    fn wait(&mut self) -> bool {
        // A frame that nobody can hear is played at the next wake-up.
        let frame_due = self.model.poll_at().max(self.model.unheard_until(self.clock.now()));
        let due = frame_due.min(self.timeline.peek().map_or(Time::NEVER, |&(at, _)| at));
        let left = self.clock.instant(due).map(|due| due.saturating_duration_since(Instant::now()));
        let timeout = Timespec::try_from(left.unwrap_or(IDLE_CHECK).min(IDLE_CHECK)).ok();
        poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], timeout.as_ref()).is_ok_and(|ready| ready > 0)
    }

    /// Plays all that is due by `now`, each thing at its planned time.
    fn catch_up(&mut self, now: Time) {
        while let Some((at, change)) = self.timeline.next_if(|&(at, _)| at <= now) {
            self.apply(at, change);
        }
        while let Ok(change) = self.by_hand.try_recv() {
            self.apply(now, change);
        }
        while let Some((radio, event)) = self.model.poll(now) {
            match event {
                Event::Sent(sent) => {
                    self.deliver(radio, sent.delivered, &sent.frame);
                    if !sent.delivered.is_empty() {
                        self.shared.max_lag_us.fetch_max(now.0 - sent.end.0, Ordering::Relaxed);
                    }
                    self.observe(sent.end - sent.airtime, self.account(radio, &sent));
                    (0..sent.forwarders_drops)
                        .for_each(|_| self.observe(sent.end, Observation::QueueDrop(radio)));
                }
                Event::Straggler { to, frame } => self.deliver(radio, NodeSet::of(to), &frame),
            }
        }
    }

    fn apply(&mut self, at: Time, change: Change) {
        self.model.apply(at, change);
        match change {
            Change::PowerOff(node) => self.model.set_power(at, node, false),
            Change::PowerOn(node) => {
                self.model.set_power(at, node, true);
                self.paused.remove(node);
                // The old process's port may by now be another program's.
                self.addresses[node.index()].fill(None);
            }
            Change::Pause(node) => self.paused.insert(node),
            Change::Resume(node) => self.paused.remove(node),
            _ => {}
        }
    }

    fn take(&mut self, now: Option<Time>, bytes: &[u8], source: SocketAddr) {
        let (radio, frame) = match datagram::decode(bytes, self.addresses.len()) {
            Ok(frame) => frame,
            Err(cause) => {
                if !std::mem::replace(&mut self.complained, true) {
                    tracing::warn!("the radio ignores what came from {source}: {cause}");
                }
                return;
            }
        };
        let Some(address) = self.addresses[frame.from.index()].get_mut(radio) else { return };
        *address = Some(source);
        if let Some(now) = now
            && !frame.payload.is_empty()
            && !self.model.send(now, radio, frame)
        {
            self.observe(now, Observation::QueueDrop(radio));
        }
    }

    fn deliver(&self, radio: usize, listeners: NodeSet, frame: &Frame<Usage>) {
        let addresses = listeners.iter().filter_map(|to| self.addresses[to.index()][radio]);
        let mut targets: Vec<_> = addresses.map(|to| (to.as_any(), SendAncillaryBuffer::default())).collect();
        let parts = [IoSlice::new(&frame.payload)];
        let mut messages: Vec<_> =
            targets.iter_mut().map(|(to, control)| MMsgHdr::new_with_addr(to, &parts, control)).collect();
        let mut next = 0;
        while next < messages.len() {
            // A node that is gone, or has no room, misses the frame. That is all an error can mean here.
            next += sendmmsg(&self.socket, &mut messages[next..], SendFlags::empty()).unwrap_or(0).max(1);
        }
    }

    fn account(&self, radio: usize, sent: &Transmission<Usage>) -> Observation {
        let Usage { header, control, urgent, bulk } = sent.frame.tag;
        let [header, control, urgent, bulk] = [header, control, urgent, bulk].map(u64::from);
        Observation::Frame(rille_check::Frame {
            radio,
            payload_bytes: sent.frame.payload.len() as u32,
            header_bytes: self.model.header_bytes(radio) as u32,
            airtime: sent.airtime,
            overhead: sent.overhead,
            listeners: (sent.listeners - self.paused).len() as u8,
            heard: (sent.heard - self.paused).len() as u8,
            had: (sent.had - self.paused).len() as u8,
            collided: (sent.collided - self.paused).len() as u8,
            parts: Some(FrameBytes { header, control, urgent, bulk }),
        })
    }

    fn observe(&self, at: Time, observation: Observation) {
        self.observer.send((at, observation)).expect("the shim outlives its thread");
    }
}
