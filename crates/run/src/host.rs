//! Notes for each second how much the host had to give, so that late records can be laid beside that.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use procfs::{CpuPressure, Current, CurrentSI, IoPressure, KernelStats};
use rille_check::{HostSecond, Report};

/// The host's totals in milliseconds, since it started.
#[derive(Clone, Copy, Default)]
struct Totals {
    busy: u64,
    idle: u64,
    stolen: u64,
    cpu_stall: Option<u64>,
    io_stall: Option<u64>,
}

impl Totals {
    fn read() -> Option<Self> {
        let time = KernelStats::current().ok()?.total;
        let interrupts = time.irq_ms().unwrap_or(0) + time.softirq_ms().unwrap_or(0);
        Some(Self {
            busy: time.user_ms() + time.nice_ms() + time.system_ms() + interrupts,
            idle: time.idle_ms() + time.iowait_ms().unwrap_or(0),
            stolen: time.steal_ms().unwrap_or(0),
            cpu_stall: CpuPressure::current().ok().map(|pressure| pressure.some.total / 1000),
            io_stall: IoPressure::current().ok().map(|pressure| pressure.some.total / 1000),
        })
    }

    fn since(self, before: Self) -> HostSecond {
        let rise = |total: fn(Self) -> u64| total(self).saturating_sub(total(before));
        let stall = |total: fn(Self) -> Option<u64>| Some(total(self)?.saturating_sub(total(before)?));
        let (busy, idle, stolen_ms) = (rise(|it| it.busy), rise(|it| it.idle), rise(|it| it.stolen));
        HostSecond {
            busy_percent: 100 * busy / (busy + idle + stolen_ms).max(1),
            stolen_ms,
            cpu_stall_ms: stall(|it| it.cpu_stall),
            io_stall_ms: stall(|it| it.io_stall),
            ..HostSecond::default()
        }
    }
}

pub(crate) struct Host {
    began: Instant,
    /// At the start of each second.
    totals: Vec<Totals>,
    late: BTreeMap<u64, u64>,
}

impl Host {
    pub fn new() -> Self {
        Self { began: Instant::now(), totals: Vec::new(), late: BTreeMap::new() }
    }

    pub async fn watch(&mut self) -> Infallible {
        loop {
            self.read();
            let next = self.began + Duration::from_secs(self.totals.len() as u64);
            tokio::time::sleep_until(next.into()).await;
        }
    }

    fn read(&mut self) {
        self.totals.push(Totals::read().or(self.totals.last().copied()).unwrap_or_default());
    }

    /// Notes that `count` deliveries were due at `deadline`, and late.
    pub fn add_late(&mut self, deadline: Instant, count: u64) {
        *self.late.entry(deadline.saturating_duration_since(self.began).as_secs()).or_default() += count;
    }

    /// Adds the host's figures to the report of all teams.
    pub fn finish(mut self, report: &mut Report) {
        self.read();
        let at = |second: u64| self.totals[(second as usize).min(self.totals.len() - 1)];
        let figures = |second| at(second + 1).since(at(second));
        report.host =
            self.late.iter().map(|(&second, &late)| HostSecond { second, late, ..figures(second) }).collect();
        let stolen_ms = at(u64::MAX).since(at(0)).stolen_ms;
        report.driver.insert("host_stolen_s".to_owned(), stolen_ms as f64 / 1000.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_records_of_all_teams_are_laid_beside_their_second() {
        let mut host = Host::new();
        let totals = |(busy, idle, stolen)| Totals { busy, idle, stolen, ..Totals::default() };
        host.totals = [(0, 0, 0), (500, 1500, 0), (2000, 1500, 500), (2100, 3400, 500)].map(totals).into();
        for (millis, count) in [(1900, 3), (1000, 4), (2000, 1)] {
            host.add_late(host.began + Duration::from_millis(millis), count);
        }
        let mut report = Report::default();
        host.finish(&mut report);
        let rows = report.host.iter().map(|it| (it.second, it.late, it.busy_percent, it.stolen_ms));
        assert_eq!(Vec::from_iter(rows), [(1, 7, 75, 500), (2, 1, 5, 0)]);
    }
}
