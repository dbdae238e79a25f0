//! Says when an origin sends a part again (P6).
//!
//! A shift has millions of deliveries, so each must fail less than once in about 10^9: nine tries at 10% loss.
//! Sending everything nine times would fill the channel. Instead the tries come late, so that nearly all are never
//! needed, and they come faster as the deadline nears.

use std::time::Duration;

use rille_types::{NodeId, Time};

use super::feed::Feed;
use super::send::{LAST_CALL, Pick, Reason, is_denied, lacking};
use super::{DEADLINE, Urgent};
use crate::link::{Links, Session};
use crate::tempo::ms;

/// No number of repeats gets through a link that loses more than this, and they would slow the others.
const HOPELESS_LOSS: f64 = 0.6;
/// While this much time is left, or less, repeats come at their least gap. Before, the gap is longer in proportion.
const FINAL_SPURT: Duration = ms(70);

/// A neighbour that has fewer neighbours in common with the origin gets few tries from others, so its ages shrink.
const ENOUGH_HELPERS: usize = 2;
const UNHELPED_SCALE: f64 = 0.6;

/// The ages at which an origin starts repeating, and how fast.
struct Alarms {
    /// The neighbour has said that it lacks a living part.
    denied: Duration,
    /// It has said nothing about a living part.
    silent: Duration,
    /// It has said that it lacks a value and all the versions since. These were tries too, so there is more time.
    denied_versions: Duration,
    silent_versions: Duration,
    least_gap: Duration,
}

impl Alarms {
    /// The ages shrink as `loss` grows, so that the chance of failure stays the same.
    fn new(loss: f64, broadcast: bool, helpers: usize) -> Self {
        if !broadcast && loss < 0.03 {
            // The radio retries each frame, so two tries are as good as nine.
            return Self {
                denied: ms(150),
                silent: ms(300),
                denied_versions: ms(300),
                silent_versions: if loss < 0.003 { DEADLINE } else { ms(380) },
                least_gap: ms(100),
            };
        }
        let scale = if loss < 0.14 { 1.0 } else { -(loss.min(HOPELESS_LOSS) - 0.04).log10() };
        let scale = if helpers < ENOUGH_HELPERS { scale * UNHELPED_SCALE } else { scale };
        let scaled = |millis: f64| Duration::from_micros((millis * scale * 1000.0) as u64);
        Self {
            denied: scaled(120.0),
            silent: scaled(250.0),
            denied_versions: scaled(240.0),
            silent_versions: scaled(330.0),
            least_gap: scaled(25.0),
        }
    }
}

/// How far a neighbour is behind with the parts that can still arrive in time.
struct Lag {
    /// The birth of the oldest of them.
    since: Time,
    /// From when, and until when, they are worth frames of their own.
    alarm: Time,
    last_call: Time,
}

impl Lag {
    fn of(now: Time, own: &Feed, node: NodeId, session: &Session, alarms: &Alarms) -> Option<Self> {
        let (mut lag, mut denials) =
            (Self { since: Time::NEVER, alarm: Time::NEVER, last_call: Time::ZERO }, 0);
        for (_, part) in lacking(own, node).filter(|(_, part)| now < part.born_at() + LAST_CALL) {
            let (born, denied) = (part.born_at(), is_denied(part, node, session));
            denials += u32::from(denied && part.index == 0);
            let age = match part.superseded {
                true if session.spoke_at >= born + alarms.denied_versions => Duration::ZERO,
                false if denied => alarms.denied,
                true => alarms.silent_versions,
                false => alarms.silent,
            };
            lag = Self {
                since: lag.since.min(born),
                alarm: lag.alarm.min(born + age),
                last_call: born + LAST_CALL,
            };
        }
        if denials >= 2 {
            lag.alarm = lag.alarm.min(lag.since + alarms.denied_versions);
        }
        (lag.since != Time::NEVER).then_some(lag)
    }
}

impl Urgent {
    /// Finds the parts of this node's that `node` should be sent again.
    pub(super) fn pick_repeats(&self, now: Time, links: &Links, node: NodeId, pick: &mut impl FnMut(Pick)) {
        let (own, session, loss) = (&self.feeds[0], links.session(node), links.peer(node).loss);
        let helpers = (session.hears & links.neighbours).len();
        let alarms = Alarms::new(loss, self.schema.team.radio.broadcast, helpers);
        let lag = Lag::of(now, own, node, session, &alarms).filter(|_| loss <= HOPELESS_LOSS);
        let lag = lag.map(|lag| (self.repeat_gap(now, &lag, session, &alarms), lag));
        let (solvent, mut has_backlog) = (self.repeats.solvent_at(), false);
        for (index, part) in lacking(own, node).filter(|(_, part)| part.is_live(now)) {
            if now >= part.born_at() + DEADLINE {
                // New records of an `all` type wait behind this one, so it is worth a frame while they are on time.
                if links.neighbours.contains(node) && is_denied(part, node, session) {
                    let (at, prompt) = (self.backlog.solvent_at(), lag.is_some());
                    pick(Pick { reason: Reason::Backlog, feed: 0, part: index, at, prompt });
                }
                has_backlog = true;
                continue;
            }
            // The frontier cannot say whether this one has arrived, and it is of no use before those ahead of it.
            if has_backlog && !self.is_latest(part) {
                continue;
            }

            let mut pick = |at: Time, prompt| {
                pick(Pick { reason: Reason::Repeat, feed: 0, part: index, at: at.max(solvent), prompt })
            };
            if is_denied(part, node, session) {
                pick(part.born_at() + alarms.denied, false);
            }
            let Some((gap, lag)) = &lag else { continue };
            let sent = part.aired[node.index()] - self.latency;
            let again = (sent + *gap).max(lag.alarm);
            if again.max(solvent).max(now) < lag.last_call {
                pick(again, true);
            }
            // A place in a frame that leaves anyway costs far less, so it is taken sooner and more often.
            pick((sent + *gap / 2).max(lag.alarm.min(lag.since + alarms.silent_versions * 4 / 5)), false);
        }
    }

    fn repeat_gap(&self, now: Time, lag: &Lag, session: &Session, alarms: &Alarms) -> Duration {
        let left = (lag.since + LAST_CALL - now).saturating_sub(self.latency);
        let leisure = left.div_duration_f64(FINAL_SPURT).max(1.0);
        // Each frame of the neighbour's that fails to come makes it likelier that the link is down.
        let missed = (now - session.expected_by).div_duration_f64(self.tempo.brisk_beacon);
        let gap = alarms.least_gap.mul_f64(if self.schema.team.radio.broadcast { leisure } else { 1.0 });
        gap.mul_f64(1.0 + missed * missed)
    }
}
