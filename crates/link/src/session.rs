//! What is known of one boot of a teammate, from the first echo that it gave.

use std::time::Duration;

use rille_types::{BootId, NodeSet, Radio, Time};
use rille_wire::intervals::ms;
use rille_wire::rate::Rate;
use rille_wire::{Echo, Envelope, Preamble};

use super::Kinds;
use super::clock::{Anchor, LagMeter, SUSPEND_ERROR};
use super::doze::Doze;

/// The bound on a neighbour's clock loosens by a millisecond a second, and a slow echo gives a loose one.
/// It is renewed this often when it is this loose, and far sooner when it is looser.
const ECHO_RENEWAL: Duration = Duration::from_secs(30);
const USUAL_SLACK: Duration = ms(40);
/// No echo gives a bound that is tighter than its frames and their wait, which take about this many full ones.
const SLACK_FRAMES: u32 = 3;
/// The first pause between echoes is one round of them, and no less than this. Each is four times the last.
const LEAST_PAUSE: Duration = ms(10);
/// The last pause is this many rounds, which holds a team's lasting echoes to a small share of the air.
const MOST_ROUNDS: u32 = 100;
/// A frame that is this much later than was promised is probably not just waiting for the channel.
const OVERDUE: Duration = ms(30);
/// A run of losses with this chance is no sign of an outage. It is about the share of the time that a sender then waits in vain.
const COMMON_CHANCE: f64 = 0.05;
/// More lost frames than this, in a silence of this length, are taken for an outage.
const OUTAGE_FRAMES: u8 = 3;
const OUTAGE_SILENCE: Duration = ms(700);
/// A count that is so far on is nearer the other way round.
const BACKWARDS: u8 = 64;
const JUST_BACKWARDS: u8 = 116;
/// A frame that was held up excuses as much more silence, up to this.
const LONGEST_EXCUSE: Duration = ms(2000);
/// A node that was paused waits for this many of a neighbour's frames, since a full socket drops the newest.
const CHANCES: u32 = 2;

#[derive(Clone)]
pub struct Session {
    pub boot: BootId,
    pub kinds: Kinds,
    /// What its team file says of the radio. It is told only if the files differ.
    pub radio: Option<Radio>,
    /// The rate that it has measured for this node's frames.
    pub(super) rate: Option<Rate>,
    /// How much longer its frames take, each way, than those of the nearest neighbour.
    pub detour: Duration,
    pub anchor: Anchor,
    /// The newest of our stamps that it has echoed.
    pub(super) echoed: Time,
    echoed_at: Time,
    /// How many different stamps it has echoed since the first.
    echoes: u8,
    /// Of its newest frame on this radio.
    pub stamp: Time,
    /// The same for direct frames, which a radio may queue apart.
    pub(super) direct_stamp: Time,
    count: u8,
    /// The count before the last that did not follow on.
    count_left: u8,
    pub(super) lag: LagMeter,
    pub(super) doze: Doze,
    pub opened_at: Time,
    pub heard_at: Time,
    /// When it promised its next frame, and when its silence means that the link is down.
    pub expected_by: Time,
    pub(super) heard_until: Time,
    /// The latest stamp that its next frame can have, unless a running listener would have lost the link by then.
    latest_stamp: Time,
    /// About when it made its newest frame, on our clock.
    pub spoke_at: Time,
    /// The same for the last that came after some had been lost.
    pub resumed_at: Time,
    pub hears: NodeSet,
    /// Since when it has been a neighbour.
    pub since: Time,
    /// Since when it has been heard.
    pub heard_since: Time,
    /// The same, but for breaks that were too short for it to have been elsewhere.
    pub present_since: Time,
}

impl Session {
    /// Starts with the frame that brought the first echo. `born`: when this boot's stamps were zero.
    pub(super) fn open(
        now: Time,
        envelope: Envelope,
        preamble: Preamble,
        echo: &Echo,
        kinds: Kinds,
        born: Time,
    ) -> Self {
        Self {
            boot: envelope.boot,
            kinds,
            radio: None,
            rate: None,
            detour: Duration::ZERO,
            anchor: anchor(envelope, echo, born),
            echoed: echo.stamp,
            echoed_at: now,
            echoes: 0,
            stamp: envelope.stamp,
            direct_stamp: envelope.stamp,
            count: preamble.count.wrapping_sub(1),
            count_left: preamble.count.wrapping_sub(1),
            lag: LagMeter::default(),
            doze: Doze::new(now),
            opened_at: now,
            heard_at: now,
            expected_by: now,
            heard_until: now,
            latest_stamp: envelope.stamp,
            spoke_at: now,
            resumed_at: Time::ZERO,
            hears: NodeSet::EMPTY,
            since: now,
            heard_since: now,
            present_since: now,
        }
    }

    pub(super) fn take_echo(&mut self, now: Time, envelope: Envelope, echo: &Echo, born: Time) {
        self.anchor.improve(anchor(envelope, echo, born));
        // A node that was paused finds many echoes of one stamp, which are no better than one.
        self.echoes = self.echoes.saturating_add(u8::from(echo.stamp > self.echoed));
        (self.echoed, self.echoed_at) = (self.echoed.max(echo.stamp), now);
    }

    /// Whether a frame that it promised has failed to come.
    pub fn is_overdue(&self, now: Time) -> bool {
        now > self.expected_by + OVERDUE
    }

    /// Whether more of its promised frames have failed to come than a link that loses the share `loss` often drops in a row.
    pub fn has_fallen_silent(&self, now: Time, loss: f64) -> bool {
        let usual_losses = (COMMON_CHANCE.log(loss.min(1.0 - COMMON_CHANCE)) as u32).saturating_sub(1);
        self.is_overdue(now - (self.expected_by - self.heard_at) * usual_losses)
    }

    /// Allows for a suspend of either node since the anchor was taken.
    pub(super) fn loosen_anchor(&mut self, suspends: u32) {
        self.anchor.ours -= (SUSPEND_ERROR * suspends).as_micros() as i64;
        self.distrust_anchor();
    }

    /// Ends a long pause between echoes.
    pub(super) fn distrust_anchor(&mut self) {
        self.echoes = self.echoes.min(1);
    }

    /// How many frames were lost between the last one and this one.
    pub(super) fn missed_before(&self, preamble: Preamble) -> u8 {
        preamble.frames_since(self.count)
    }

    /// Whether this frame goes back a few counts, or to one that was left. Its sender then has two interfaces on this network, which count apart.
    pub(super) fn is_counted_apart(&self, preamble: Preamble) -> bool {
        let least = if preamble.frames_since(self.count_left) == 0 { BACKWARDS } else { JUST_BACKWARDS };
        self.missed_before(preamble) >= least
    }

    /// Whether the frames before this one were probably sent while the link was down, and so say nothing of its losses.
    pub(super) fn ends_outage(&self, now: Time, preamble: Preamble) -> bool {
        self.missed_before(preamble) > OUTAGE_FRAMES && now > self.heard_at + OUTAGE_SILENCE
    }

    /// Whether the frames before this one were missed because this node was paused, and its socket was full.
    pub(super) fn ends_pause(&self, envelope: Envelope, preamble: Preamble) -> bool {
        self.missed_before(preamble) > 0 && envelope.stamp > self.latest_stamp
    }

    /// Notes a fresh frame, after which the loss of `patience` frames means that the link is down.
    /// Returns how long it waited for the channel.
    pub(super) fn note_frame(
        &mut self,
        now: Time,
        arrived: Time,
        envelope: Envelope,
        preamble: Preamble,
        (bytes, airtime): (usize, Duration),
        patience: f64,
    ) -> Duration {
        if self.anchor.earliest(envelope.stamp.0 as i64) > arrived.0 as i64 {
            self.loosen_anchor(1);
        }
        let wait = self.lag.wait(arrived, envelope.stamp, (bytes, airtime));
        if self.missed_before(preamble) > 0 {
            (self.resumed_at, self.count_left) = (arrived - wait - airtime, self.count);
        }
        (self.stamp, self.count, self.hears) = (envelope.stamp, preamble.count, preamble.hears);
        (self.heard_at, self.spoke_at) = (now, arrived - wait - airtime);
        self.expected_by = now + preamble.pace;
        // A frame that has waited in the host shows only that its sender was there when it came.
        let until = arrived + preamble.pace.mul_f64(patience) + wait.min(LONGEST_EXCUSE);
        self.heard_until = until.max(now + preamble.pace * CHANCES) + airtime * 2;
        self.latest_stamp = envelope.stamp + preamble.pace.mul_f64(patience) + LONGEST_EXCUSE * 2;
        wait
    }

    /// A time such that its newest frame was made after it could have heard all that this node had sent by then.
    pub(super) fn answered_until(&self) -> Time {
        Time(self.anchor.earliest(self.stamp.0 as i64).max(0) as u64)
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.heard_at - self.answered_until()
    }

    /// About how much too early the anchor puts its stamps.
    pub fn slack_micros(&self) -> i64 {
        self.spoke_at.0 as i64 - self.anchor.earliest(self.stamp.0 as i64)
    }

    /// `round`: the air that it takes every node to echo every other. `frame`: that of the longest frame.
    pub(super) fn needs_echo(&self, now: Time, round: Duration, frame: Duration) -> bool {
        let looseness =
            self.slack_micros().max(1) as f64 / USUAL_SLACK.max(frame * SLACK_FRAMES).as_micros() as f64;
        let since = now - self.echoed_at;
        // On a crowded channel every anchor is loose, and more echoes only add to the crowd.
        let pause = round.max(LEAST_PAUSE) * (1 << (2 * self.echoes.min(6)));
        let pause = pause.min(ECHO_RENEWAL.max(round * MOST_ROUNDS));
        since >= pause && since.as_secs_f64() * looseness * looseness > ECHO_RENEWAL.as_secs_f64()
    }
}

fn anchor(envelope: Envelope, echo: &Echo, born: Time) -> Anchor {
    Anchor { theirs: envelope.stamp.0 as i64 - echo.held_micros as i64, ours: (born.0 + echo.stamp.0) as i64 }
}

#[cfg(test)]
mod tests {
    use rille_types::NodeId;

    use super::*;

    fn at(millis: u64) -> Time {
        Time::ZERO + ms(millis)
    }

    /// A session, and the frame that opened it at four seconds.
    fn opened() -> (Session, Envelope, Preamble, Echo) {
        let boot = BootId::from_u64(1);
        let envelope = Envelope { sender: NodeId(1), boot, stamp: at(100) };
        let preamble = Preamble { count: 0, pace: ms(100), congestion: None, hears: NodeSet::EMPTY };
        let echo = Echo {
            node: NodeId(0),
            boot,
            stamp: at(1000),
            held_micros: 0,
            ask: false,
            ask_types: false,
            roster_digest: 0,
            types_digest: 0,
            greeting: Default::default(),
        };
        (
            Session::open(at(4000), envelope, preamble, &echo, Kinds::Same, Time::ZERO),
            envelope,
            preamble,
            echo,
        )
    }

    #[test]
    fn a_frame_that_was_held_up_for_minutes_keeps_its_link_up_for_seconds_at_most() {
        for (arrived, down_by) in [(28_000, 124_300), (124_000, 127_000)] {
            let (mut session, envelope, preamble, _) = opened();
            session.note_frame(at(4000), at(4000), envelope, preamble, (50, ms(1)), 4.0);
            let next = Envelope { stamp: at(200), ..envelope };
            session.note_frame(at(124_000), at(arrived), next, preamble, (50, ms(1)), 4.0);
            assert!((at(124_100)..at(down_by)).contains(&session.heard_until), "{:?}", session.heard_until);
        }
    }

    #[test]
    fn many_echoes_of_one_stale_stamp_do_not_put_off_asking_for_a_better_one() {
        let (mut session, envelope, _, echo) = opened();
        (0..20).for_each(|_| session.take_echo(at(4000), envelope, &echo, Time::ZERO));
        assert!(session.needs_echo(at(4050), ms(10), ms(10)));
    }
}
