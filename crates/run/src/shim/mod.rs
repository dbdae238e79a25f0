//! The emulated radio: the radio model in real time, between nodes on loopback UDP.

mod air;

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::mpsc::{Receiver, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rille_check::Observation;
use rille_scenario::{Change, Scenario};
use rille_types::Time;
use tokio::sync::broadcast;

use self::air::Air;
use crate::clock::Clock;

/// A free port on loopback.
pub(crate) const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);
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
    pub fn start(
        address: SocketAddr,
        scenario: &Scenario,
        clock: Clock,
        by_hand: broadcast::Receiver<Change>,
    ) -> Result<Self> {
        ensure!(address.ip().is_loopback(), "the emulated radio listens only on loopback, not at {address}");
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot listen at {address}"))?;
        socket.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, RECEIVE_BUFFER_BYTES)?;
        let address = socket.local_addr()?;
        let (observer, observations) = channel();
        let shared = Arc::<Shared>::default();
        let air = Air::new(socket.try_clone()?, scenario, clock, by_hand, observer, shared.clone());
        // So that a profile tells whose radio it is.
        let name = format!("{}-radio", std::thread::current().name().unwrap_or_default());
        let thread = std::thread::Builder::new().name(name).spawn(|| air.run())?;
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
