//! Shows on standard error how far the teams are.

use std::io::{IsTerminal, Write};
use std::time::{Duration, Instant};

use rille_scenario::Scenario;
use rille_types::Time;
use tokio::sync::watch;

/// Beyond this, the runner itself may have made a record late.
const HIGH_LAG: Duration = Duration::from_millis(100);

/// How far one team is.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// `None` until time 0 is near.
    pub now: Option<Time>,
    /// Its time 0.
    pub zero: Option<Instant>,
    pub delivered_share: f64,
    pub violations: u64,
    pub lag: Duration,
}

/// Returns when every team's thread has ended. A terminal gets one line that changes, a file a line now and then.
pub(crate) async fn show(scenario: &Scenario, teams: &[watch::Receiver<Progress>]) {
    const POLL: Duration = Duration::from_millis(200);
    let on_terminal = std::io::stderr().is_terminal();
    let (erase, end, polls_per_line) = if on_terminal { ("\r\x1b[K", "", 1) } else { ("", "\n", 50) };
    let mut polls = 0u64;
    while teams.iter().any(|team| team.has_changed().is_ok()) {
        tokio::time::sleep(POLL).await;
        polls += 1;
        if polls.is_multiple_of(polls_per_line) {
            let teams: Vec<_> = teams.iter().map(|team| *team.borrow()).collect();
            // A closed standard error is no reason to end a run.
            let _ = write!(std::io::stderr(), "{erase}{}{end}", describe(scenario, &teams));
        }
    }
    let _ = write!(std::io::stderr(), "{erase}");
    if let Some(lag) = teams.iter().map(|team| team.borrow().lag).max().filter(|&lag| lag > HIGH_LAG) {
        tracing::warn!("the runner was up to {} ms late, so this machine was overloaded", lag.as_millis());
    }
}

fn describe(scenario: &Scenario, teams: &[Progress]) -> String {
    let Some(now) = teams.iter().map(|team| team.now).min().flatten() else {
        return "preparing disks and starting nodes".into();
    };
    let phase = if now < scenario.end() {
        let delivered = teams.iter().map(|team| team.delivered_share).sum::<f64>() / teams.len() as f64;
        let (played, duration) = ((now - Time::ZERO).as_secs(), scenario.duration.as_secs());
        format!("{played} of {duration} s, {:.0}% delivered", delivered * 100.0)
    } else {
        // The teams that have settled stand still.
        let now = teams.iter().filter_map(|team| team.now).fold(now, Time::max);
        format!(
            "settling for {} of at most {} s",
            (now - scenario.end()).as_secs(),
            scenario.settle.as_secs()
        )
    };
    let violations: u64 = teams.iter().map(|team| team.violations).sum();
    let lag = teams.iter().map(|team| team.lag).max().unwrap_or_default().as_millis();
    format!("{phase}; {violations} violations; runner at most {lag} ms late")
}
