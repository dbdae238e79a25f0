//! Has the API learn which callers have left during a stall, before the node acts for them.
//!
//! After a pause, frames, a commit's outcome and hang-ups are all there at once, and the driver would come first. It would release the
//! command, or confirm the claim, of a caller that has long given up.
//!
//! The node cannot tell a stall from its own sleep, so this costs something at most wake-ups. It is therefore done only while
//! a call is open that its caller can take back by leaving.

use std::sync::{Arc, Weak};
use std::time::Duration;

use rille_types::Time;
use rustix::time::{ClockId, clock_gettime};
use tokio::task::yield_now;

use crate::clock::Clock;

/// A caller that leaves less than this before its call takes effect may be too late.
const STALL: Duration = Duration::from_millis(20);
/// In each round Tokio takes up to 1,024 events, and runs every task that is ready. The end of a gRPC call passes three tasks, and
/// a node can have 2,048 connections with two events each.
const ROUNDS: usize = 7;
/// The rounds get at most one part in so many of the stall, in processor time. A flood of calls would otherwise hold up every frame.
const STALL_SHARE: u32 = 8;

/// Has the driver heed hang-ups for as long as it lives. A call takes one before the node can act for it.
#[derive(Clone, Default)]
pub struct Revocable(Arc<()>);

pub struct Hangups {
    clock: Clock,
    calls: Weak<()>,
    heeded: Time,
}

impl Hangups {
    /// Serves the calls that hold a clone of `first`, which must outlive this.
    pub fn new(clock: Clock, first: &Revocable) -> Self {
        Self { clock, calls: Arc::downgrade(&first.0), heeded: clock.now() }
    }

    /// Call it before giving the node frames or a commit's outcome. It returns at once if the last call was only just now.
    pub async fn heed(&mut self) {
        if self.calls.strong_count() == 1 {
            return;
        }
        let mut now = self.clock.now();
        if now > self.heeded + STALL {
            // A task takes its place behind the others, and the driver does not.
            let rounds = tokio::spawn(async {
                for _ in 0..ROUNDS {
                    yield_now().await;
                }
            });
            let end = thread_time() + (now - self.heeded) / STALL_SHARE;
            while !rounds.is_finished() && thread_time() < end {
                yield_now().await;
            }
            now = self.clock.now();
        }
        self.heeded = now;
    }
}

fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::Skew;

    /// Whether a task that is ready runs before the driver goes on, after a long stall.
    async fn runs_first(hangups: &mut Hangups) -> bool {
        hangups.heeded = Time::ZERO;
        let task = tokio::spawn(async {});
        hangups.heed().await;
        task.is_finished()
    }

    #[tokio::test]
    async fn tasks_go_first_only_while_a_call_can_be_taken_back() {
        let first = Revocable::default();
        let mut hangups = Hangups::new(Clock::start(Skew::default()), &first);
        assert!(!runs_first(&mut hangups).await);
        let call = first.clone();
        assert!(runs_first(&mut hangups).await);
        drop(call);
        assert!(!runs_first(&mut hangups).await);
    }
}
