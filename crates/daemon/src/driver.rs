//! The loop that feeds the node with frames, timers and finished commits.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use rille_claims::Handover;
use rille_core::Legacy;
use rille_log::Committed;
use rille_types::Time;

use crate::boot::Boot;
use crate::clock::Alarm;
use crate::commits::Commits;
use crate::directory::Identity;
use crate::growth::Growth;
use crate::hangups::Hangups;
use crate::heap;
use crate::link::Link;
use crate::revisions::Uptake;
use crate::shared::Shared;

/// A flood of datagrams must leave room for timers and applications.
const FRAMES_PER_TURN: usize = 64;
/// A disk that keeps failing would otherwise use up boots as fast as it can fail.
pub const REOPEN_PAUSE: Duration = Duration::from_millis(500);
/// The commit that is running when the signal comes, and one for what was staged meanwhile.
const COMMITS_WHILE_STOPPING: usize = 2;

pub struct Driver {
    shared: Arc<Shared>,
    link: Link,
    alarm: Alarm,
    commits: Commits,
    hangups: Hangups,
    trim_at: Time,
    growth: Growth,
    revisions: Uptake,
    link_problems: Vec<String>,
}

/// How a boot came to its end.
enum End {
    Exit(Exit),
    CommitFailed(io::Error),
    /// Its nonces were about to run out.
    WornOut,
}

/// What a turn has left to do.
struct Turn {
    /// When to come again.
    wake_at: Time,
    /// Whether frames may still be waiting.
    more_frames: bool,
    is_worn_out: bool,
}

/// Why the driver has returned.
pub enum Exit {
    Stopped,
    /// The team has grown or has a new revision.
    Changed(Box<Identity>, Option<Handover>, Option<Legacy>),
}

impl Driver {
    pub fn new(shared: Arc<Shared>, link: Link) -> io::Result<Self> {
        let (alarm, commits) = (Alarm::new(shared.clock)?, Commits::new()?);
        Ok(Self {
            revisions: Uptake::new(&shared.identity),
            hangups: Hangups::new(shared.clock, &shared.revocable),
            shared,
            link,
            alarm,
            commits,
            trim_at: Time::ZERO,
            growth: Growth::default(),
            link_problems: Vec::new(),
        })
    }

    /// Drives one boot after another, until `stop` or until the team changes.
    pub async fn run(mut self, mut stop: Pin<&mut impl Future<Output = ()>>) -> anyhow::Result<Exit> {
        self.show_problems();
        let exit = loop {
            match self.drive_boot(stop.as_mut()).await? {
                End::Exit(exit) => break exit,
                End::CommitFailed(error) => {
                    tracing::error!("a commit failed, so the node starts a new boot: {error}");
                    self.shared
                        .end_boot(format!("a commit failed, and the node is reopening its log: {error}"));
                }
                End::WornOut => {
                    tracing::info!("this boot's nonces are running out, so the node starts a new one");
                    self.shared.end_boot("the node is reopening its log, after four years".to_owned());
                }
            }
            tokio::select! {
                () = self.reopen() => {}
                () = &mut stop => break Exit::Stopped,
            }
        };
        let reason = match exit {
            Exit::Stopped => "the node is stopping",
            Exit::Changed(..) => "the team has changed, and the node is reopening its log",
        };
        self.shared.end_boot(reason.to_owned());
        Ok(exit)
    }

    async fn drive_boot(&mut self, mut stop: Pin<&mut impl Future<Output = ()>>) -> anyhow::Result<End> {
        loop {
            self.hangups.heed().await;
            let Turn { wake_at, more_frames, is_worn_out } = self.turn();
            let problems = (self.growth.problem.clone(), self.revisions.problem.clone());
            let grown = self.growth.take_up(&self.shared)?;
            if let Some(changed) = self.revisions.take_up(&self.shared, grown.as_ref()).or(grown) {
                // The next boot finds out by itself whether the disk works.
                if let Err(error) = self.finish_commits().await {
                    tracing::error!("a commit failed: {error}");
                }
                let handover = self.shared.with_boot(|boot, _| boot.node.handover()).unwrap_or(None);
                let legacy = self.shared.with_boot(|boot, _| boot.node.leave_legacy()).ok();
                return Ok(End::Exit(Exit::Changed(Box::new(changed), handover, legacy)));
            } else if (&self.growth.problem, &self.revisions.problem) != (&problems.0, &problems.1) {
                self.show_problems();
            }
            if is_worn_out {
                return Ok(self.finish_commits().await.map_or_else(End::CommitFailed, |()| End::WornOut));
            }
            if more_frames {
                tokio::task::yield_now().await;
            }
            tokio::select! {
                () = self.shared.input_given() => {}
                ready = self.link.readable() => ready?,
                rang = self.alarm.ring_at(wake_at) => rang?,
                outcome = self.commits.finished() => {
                    if let Err(error) = self.take_outcome(outcome).await {
                        return Ok(End::CommitFailed(error));
                    }
                }
                () = &mut stop => return Ok(self.finish_commits().await.map(|()| End::Exit(Exit::Stopped))?),
            }
        }
    }

    /// Takes in waiting frames, then does all that the node asks for.
    fn turn(&mut self) -> Turn {
        let Self { shared, link, commits, .. } = self;
        let clock = shared.clock;
        let turn = |boot: &mut Boot, now| {
            link.look_after(now);
            let more_frames = (0..FRAMES_PER_TURN).all(|_| link.receive(clock.now(), &mut boot.node));
            // A link may be faster than the node, which then stays due.
            let frames = std::iter::from_fn(|| boot.node.poll_frame(clock.now())).take(FRAMES_PER_TURN);
            let more_frames =
                frames.inspect(|frame| link.send(now, frame)).count() == FRAMES_PER_TURN || more_frames;
            if let Some(commit) = boot.node.poll_commit(clock.now(), clock.wall_ms()) {
                commits.start(commit, boot.node.coders());
            }
            boot.hand_out_notices();
            let wake_at = boot.node.poll_at().min(link.next_look());
            (now, Turn { wake_at, more_frames, is_worn_out: boot.node.is_worn_out(now) })
        };
        let (now, next) = shared.with_boot(turn).expect("only the driver ends a boot");
        if let Some(problems) = link.changed_problems() {
            self.link_problems = problems;
            self.show_problems();
        }
        self.shared.end_turn();
        if self.trim_at <= now {
            heap::trim();
            self.trim_at = now + heap::TRIM_PERIOD;
        }
        next
    }

    fn show_problems(&self) {
        let problems = self.link_problems.iter().chain(&self.growth.problem).chain(self.revisions.problems());
        self.shared.set_link_problems(problems.cloned().collect());
    }

    async fn take_outcome(&mut self, outcome: Committed) -> io::Result<()> {
        self.hangups.heed().await;
        let take = |boot: &mut Boot, now| boot.node.handle_commit(now, outcome);
        self.shared.with_boot(take).expect("only the driver ends a boot")
    }

    /// Lets the writes that were accepted before a stop be saved and answered, and saves the acknowledgements that the node carries.
    async fn finish_commits(&mut self) -> io::Result<()> {
        let _ = self.shared.with_boot(|boot, now| boot.node.flush(now));
        for _ in 0..COMMITS_WHILE_STOPPING {
            self.turn();
            if self.commits.is_running() {
                let outcome = self.commits.finished().await;
                self.take_outcome(outcome).await?;
            }
        }
        let _ = self.shared.with_boot(|boot, _| boot.hand_out_notices());
        Ok(())
    }

    async fn reopen(&self) {
        for attempt in 0u64.. {
            tokio::time::sleep(REOPEN_PAUSE).await;
            let Err(error) = self.shared.start_proven_boot().await else {
                return tracing::info!("the log is open again");
            };
            let reason = format!("the node is down after a failed commit, and keeps trying: {error:#}");
            if attempt == 0 {
                tracing::error!("{reason}");
            }
            self.shared.end_boot(reason);
        }
    }
}
