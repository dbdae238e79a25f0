//! Limits the frames that may be sent in vain, on a radio without broadcast.
//!
//! Such a radio repeats a frame whose addressee is out of range, and all the sender's other frames wait behind it. The
//! sender is told of neither. So each doubtful frame pays for every try in advance, and an answer refunds it.

use std::time::Duration;

use rille_types::{MAX_NODES, NodeId, Time};

use crate::bucket::Bucket;
use crate::tempo::{Tempo, ms};

/// A guess at how often the radio sends a frame in vain. One that makes fewer only leaves air unused.
const VAIN_TRIES: u32 = 5;
/// The tries that an answered frame still pays for: its own, and the answer.
const ANSWERED_TRIES: u32 = 2;

/// Each try waits for the other nodes' frames, for about this share of the wait that is seen here.
const CONTENTION: f64 = 0.6;
/// A measured wait or round trip says nothing of the channel after this long.
const WAIT_MEMORY: Duration = ms(300);
const TRIP_MEMORY: Duration = ms(100);
/// One frame that is held up on the way can make a round trip far longer than any wait.
const LONGEST_TRIP: Duration = ms(100);
const LONGEST_WAIT: Duration = ms(100);

/// About the size of the frames whose round trips are measured, and the least time that one is believed to take.
const GREETING_BYTES: usize = 50;
const LEAST_AIRTIME: Duration = Duration::from_micros(128);

/// By [`Purse`], the share of the air and the seconds of it that the whole team may spend at once. The shares leave
/// room to work off what was sent before the links were missed.
const PURSES: [(f64, f64); 3] = [(0.55, 0.3), (0.04, 0.4), (0.15, 0.3)];
/// Frames that are sure of their addressee hold doubtful ones back for this long at most.
const LONGEST_HOLD: Duration = ms(40);

/// What pays for a doubtful frame. Each is counted in seconds of the whole team's air.
#[derive(Clone, Copy, PartialEq)]
pub enum Purse {
    /// For the tries that records need.
    Needed,
    /// A little, for tries beyond those that the known losses call for.
    Spare,
    /// A little, for finding links while no record waits.
    Idle,
}

pub struct Ration {
    purses: [Bucket; 3],
    /// For each node, what its answer would refund.
    deposits: [Option<Deposit>; MAX_NODES],
    /// When the radio will probably have sent this node's frames.
    busy_until: Time,
    /// When a frame last came.
    pub heard_at: Time,
    /// When an echo last came, and its round trip.
    trip: (Time, Duration),
    /// How long a greeting holds the channel. The radio's overhead may be far below the guess.
    greeting_air: Duration,
}

#[derive(Clone, Copy)]
struct Deposit {
    purse: Purse,
    air: f64,
    time: Duration,
}

/// A frame that has gone to the radio.
pub struct Sending {
    pub to: NodeId,
    pub bytes: usize,
    /// Unless its addressee is known to be there: what pays, and how many nodes may be spending as much.
    pub doubt: Option<(Purse, usize)>,
}

impl Ration {
    pub fn new(tempo: &Tempo, now: Time) -> Self {
        Self {
            purses: PURSES.map(|(share, burst)| Bucket::new(share, burst, now)),
            deposits: [None; MAX_NODES],
            busy_until: now,
            heard_at: Time::ZERO,
            trip: (Time::ZERO, Duration::ZERO),
            greeting_air: tempo.airtime(GREETING_BYTES),
        }
    }

    /// From when `purse` can pay for a frame.
    pub fn open_at(&self, purse: Purse) -> Time {
        let solvent_at = |purse| self.purses[purse as usize].solvent_at();
        self.busy_until.max(solvent_at(Purse::Needed)).max(solvent_at(purse))
    }

    /// How long frames wait for the channel now, as far as is known. `measured`: the wait of the last that came.
    pub fn wait(&self, now: Time, measured: Duration) -> Duration {
        // A session's first frames have no wait to show, since it is measured against the quickest of them.
        let (echoed_at, trip) = self.trip;
        let by_trip = if now < echoed_at + TRIP_MEMORY { trip.min(LONGEST_TRIP) / 2 } else { Duration::ZERO };
        by_trip.max(if now < self.heard_at + WAIT_MEMORY {
            measured.min(LONGEST_WAIT)
        } else {
            Duration::ZERO
        })
    }

    /// The least time in which a frame can be answered, while frames `wait` this long.
    pub fn answer_time(&self, wait: Duration) -> Duration {
        (self.greeting_air * 3).max(wait * 2)
    }

    pub fn sent(&mut self, now: Time, tempo: &Tempo, wait: Duration, frame: Sending) {
        let airtime = (self.greeting_air + tempo.bytes_time(frame.bytes))
            .saturating_sub(tempo.bytes_time(GREETING_BYTES));
        let one_try = airtime + wait.mul_f64(CONTENTION).min(tempo.full_frame.max(tempo.answer_gap / 2));
        let Some((purse, sharers)) = frame.doubt else {
            let sent_by = (self.busy_until.max(now) + one_try).min(now + LONGEST_HOLD);
            self.busy_until = self.busy_until.max(sent_by);
            return;
        };
        let air = airtime.as_secs_f64() * sharers as f64;
        self.busy_until = self.busy_until.max(now) + one_try * VAIN_TRIES;
        self.purses[purse as usize].spend(now, air * f64::from(VAIN_TRIES));
        self.deposits[frame.to.index()] = Some(Deposit {
            purse,
            air: air * f64::from(VAIN_TRIES - ANSWERED_TRIES),
            time: one_try * (VAIN_TRIES - 1),
        });
    }

    /// Notes a frame of `node`, and the round trip of its echo if it has one.
    pub fn heard(&mut self, now: Time, node: NodeId, trip: Option<Duration>) {
        self.heard_at = now;
        if let Some(trip) = trip {
            self.trip = (now, trip);
            self.greeting_air = self.greeting_air.min((trip / 2).max(LEAST_AIRTIME));
        }
        if let Some(Deposit { purse, air, time }) = self.deposits[node.index()].take() {
            self.purses[purse as usize].spend(now, -air);
            self.busy_until = self.busy_until - time;
        }
        // The even shares are for a node that hears nothing. One that hears others goes by their waits.
        let (share, burst) = PURSES[Purse::Needed as usize];
        self.purses[Purse::Needed as usize] = Bucket::new(share, burst, now);
    }
}
