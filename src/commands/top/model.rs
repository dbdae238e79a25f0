//! What `rille top` knows: the last status, and rates worked out from the totals in earlier ones.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use rille_client::proto::task::State;
use rille_client::proto::{Counters, TeamStatus};
use rille_client::{Status, Task};

/// Rates are averaged over this long, because a node sends in bursts.
const WINDOW: Duration = Duration::from_secs(5);
/// Enough to fill the graph on a wide terminal.
const HISTORY: usize = 400;
/// The IP and UDP headers, which take airtime but are not in a node's totals.
pub const PACKET_HEADER_BYTES: u64 = 28;

pub struct Model {
    pub status: Status,
    pub team: TeamStatus,
    /// Those that are held come first.
    pub tasks: Vec<Task>,
    /// Whether the node has stopped answering since it gave `status`.
    pub is_stale: bool,
    /// This boot's totals, newest first.
    samples: VecDeque<(Instant, Counters)>,
}

impl Model {
    pub fn new(now: Instant, status: Status, team: TeamStatus, tasks: Vec<Task>) -> Self {
        let mut model = Self {
            status: Status::default(),
            team: TeamStatus::default(),
            tasks: Vec::new(),
            is_stale: false,
            samples: VecDeque::new(),
        };
        model.update(now, status, team, tasks);
        model
    }

    pub fn update(&mut self, now: Instant, status: Status, team: TeamStatus, mut tasks: Vec<Task>) {
        if status.boot != self.status.boot {
            self.samples.clear();
        }
        self.samples.push_front((now, status.counters.unwrap_or_default()));
        self.samples.truncate(HISTORY);
        tasks.sort_by_key(|task| (task.state() == State::Completed, task.state() == State::Free));
        (self.status, self.team, self.tasks, self.is_stale) = (status, team, tasks, false);
    }

    /// How fast a total has lately grown, a second.
    pub fn rate(&self, total: impl Fn(&Counters) -> u64) -> f64 {
        let newest = &self.samples[0];
        let oldest = self.samples.iter().take_while(|(time, _)| newest.0 - *time <= WINDOW).last();
        growth(oldest.unwrap_or(newest), newest, total)
    }

    /// The share of the nominal channel that a byte rate takes.
    pub fn share(&self, bytes_a_second: f64) -> f64 {
        bytes_a_second * 8.0 / self.status.rate_bps.max(1) as f64
    }

    /// The share of the channel that this node's frames took between each two samples, newest first.
    pub fn share_history(&self) -> impl Iterator<Item = f64> {
        let steps = self.samples.iter().zip(self.samples.iter().skip(1));
        steps.map(|(newer, older)| self.share(growth(older, newer, bytes_sent)))
    }
}

/// All the IP bytes that a node has sent.
pub fn bytes_sent(totals: &Counters) -> u64 {
    let payload = totals.sent_header + totals.sent_control + totals.sent_urgent + totals.sent_bulk;
    payload + totals.frames_sent * PACKET_HEADER_BYTES
}

fn growth(older: &(Instant, Counters), newer: &(Instant, Counters), total: impl Fn(&Counters) -> u64) -> f64 {
    let seconds = (newer.0 - older.0).as_secs_f64();
    if seconds == 0.0 { 0.0 } else { total(&newer.1).saturating_sub(total(&older.1)) as f64 / seconds }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn status(boot: u64, sent_bulk: u64) -> Status {
        let counters = Some(Counters { sent_bulk, ..Default::default() });
        Status { boot, rate_bps: 80_000, counters, ..Default::default() }
    }

    #[test]
    fn rates_cover_the_window_and_start_again_with_a_boot() {
        let start = Instant::now();
        let mut model = Model::new(start, status(1, 0), TeamStatus::default(), Vec::new());
        for second in 1..=10 {
            let sent = 1_000_000 + 5000 * second;
            model.update(
                start + Duration::from_secs(second),
                status(1, sent),
                TeamStatus::default(),
                Vec::new(),
            );
        }
        assert_eq!(model.share(model.rate(bytes_sent)), 0.5);
        model.update(
            start + Duration::from_secs(11),
            status(2, 9_000_000),
            TeamStatus::default(),
            Vec::new(),
        );
        assert_eq!((model.rate(bytes_sent), model.share_history().count()), (0.0, 0));
    }
}
