//! The node's clocks, and an alarm on them.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, SystemTime};
use std::{fs, io};

use rille_types::Time;
use rustix::time::{
    ClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, clock_gettime,
    timerfd_create, timerfd_settime,
};
use tokio::net::unix::pipe;

use crate::steady::Reading;

/// Makes a node's clocks wrong on purpose, so that nodes on one host disagree as real robots do.
#[derive(Clone, Copy, Debug, Default)]
pub struct Skew {
    /// Added to the wall clock.
    pub offset_micros: i64,
    /// How fast both clocks run, in parts per million above the host's.
    pub drift_ppm: f64,
}

/// The [steady clock](crate::steady) and the wall clock, each with the [`Skew`].
#[derive(Clone, Copy)]
pub struct Clock {
    started_micros: u64,
    offset_micros: i64,
    drift: f64,
}

/// One moment on the node's clock, and on the host's wall clock without the [`Skew`].
#[derive(Clone, Copy)]
pub struct Instant {
    pub time: Time,
    pub unix_micros: i64,
}

fn host_micros() -> u64 {
    Reading::now().steady
}

impl Clock {
    pub fn start(skew: Skew) -> Self {
        Self { started_micros: host_micros(), offset_micros: skew.offset_micros, drift: skew.drift_ppm / 1e6 }
    }

    pub fn now(&self) -> Time {
        self.now_and_suspended().0
    }

    /// Also gives how much of that time the host has spent in suspend.
    pub fn now_and_suspended(&self) -> (Time, Duration) {
        let Reading { steady, suspended, .. } = Reading::now();
        (Time(steady.saturating_add_signed(self.gained_micros(steady))), Duration::from_micros(suspended))
    }

    pub fn suspended(&self) -> Duration {
        self.now_and_suspended().1
    }

    /// The same in all processes whose [`now`](Self::now) is the same clock, if the kernel tells.
    pub fn name(&self) -> Option<u64> {
        let mut hasher = DefaultHasher::new();
        fs::read("/proc/sys/kernel/random/boot_id").ok()?.hash(&mut hasher);
        // A container may have clocks of its own, and a drift starts anew with each process.
        fs::read("/proc/self/timens_offsets").ok().hash(&mut hasher);
        (self.drift != 0.0).then_some(self.started_micros).hash(&mut hasher);
        Some(hasher.finish())
    }

    /// The wall clock is read first, so a delay between the reads puts its times later on the node's clock, never earlier.
    pub fn instant(&self) -> Instant {
        let wall = clock_gettime(ClockId::Realtime);
        Instant { unix_micros: wall.tv_sec * 1_000_000 + wall.tv_nsec / 1000, time: self.now() }
    }

    /// Unix time. A clock set before 1970 reads zero.
    pub fn wall_ms(&self) -> u64 {
        let host = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let error = self.offset_micros.saturating_add(self.gained_micros(host_micros()));
        host.saturating_add_signed(error) / 1000
    }

    /// What the host's `CLOCK_BOOTTIME` reads at `time`, in microseconds. Timers go by that.
    fn on_host(&self, time: Time) -> u64 {
        Reading::now().boot_time_at(self.without_drift(time))
    }

    /// The same for an expiry, which clients must not see late even if that clock is slowed.
    pub fn expiry_on_host(&self, time: Time) -> u64 {
        Reading::now().least_boot_time_at(self.without_drift(time))
    }

    fn without_drift(&self, time: Time) -> u64 {
        let gained = time.0.saturating_sub(self.started_micros) as f64 * self.drift / (1.0 + self.drift);
        time.0.saturating_add_signed(-(gained as i64))
    }

    fn gained_micros(&self, host: u64) -> i64 {
        ((host - self.started_micros) as f64 * self.drift) as i64
    }
}

/// Wakes the driver. Tokio's timers are up to 2 ms late and stop during suspend, so this is a timerfd, to which
/// the thread's timer slack does not apply.
pub struct Alarm {
    /// To epoll a timerfd is like a pipe: it becomes readable.
    timer: pipe::Receiver,
    clock: Clock,
    set_for: Option<Time>,
}

impl Alarm {
    pub fn new(clock: Clock) -> io::Result<Self> {
        let timer = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        Ok(Self { timer: pipe::Receiver::from_owned_fd_unchecked(timer)?, clock, set_for: None })
    }

    /// Returns at `time`, or now and then earlier. It may be cancelled.
    pub async fn ring_at(&mut self, time: Time) -> io::Result<()> {
        if self.set_for != Some(time) {
            // A value of zero would switch the timer off.
            let at = Duration::from_micros(self.clock.on_host(time).max(1));
            let once = Itimerspec {
                it_interval: Timespec::default(),
                it_value: Timespec { tv_sec: at.as_secs() as i64, tv_nsec: at.subsec_nanos().into() },
            };
            timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)?;
            self.set_for = Some(time);
        }
        self.timer.readable().await?;
        // Setting the timer again resets its count, so tokio is told that it has been read without a read.
        let _ = self.timer.try_io(|| io::Result::<()>::Err(io::ErrorKind::WouldBlock.into()));
        self.set_for = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drifting_instant_maps_back_to_the_host() {
        let clock = Clock { started_micros: 5_000_000, offset_micros: 0, drift: 40e-6 };
        let host = 3_605_000_000;
        assert_eq!(clock.gained_micros(host), 144_000);
        assert!(clock.without_drift(Time(host + 144_000)).abs_diff(host) <= 1);
    }

    #[test]
    fn an_offset_before_1970_reads_zero() {
        assert_eq!(Clock::start(Skew { offset_micros: i64::MIN, drift_ppm: 0.0 }).wall_ms(), 0);
    }

    #[tokio::test]
    async fn the_alarm_rings_again_and_for_times_past() {
        let clock = Clock::start(Skew::default());
        let mut alarm = Alarm::new(clock).unwrap();
        for _ in 0..3 {
            let time = clock.now() + Duration::from_millis(2);
            alarm.ring_at(time).await.unwrap();
            // It may ring early, but not again and again.
            if clock.now() < time {
                alarm.ring_at(time).await.unwrap();
            }
            assert!(clock.now() >= time);
            alarm.ring_at(Time::ZERO).await.unwrap();
        }
    }
}
