//! The machines, and the threads that run them side by side.
//!
//! A stint takes some microseconds, which is less than it takes to wake a sleeping thread. So workers spin, and each
//! keeps to its own machines, which stay in its core's cache. With few workers the simulation's thread has some too.
//! On a busy host a worker may have no core for a while. The simulation's thread then takes its stints, so the run
//! slows down to about the pace of one thread.

use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU8};
use std::sync::{Arc, Mutex, MutexGuard, TryLockError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rille_types::{NodeId, NodeSet, Time};

use crate::air::Frame;
use crate::machine::{Machine, Stint};
use crate::recorder::Entry;

/// How long a stint waits for a worker that is not at work, before the simulation's thread takes it.
const PATIENCE: Duration = Duration::from_micros(10);
/// How long a worker spins before it offers its core to others. The simulation's thread is slower to do so.
const WORKER_SPIN: Duration = Duration::from_micros(20);
const OWN_SPIN: Duration = Duration::from_millis(2);

/// The states of a seat.
const IDLE: u8 = 0;
const OFFERED: u8 = 1;
const TAKEN: u8 = 2;

/// Aligned, so that no two seats share a cache line, and ordered, so that a stint moves few lines between cores.
#[repr(C, align(128))]
struct Seat {
    state: AtomicU8,
    tray: Mutex<Tray>,
    machine: Box<Mutex<Machine>>,
}

/// A stint on its way in, and what came of it on its way out.
#[derive(Default)]
struct Tray {
    stint: Option<Stint>,
    /// A frame that arrives at the stint's end. Nobody waits for that, and its effects go out with the next stint's.
    coming: Option<Arc<Frame>>,
    due: Time,
    effects: Vec<Entry>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no machine has panicked")
}

impl Seat {
    fn has_offer(&self) -> bool {
        self.state.load(Relaxed) == OFFERED
    }

    /// Runs the stint that is on offer. Returns whether there was one.
    fn serve(&self) -> bool {
        /// Ends the wait for a stint even if the machine panics.
        struct Finish<'a>(&'a AtomicU8);
        impl Drop for Finish<'_> {
            fn drop(&mut self) {
                self.0.store(IDLE, Release);
            }
        }

        if !self.has_offer() {
            return false;
        }
        let mut machine = match self.machine.try_lock() {
            Err(TryLockError::WouldBlock) => return false,
            machine => machine.expect("no machine has panicked"),
        };
        if self.state.compare_exchange(OFFERED, TAKEN, AcqRel, Relaxed).is_err() {
            return false;
        }
        let (finish, mut tray) = (Finish(&self.state), lock(&self.tray));
        let stint = tray.stint.take().expect("an offer has a stint");
        let (end, coming) = (stint.end, tray.coming.take());
        machine.run(stint);
        tray.due = machine.due;
        tray.effects.append(&mut machine.recorder.entries);
        drop((tray, finish));
        if let Some(frame) = coming {
            machine.hear(&frame, end);
        }
        true
    }
}

struct Worker {
    thread: JoinHandle<()>,
    at_work: Arc<Flag>,
}

impl Worker {
    /// A machine's panic ends the thread in the middle of its work.
    fn is_at_work(&self) -> bool {
        self.at_work.0.load(Relaxed) && !self.thread.is_finished()
    }
}

/// With a cache line to itself.
#[derive(Default)]
#[repr(align(128))]
struct Flag(AtomicBool);

pub struct Crew {
    seats: Arc<[Seat]>,
    /// The seats are dealt out in turn to these and to the simulation's thread.
    workers: Vec<Worker>,
    dismissed: Arc<AtomicBool>,
    /// The machines whose stints have not been waited for.
    running: NodeSet,
    /// When each machine next has something to do.
    dues: Vec<Time>,
    effects: Vec<Entry>,
}

impl Crew {
    /// It has no workers yet.
    pub fn new(machines: impl Iterator<Item = Machine>) -> Self {
        let (mut dues, mut effects) = (Vec::new(), Vec::new());
        let seat = |mut machine: Machine| {
            dues.push(machine.due);
            effects.append(&mut machine.recorder.entries);
            Seat {
                state: AtomicU8::new(IDLE),
                tray: Mutex::default(),
                machine: Box::new(Mutex::new(machine)),
            }
        };
        let seats = machines.map(seat).collect();
        Self { seats, workers: Vec::new(), dismissed: Arc::default(), running: NodeSet::EMPTY, dues, effects }
    }

    /// Starts up to so many workers, which keep a core busy each until the crew is dropped.
    pub fn hire(&mut self, most: usize) {
        let count = most.min(self.seats.len());
        for first in 0..count {
            let (seats, dismissed) = (self.seats.clone(), self.dismissed.clone());
            let (at_work, logs) = (Arc::<Flag>::default(), tracing::dispatcher::get_default(Clone::clone));
            let flag = at_work.clone();
            let thread = std::thread::spawn(move || {
                let _logs = tracing::dispatcher::set_default(&logs);
                let own = || seats.iter().skip(first).step_by(count + 1);
                while !dismissed.load(Relaxed) {
                    spin(WORKER_SPIN, |_| own().any(Seat::has_offer) || dismissed.load(Relaxed));
                    flag.0.store(true, Relaxed);
                    while own().any(Seat::serve) {}
                    flag.0.store(false, Relaxed);
                }
            });
            self.workers.push(Worker { thread, at_work });
        }
    }

    /// Whether the simulation's thread should run a stint that has been on offer for so long.
    fn is_left_to_me(&self, node: NodeId, waited: Duration) -> bool {
        let worker = self.workers.get(node.index() % (self.workers.len() + 1));
        worker.is_none_or(|worker| waited > PATIENCE && !worker.is_at_work())
    }

    pub fn has_workers(&self) -> bool {
        !self.workers.is_empty()
    }

    pub fn next_due(&self) -> Time {
        self.dues.iter().copied().min().unwrap_or(Time::NEVER)
    }

    pub fn due_before(&self, end: Time) -> NodeSet {
        (0..).zip(&self.dues).filter(|(_, due)| **due < end).map(|(node, _)| NodeId(node)).collect()
    }

    pub fn look(&self, node: NodeId) -> MutexGuard<'_, Machine> {
        lock(&self.seats[node.index()].machine)
    }

    /// Does something to a machine at once.
    pub fn with(&mut self, node: NodeId, action: impl FnOnce(&mut Machine)) {
        let mut machine = lock(&self.seats[node.index()].machine);
        action(&mut machine);
        self.dues[node.index()] = machine.due;
        self.effects.append(&mut machine.recorder.entries);
    }

    /// Has a machine run a stint, which is over after the next [`wait`](Self::wait).
    /// If there are workers, it may be given the frame that is `coming` at the stint's end, and must then run another.
    pub fn start(&mut self, node: NodeId, stint: Stint, coming: Option<Arc<Frame>>) {
        if !self.has_workers() {
            return self.with(node, |machine| machine.run(stint));
        }
        let seat = &self.seats[node.index()];
        let mut tray = lock(&seat.tray);
        (tray.stint, tray.coming) = (Some(stint), coming);
        drop(tray);
        seat.state.store(OFFERED, Release);
        self.running.insert(node);
    }

    pub fn wait(&mut self) {
        spin(OWN_SPIN, |waited| {
            for node in self.running.iter() {
                let seat = &self.seats[node.index()];
                if seat.state.load(Acquire) == IDLE || self.is_left_to_me(node, waited) && seat.serve() {
                    let mut tray = lock(&seat.tray);
                    self.dues[node.index()] = tray.due;
                    self.effects.append(&mut tray.effects);
                    self.running.remove(node);
                }
            }
            self.running.is_empty()
        });
    }

    /// What the machines have done since the last call, in an order that does not depend on the threads.
    pub fn take_effects(&mut self) -> impl Iterator<Item = Entry> {
        self.effects.sort_by_key(|entry| (entry.at, entry.cause, entry.node));
        self.effects.drain(..)
    }
}

impl Drop for Crew {
    fn drop(&mut self) {
        self.dismissed.store(true, Relaxed);
        // A worker's panic has been passed on by the lock that it held.
        self.workers.drain(..).for_each(|worker| drop(worker.thread.join()));
    }
}

/// Asks until the answer is yes, saying how long that has taken. After `eager`, other threads go first.
fn spin(eager: Duration, mut is_done: impl FnMut(Duration) -> bool) {
    if is_done(Duration::ZERO) {
        return;
    }
    let (start, mut waited) = (Instant::now(), Duration::ZERO);
    while !is_done(waited) {
        if waited < eager {
            std::hint::spin_loop()
        } else {
            std::thread::yield_now()
        }
        waited = start.elapsed();
    }
}
