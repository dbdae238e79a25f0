//! Runs one commit at a time beside the node's thread, and says when one is too slow for P6.

use std::io;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rille_core::Coders;
use rille_log::{Commit, Committed};
use tokio::sync::oneshot;

/// A record may wait for the running commit and then for its own, so two of these use up most of its 500 ms.
const SLOW: Duration = Duration::from_millis(200);
/// A disk that stays slow must not fill the log.
const WARNING_GAP: Duration = Duration::from_secs(10);
/// Coding this much takes no longer than waking another thread to do it during the fsync.
const QUICK_BYTES: usize = 1024;

pub struct Commits {
    thread: mpsc::Sender<(Commit, Coders, oneshot::Sender<Committed>)>,
    /// When the running commit started, and where its outcome will come.
    running: Option<(Instant, oneshot::Receiver<Committed>)>,
    warned: Option<Instant>,
}

impl Commits {
    /// Starts the thread, which ends with this value. Tokio's pool would take twice the system calls for a commit.
    pub fn new() -> io::Result<Self> {
        let (thread, commits) = mpsc::channel::<(Commit, Coders, oneshot::Sender<_>)>();
        std::thread::Builder::new().name("commit".into()).spawn(move || {
            for (commit, coders, outcome) in commits {
                let committed = commit.run();
                coders.run();
                let _ = outcome.send(committed);
            }
        })?;
        Ok(Self { thread, running: None, warned: None })
    }

    /// The commit counts as finished once its time-sensitive records are coded too.
    pub fn start(&mut self, commit: Commit, coders: Coders) {
        let (sender, outcome) = oneshot::channel();
        self.running = Some((Instant::now(), outcome));
        // If the thread has panicked, `finished` says so.
        let _ = self.thread.send((commit, coders.clone(), sender));
        if coders.bytes() > QUICK_BYTES {
            tokio::task::spawn_blocking(move || coders.run());
        }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    /// The outcome of the running commit. Without one it never returns. It may be cancelled.
    pub async fn finished(&mut self) -> Committed {
        let Some((started, outcome)) = &mut self.running else { return std::future::pending().await };
        let outcome = outcome.await.expect("a commit returns its errors, so a panic in it is a bug");
        let took = started.elapsed();
        self.running = None;
        if self.deserves_warning(Instant::now(), took) {
            let millis = took.as_millis();
            // Whatever freezes the process stops both threads, so no clock here can tell it from a slow fsync.
            tracing::warn!(
                "a commit took {millis} ms, which can make time-sensitive records late: \
                 the disk is slow, or this process was paused or short of CPU"
            );
        }
        outcome
    }

    fn deserves_warning(&mut self, now: Instant, took: Duration) -> bool {
        let deserves = took >= SLOW && self.warned.is_none_or(|warned| now >= warned + WARNING_GAP);
        if deserves {
            self.warned = Some(now);
        }
        deserves
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_slow_commits_are_warned_of_and_not_each_of_them() {
        let (mut commits, start) = (Commits::new().unwrap(), Instant::now());
        let warnings = [(0, 5), (1, 300), (2, 300), (11, 5), (12, 300)].map(|(second, millis)| {
            commits.deserves_warning(start + Duration::from_secs(second), Duration::from_millis(millis))
        });
        assert_eq!(warnings, [false, true, false, false, true]);
    }
}
