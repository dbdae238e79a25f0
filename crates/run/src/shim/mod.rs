//! The emulated radio: the radio model in real time, between nodes on loopback UDP.

use std::iter::Peekable;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rille_check::{FrameBytes, Observation};
use rille_radio::datagram::{self, Usage};
use rille_radio::{Channel, Dropped, Event, Frame, Transmission};
use rille_scenario::{Change, Scenario, Timeline};
use rille_types::{NodeId, NodeSet, Time};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use crate::clock::Clock;

/// A free port on loopback.
pub(crate) const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
/// How soon an idle radio notices that time 0 has been fixed, or that it is to stop.
const IDLE_CHECK: Duration = Duration::from_millis(100);
/// Room for a burst from every node while the radio's thread is held up. The kernel may give less.
const RECEIVE_BUFFER_BYTES: usize = 4 << 20;

/// A radio that plays a scenario's links and power on a thread of its own, until it is dropped.
pub(crate) struct Shim {
    /// Where nodes send their frames.
    pub address: SocketAddr,
    observations: Receiver<(Time, Observation)>,
    shared: Arc<Shared>,
    thread: Option<JoinHandle<()>>,
    /// Holds the port after the thread has gone, so that the nodes' frames go to no other program.
    _port: UdpSocket,
}

#[derive(Default)]
struct Shared {
    stop: AtomicBool,
    max_lag_us: AtomicU64,
}

impl Shim {
    /// Until the clock's time 0, it learns where the nodes are and carries nothing.
    pub fn start(address: SocketAddr, scenario: &Scenario, clock: Clock) -> Result<Self> {
        ensure!(address.ip().is_loopback(), "the emulated radio listens only on loopback, not at {address}");
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot listen at {address}"))?;
        socket.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
        let address = socket.local_addr()?;
        let size = scenario.nodes.len();
        let mut model = Channel::new(size, scenario.radio, scenario.seed);
        scenario.node_ids().for_each(|node| model.set_reach(Time::ZERO, node, NodeSet::EMPTY));
        let (observer, observations) = channel();
        let shared = Arc::<Shared>::default();
        let air = Air {
            socket: socket.try_clone()?,
            clock,
            model,
            overhead: scenario.radio.frame_overhead,
            timeline: scenario.timeline().peekable(),
            reach: vec![NodeSet::EMPTY; size],
            paused: NodeSet::EMPTY,
            addresses: vec![None; size],
            complained: false,
            observer,
            shared: shared.clone(),
        };
        let thread = std::thread::Builder::new().name("radio".into()).spawn(|| air.run())?;
        Ok(Self { address, observations, shared, thread: Some(thread), _port: socket })
    }

    /// The frames and drops since the last call. They pile up until then.
    pub fn observations(&self) -> impl Iterator<Item = (Time, Observation)> {
        self.observations.try_iter()
    }

    /// The latest that it has been with a frame.
    pub fn max_lag(&self) -> Duration {
        Duration::from_micros(self.shared.max_lag_us.load(Ordering::Relaxed))
    }

    /// No frame passes after this returns.
    pub fn switch_off(&mut self) {
        self.shared.stop.store(true, Ordering::Relaxed);
        self.thread.take().map(JoinHandle::join);
    }
}

impl Drop for Shim {
    fn drop(&mut self) {
        self.switch_off();
    }
}

/// Applies a [`Change::Link`] to the set of nodes that each node reaches.
pub(crate) fn set_link(reach: &mut [NodeSet], from: NodeId, to: NodeId, up: bool) {
    if up { reach[from.index()].insert(to) } else { reach[from.index()].remove(to) }
}

/// What the radio's thread owns. It waits with `ppoll`, as a small frame is over within Tokio's 1 ms tick.
struct Air {
    socket: UdpSocket,
    clock: Clock,
    model: Channel<Usage>,
    overhead: Duration,
    timeline: Peekable<Timeline>,
    reach: Vec<NodeSet>,
    /// Their radios still hear, and frames wait in their sockets.
    paused: NodeSet,
    addresses: Vec<Option<SocketAddr>>,
    complained: bool,
    observer: Sender<(Time, Observation)>,
    shared: Arc<Shared>,
}

impl Air {
    fn run(mut self) {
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
        let due = self.model.poll_at().min(self.timeline.peek().map_or(Time::NEVER, |&(at, _)| at));
        let left = self.clock.instant(due).map(|due| due.saturating_duration_since(Instant::now()));
        let timeout = Timespec::try_from(left.unwrap_or(IDLE_CHECK).min(IDLE_CHECK)).ok();
        poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], timeout.as_ref()).is_ok_and(|ready| ready > 0)
    }

    /// Plays all that is due by `now`, each thing at its planned time.
    fn catch_up(&mut self, now: Time) {
        while let Some((at, change)) = self.timeline.next_if(|&(at, _)| at <= now) {
            self.apply(at, change);
        }
        while let Some(event) = self.model.poll(now) {
            match event {
                Event::Sent(sent) => {
                    sent.heard.iter().for_each(|to| self.deliver(to, &sent.frame));
                    self.shared.max_lag_us.fetch_max(now.0 - sent.end.0, Ordering::Relaxed);
                    self.observe(sent.end - sent.airtime, self.account(&sent));
                }
                Event::Straggler { to, frame } => self.deliver(to, &frame),
            }
        }
    }

    fn apply(&mut self, at: Time, change: Change) {
        match change {
            Change::Link { from, to, loss } => {
                set_link(&mut self.reach, from, to, loss.is_some());
                self.model.set_reach(at, from, self.reach[from.index()]);
                self.model.set_loss(at, from, to, loss.unwrap_or(1.0));
            }
            Change::Rate(rate_bps) => self.model.set_rate(at, rate_bps),
            Change::PowerOff(node) => self.model.set_power(at, node, false),
            Change::PowerOn(node) => {
                self.model.set_power(at, node, true);
                self.paused.remove(node);
                // The old process's port may by now be another program's.
                self.addresses[node.index()] = None;
            }
            Change::Pause(node) => self.paused.insert(node),
            Change::Resume(node) => self.paused.remove(node),
            _ => {}
        }
    }

    fn take(&mut self, now: Option<Time>, bytes: &[u8], source: SocketAddr) {
        let frame = match datagram::decode(bytes, self.addresses.len()) {
            Ok(frame) => frame,
            Err(cause) => {
                if !std::mem::replace(&mut self.complained, true) {
                    tracing::warn!("the radio ignores what came from {source}: {cause}");
                }
                return;
            }
        };
        self.addresses[frame.from.index()] = Some(source);
        if let Some(now) = now
            && !frame.payload.is_empty()
            && self.model.send(now, frame) == Err(Dropped::QueueFull)
        {
            self.observe(now, Observation::QueueDrop);
        }
    }

    fn deliver(&self, to: NodeId, frame: &Frame<Usage>) {
        if let Some(address) = self.addresses[to.index()] {
            // A node that is gone, or has no room, misses the frame. That is all an error can mean here.
            let _ = self.socket.send_to(&frame.payload, address);
        }
    }

    fn account(&self, sent: &Transmission<Usage>) -> Observation {
        let Usage { header, control, urgent, bulk } = sent.frame.tag;
        let [header, control, urgent, bulk] = [header, control, urgent, bulk].map(u64::from);
        Observation::Frame(rille_check::Frame {
            ip_bytes: sent.frame.ip_bytes() as u32,
            airtime: sent.airtime,
            overhead: self.overhead,
            listeners: (sent.listeners - self.paused).len() as u8,
            heard: (sent.heard - self.paused).len() as u8,
            parts: Some(FrameBytes { header, control, urgent, bulk }),
        })
    }

    fn observe(&self, at: Time, observation: Observation) {
        self.observer.send((at, observation)).expect("the shim outlives its thread");
    }
}
