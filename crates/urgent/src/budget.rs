//! Limits the air for parts that may not be needed or that P6 does not cover, and for repeated feedback.

use std::time::Duration;

use rille_link::{Links, Session};
use rille_types::{Team, Time};
use rille_wire::Part;
use rille_wire::bucket::Bucket;
use rille_wire::intervals::{Intervals, ms};

use super::pick::Purpose;

/// The whole team's shares of the air: for help that may not be needed, for all that is relayed, and for the late parts
/// of streams.
const HELP_SHARE: f64 = 0.03;
const SPARE_SHARE: f64 = 0.3;
const LATE_SHARE: f64 = 0.5;
/// The share that a crowd's help takes if all its home frames have as much as they may. At a meeting, each has help for every origin.
const MOST_HELP_SHARE: f64 = 0.25;
/// The share for repeating holdings, beyond the bytes that any frame may have: these, and so many for each node. Those are
/// enough for three busy types of every node.
const HOLDINGS_SHARE: f64 = 0.1;
const FREE_HOLDINGS_BYTES: [usize; 2] = [16, 4];
/// The share for guesses, beside bulk and without it, and the air that they get at once. They get half as much behind a queue of this length.
const GUESS_SHARE: f64 = 0.3;
const IDLE_GUESS_SHARE: f64 = 0.5;
const GUESS_BURST: f64 = 0.04;
const GUESS_QUEUE: Duration = ms(20);
/// A jam is no passing one if many frames have waited for this share of a round.
const LASTING_JAM: f64 = 0.3;
/// Such a jam would be back as soon as guesses are, so they stop for this many rounds.
const JAM_MEMORY_ROUNDS: u32 = 20;
/// About what a frame with one part has beside it.
const FRAME_BYTES: usize = 60;
/// Bulk pauses for about this share of the time at most. Where nearly every record is about to be late, as behind a
/// slow disk, it would otherwise never move.
const PAUSE_SHARE: f64 = 0.25;
/// A share may be saved up for this many seconds. Relays get only this much air at once, since a meeting needs the rest.
const BURST: f64 = 2.0;
const SPARE_BURST: f64 = 0.08;
/// What is known to be needed may draw on its share this far ahead.
const CREDIT: Duration = ms(2000);
/// What one bucket of an [`AirShare`] has allowed puts the other in debt for about this long at most.
const MOST_DEBT: Duration = ms(1000);

/// What the scheduler knows of the channel.
#[derive(Clone, Copy)]
pub struct Channel {
    /// The time between a node's home slots, and the same if it has not been made longer.
    pub round: Duration,
    pub short_round: Duration,
    /// The time within which a frame will nearly always have reached its listeners, and the steady delay of the way back.
    pub latency: Duration,
    /// The steady delay of the way there and back.
    pub way: Duration,
    /// How long frames wait in the radios, and as much of that as many frames have waited.
    pub queue: Duration,
    pub lasting_queue: Duration,
    /// Its real rate, as a share of the declared one.
    pub capacity: f64,
    /// Whether a pause of bulk would let a pressing frame through sooner.
    pub is_bulk_in_the_way: bool,
    /// Whether no bulk waits, and frames do not either.
    pub is_idle: bool,
    /// Whether bulk fills open slots, so that frames of several nodes often wait at once.
    pub is_contended: bool,
    /// Whether home slots fill each round, and few rounds fit the deadline.
    pub is_slow: bool,
    /// Whether the round has been made longer, to spare home frames.
    pub is_long: bool,
    /// Whether a crowd has met, bulk waits, and nothing jams the channel.
    pub is_calm: bool,
    /// Whether frames must end with their slots.
    pub is_guarded: bool,
}

impl Channel {
    /// As it is for one listener, whose way may be longer than the others'.
    pub fn to(self, listener: &Session) -> Self {
        Self { latency: self.latency + listener.detour * 2, ..self }
    }
}

/// A share of the air, of which a node may take its equal part, and also what those that it hears leave unused.
struct AirShare {
    /// It pays into the first as if all the others sent as much, and into the second for what it sends or hears.
    equal: Bucket,
    common: Bucket,
}

impl AirShare {
    fn new(share: f64, burst: f64, now: Time) -> Self {
        Self { equal: Bucket::new(share, burst, now), common: Bucket::new(share, burst, now) }
    }

    fn solvent_at(&self) -> Time {
        self.equal.solvent_at().min(self.common.solvent_at())
    }

    /// Pays for `air` seconds of this node's, which is one of `sharers`.
    fn pay(&mut self, now: Time, air: f64, sharers: f64) {
        if self.equal.solvent_at() < now + MOST_DEBT {
            self.equal.spend(now, air * sharers);
        }
        self.hear(now, air);
    }

    fn hear(&mut self, now: Time, air: f64) {
        if self.common.solvent_at() < now + MOST_DEBT {
            self.common.spend(now, air);
        }
    }
}

/// Each bucket holds the whole team's seconds of air. A node pays as if all the others sent as much.
pub struct Budget {
    pub intervals: Intervals,
    /// How many nodes share the air.
    pub sharers: f64,
    /// For other origins' parts, and for old values.
    spare: AirShare,
    help: Bucket,
    late: AirShare,
    holdings: Bucket,
    /// For copies of a node's own parts that may not be needed. It pays as if those who share it sent as much.
    guesses: Bucket,
    /// The time for which bulk makes way, and when the last pause ends.
    pauses: Bucket,
    paused_until: Time,
    jammed_until: Time,
    guesses_from: Time,
    pub channel: Channel,
}

impl Budget {
    pub fn new(team: &Team, intervals: &Intervals, now: Time) -> Self {
        Self {
            intervals: intervals.clone(),
            sharers: team.nodes.len() as f64,
            spare: AirShare::new(SPARE_SHARE, SPARE_BURST, now),
            help: Bucket::new(HELP_SHARE, HELP_SHARE * BURST, now),
            guesses: Bucket::new(GUESS_SHARE, GUESS_BURST, now),
            late: AirShare::new(LATE_SHARE, 0.0, now),
            holdings: Bucket::new(HOLDINGS_SHARE, HOLDINGS_SHARE * BURST, now),
            pauses: Bucket::new(PAUSE_SHARE, PAUSE_SHARE * BURST, now),
            paused_until: Time::ZERO,
            jammed_until: Time::ZERO,
            guesses_from: Time::ZERO,
            channel: Channel {
                round: intervals.fast_beacon,
                short_round: intervals.fast_beacon,
                latency: intervals.full_frame,
                way: Duration::ZERO,
                queue: Duration::ZERO,
                lasting_queue: Duration::ZERO,
                capacity: 1.0,
                is_bulk_in_the_way: true,
                is_idle: false,
                is_contended: false,
                is_slow: false,
                is_long: false,
                is_calm: false,
                is_guarded: false,
            },
        }
    }

    /// Follows the channel. While frames queue for long, a part that seems lost is probably on its way, and sending
    /// more than is known to be needed would keep the queue long. Hidden nodes make jams that pass by themselves.
    pub fn follow(&mut self, now: Time, channel: Channel, has_hidden: bool) {
        self.channel = channel;
        if channel.queue > channel.round * 2 / 3 {
            self.jammed_until = now + channel.round;
            if self.has_lasting_queue() && !has_hidden {
                self.guesses_from = now + channel.round * JAM_MEMORY_ROUNDS;
            }
        }
    }

    fn has_lasting_queue(&self) -> bool {
        self.channel.lasting_queue >= self.channel.round.mul_f64(LASTING_JAM)
    }

    /// Notes that bulk and spare parts make way.
    pub fn pause(&mut self, now: Time, until: Time) {
        if self.pauses.solvent_at() < now + CREDIT {
            self.pauses.spend(now, (until - self.paused_until.max(now)).as_secs_f64());
        }
        self.paused_until = self.paused_until.max(until);
    }

    /// Whether bulk may be told to make way for a record that is about to be late.
    pub fn may_pause(&self, now: Time) -> bool {
        self.pauses.solvent_at() <= now
    }

    /// From when there is air for parts that are sent for this reason.
    pub fn open_at(&self, reason: Purpose) -> Time {
        match reason {
            Purpose::Fresh | Purpose::Repeat | Purpose::Backlog => Time::ZERO,
            Purpose::Guess => self.jammed_until.max(self.guesses_from),
            // Without broadcast nobody hears what the others send, and these parts leave in frames of their own.
            Purpose::Late if !self.intervals.broadcast => self.late.equal.solvent_at().max(self.jammed_until),
            Purpose::Late => self.late.solvent_at().max(self.jammed_until),
            Purpose::Help => (self.spare.equal.solvent_at() - CREDIT).max(self.jammed_until),
            Purpose::Spare => self.spare.solvent_at().max(self.paused_until).max(self.jammed_until),
        }
    }

    /// From when a small part may ride in a frame that leaves anyway. In a lasting jam every part is in doubt, and their
    /// copies would fill each frame and keep the queue long. In a passing one a lossy link needs them.
    pub fn ride_at(&self, reason: Purpose) -> Time {
        if self.has_lasting_queue() { self.open_at(reason) } else { Time::ZERO }
    }

    /// From when there is air for a part that may not be needed.
    pub fn guess_at(&self) -> Time {
        self.guesses.solvent_at()
    }

    /// Pays for one of `bytes`, as one of `sharers`.
    pub fn pay_guess(&mut self, now: Time, bytes: usize, opens_frame: bool, sharers: u32) {
        let air = if opens_frame {
            self.intervals.airtime(bytes + FRAME_BYTES)
        } else {
            self.intervals.planned_rate().bytes_time(bytes)
        }
        .as_secs_f64();
        let price = if self.channel.is_idle { GUESS_SHARE / IDLE_GUESS_SHARE } else { 1.0 };
        let crowding = 1.0 + self.channel.queue.div_duration_f64(GUESS_QUEUE);
        self.guesses.spend(now, air * f64::from(sharers) * crowding * price / self.channel.capacity);
    }

    /// Whether a frame may have holdings that its listeners have been sent before.
    pub fn may_repeat_holdings(&self, now: Time) -> bool {
        self.holdings.solvent_at() <= now
    }

    /// Pays for the holdings of such a frame.
    pub fn pay_holdings(&mut self, now: Time, bytes: usize) {
        let [fixed, each] = FREE_HOLDINGS_BYTES;
        let air = self
            .intervals
            .planned_rate()
            .bytes_time(bytes.saturating_sub(fixed + each * self.sharers as usize));
        self.holdings.spend(now, air.as_secs_f64() * self.sharers);
    }

    /// From when there is air to help a neighbour that has missed so many of the origin's tries.
    pub fn help_at(&self, misses: u32) -> Time {
        match misses {
            _ if self.channel.is_slow => Time::ZERO,
            ..=1 => self.help.solvent_at(),
            2 => self.help.solvent_at() - CREDIT,
            _ => Time::ZERO,
        }
    }

    /// The bytes of help that a frame may have, unless they are of one part.
    pub fn help_room(&self, links: &Links) -> usize {
        let bytes = self.intervals.planned_rate().bytes_in(self.channel.round.mul_f64(MOST_HELP_SHARE));
        links.crowd().map_or(usize::MAX, |_| bytes / (links.heard.len() + 1))
    }

    /// Whether this node has used its equal part of the air for relayed parts and old values.
    pub fn is_spare_surplus(&self, now: Time) -> bool {
        self.spare.equal.solvent_at() > now
    }

    /// Notes a part of `bytes` that a neighbour has sent late, or else has relayed or sent as an old value.
    pub fn hear(&mut self, now: Time, bytes: usize, is_late: bool) {
        let air = self.intervals.planned_rate().bytes_time(bytes + Part::OVERHEAD / 2).as_secs_f64();
        if is_late { &mut self.late } else { &mut self.spare }.hear(now, air);
    }

    /// Pays for a part of `bytes`, as one of `origins`. `opens_frame`: whether the frame leaves for it.
    pub fn pay(&mut self, now: Time, reason: Purpose, bytes: usize, opens_frame: bool, origins: usize) {
        let air = if opens_frame {
            self.intervals.airtime(bytes)
        } else {
            self.intervals.planned_rate().bytes_time(bytes)
        }
        .as_secs_f64();
        match reason {
            // Each such frame asks for answers, which are frames too, unless they ride in one that leaves anyway.
            Purpose::Late if opens_frame => {
                self.late.pay(now, air + self.intervals.answer_gap.as_secs_f64() / 4.0, origins as f64)
            }
            Purpose::Late => self.late.pay(now, air, origins as f64),
            Purpose::Help => {
                if self.help_at(2) <= now {
                    self.help.spend(now, air * self.sharers);
                }
                self.spare.equal.spend(now, air * self.sharers);
            }
            Purpose::Spare => self.spare.pay(now, air, self.sharers),
            Purpose::Fresh | Purpose::Repeat | Purpose::Guess | Purpose::Backlog => {}
        }
    }
}
