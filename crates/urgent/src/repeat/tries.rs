//! Counts the tries that a part needs beyond those that come free.

use rille_types::Time;

use super::{Lag, Need};
use crate::budget::Channel;
use crate::{DEADLINE, LAST_CALL};

/// A delivery may fail once in 10 to this power. The estimate of the loss is rough, so that has a factor of ten to spare.
const NINES: f64 = 10.0;
/// A link's measured loss counts as this many tries that succeeded, against those that a record has missed.
const TRUSTED_TRIES: f64 = 3.0;
/// The tries that a helper stands for if the origin's link is faint, and if the part is large.
const FAINT_HELP: f64 = 1000.0;
const LARGE_HELP: f64 = 1.0 / 6.0;
/// The tries that all helpers are counted on for. In a large team, where some neighbour has always missed a record,
/// it is this share of them.
const SURE_HELP: f64 = 3.0;
const SURE_HELP_SHARE: f64 = 0.5;
/// However good the link has been, a part that is still unacknowledged gets this many tries of its own.
const LEAST_TRIES: f64 = 3.0;

/// How a record's tries stand.
#[derive(Clone, Copy)]
pub struct Race {
    pub lag: Lag,
    pub first_try: Time,
    pub last_call: Time,
    /// The rounds in which the neighbour is known to have missed it.
    misses: f64,
}

/// Which frames take a part along for nothing.
#[derive(Clone, Copy, PartialEq)]
pub enum Ride {
    None,
    /// The origin's home frames.
    Home,
    /// Any, as a helper's.
    Any,
}

/// The tries that need frames of their own.
#[derive(Clone, Copy)]
pub struct Missing {
    pub safe: f64,
    /// If every helper does its part.
    pub likely: f64,
}

impl Race {
    /// Whether the neighbour has said that it lacks the record.
    pub fn is_denied(&self) -> bool {
        self.misses > 0.0
    }

    /// Whether the neighbour has missed the record more than once.
    pub fn has_missed(&self) -> bool {
        self.misses > 1.0
    }
}

impl Need<'_> {
    pub(super) fn race(&self, lag: Lag) -> Race {
        let Channel { round, latency, .. } = self.channel;
        let first_try = lag.aired.min(self.now).max(self.since);
        let covers = self.feed.covers[self.links.link_to(self.node)];
        let misses = match self.is_neighbour && covers > first_try {
            true => 1.0 + (covers - first_try).div_duration_f64(round).floor(),
            false => 0.0,
        };
        Race { lag, first_try, last_call: lag.since + LAST_CALL - latency / 2, misses }
    }

    pub(super) fn missing_tries(&self, race: &Race, ride: Ride) -> Missing {
        let free = match ride {
            Ride::None => race.lag.versions.into(),
            _ => (race.last_call - race.first_try).div_duration_f64(self.channel.round).floor() + 1.0,
        };
        // The link may be far worse than it has been. Each miss after the first is evidence of that, and idle air buys
        // tries against it.
        let doubts = (race.misses - 1.0).max(0.0);
        let risk = self.risk.max(doubts / (doubts + TRUSTED_TRIES));
        let nines = if self.channel.is_idle { NINES * 2.0 } else { NINES };
        let needed = -nines / risk.log10();
        let missing =
            |help: f64, least: f64| ((needed - free - help).max(least) - self.unheard).ceil().max(0.0);

        let help = self.help(race.lag, ride);
        let likely = missing(help, 0.0);
        let crowd = (help * SURE_HELP_SHARE - SURE_HELP).max(0.0);
        let safe = match self.is_faint && ride == Ride::Any {
            true => likely,
            false => missing(help.min(SURE_HELP) + crowd, (LEAST_TRIES - crowd).max(0.0)),
        };
        Missing { safe, likely }
    }

    /// The tries that helpers add, if they have the part and the latency leaves time for a denial and its answer.
    fn help(&self, lag: Lag, ride: Ride) -> f64 {
        let Channel { round, latency, .. } = self.channel;
        let helpers = match self.now < lag.aired + round {
            true => self.helpers.len(),
            false => self.helpers.iter().filter(|helper| !self.feed.is_needed(lag.seq, *helper)).count(),
        };
        let each = match ride {
            Ride::Any if self.is_faint => FAINT_HELP,
            Ride::Any => 1.0,
            Ride::Home | Ride::None => LARGE_HELP,
        };
        let in_time = (1.0 - latency.div_duration_f64(DEADLINE)).max(0.0);
        helpers as f64 * each * in_time
    }
}
