//! How often a record must be tried to arrive in time (P6).

use std::time::Duration;

use rille_types::DEADLINE;

/// A record is tried often enough to fail this seldom. The radio retransmits each try by itself too.
const FAILURE: f64 = 1e-6;
/// The seconds of the deadline in which a try can leave. The rest is for an fsync and the wait for the channel.
const SPAN: f64 = 0.44;
/// A second try leaves by this share of that, so that a teammate that does not answer it can still be probed.
const LATEST_SECOND_TRY: f64 = 0.75;
/// Losses come in bursts, which take long to measure. After one, the next is taken to have this power of the risk.
const BURST_POWER: f64 = 0.1;
/// No more tries than this risk calls for are worth their air: about a hundred.
const MOST_RISK: f64 = 0.87;

#[derive(Clone, Copy)]
pub struct AddressedTries {
    /// The chance that one try fails.
    risk: f64,
    span: Duration,
}

impl AddressedTries {
    /// `latency`: the steady time that a frame takes. There are two tries at least.
    pub fn new(risk: f64, latency: Duration) -> Self {
        // P6 does not cover so long a way, on which all hurried tries would leave before any answer came.
        let latency =
            if latency.as_secs_f64() * 2.0 < SPAN * LATEST_SECOND_TRY { latency } else { Duration::ZERO };
        let span = Duration::from_secs_f64(SPAN).saturating_sub(latency).max(DEADLINE / 4);
        Self { risk: risk.clamp(FAILURE.sqrt(), MOST_RISK), span }
    }

    pub fn count(self) -> f64 {
        FAILURE.ln() / self.risk.ln()
    }

    /// The gap that gives every record so many, whenever it is written.
    pub fn gap(self) -> Duration {
        self.span.div_f64(self.count())
    }

    /// The same for a record whose first try leaves at once.
    pub fn gap_after_first(self) -> Duration {
        self.span.div_f64(self.count() - 1.0).min(self.latest_second())
    }

    /// The age by which a record has its second try, however late its first was.
    pub fn latest_second(self) -> Duration {
        self.span.mul_f64(LATEST_SECOND_TRY)
    }

    /// The tries that are needed once one has failed.
    pub fn in_burst(self) -> Self {
        Self { risk: self.risk.powf(BURST_POWER).min(MOST_RISK), ..self }
    }

    /// The most that are ever made.
    pub fn most(self) -> Self {
        Self { risk: MOST_RISK, ..self }
    }
}
