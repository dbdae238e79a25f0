//! One `rille node` process.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use rille_client::Client;
use rille_scenario::NodeSpec;
use rille_types::{NodeDir, Time};
use rustix::process::{Pid, PidfdFlags, Signal, WaitId, WaitIdOptions, kill_process, pidfd_open, waitid};
use tokio::net::UnixStream;
use tokio::net::unix::pipe;
use tokio::time::sleep;

use crate::turns::DiskTurn;

/// The step in which starts and exits are timed.
const QUICK_POLL: Duration = Duration::from_millis(2);
/// How soon a node that has died by itself is noticed, where the kernel has no handles for processes.
const HEALTH_POLL: Duration = Duration::from_millis(500);
/// The lines of a dead node's output that its error quotes.
const LAST_WORDS: usize = 5;

/// A running node. Dropping it kills it.
pub(crate) struct NodeProcess {
    child: Child,
    output: PathBuf,
    turn: Option<DiskTurn>,
    pub launched: Instant,
}

impl NodeProcess {
    /// Starts a node whose clocks are as wrong as `spec` makes them by `now`. Its output goes to `node.log`.
    pub fn launch(dir: &NodeDir, spec: NodeSpec, turn: Option<&DiskTurn>, now: Time) -> Result<Self> {
        // The wall clock has gone on drifting while the node was off.
        let drift_ms = (now - Time::ZERO).as_secs_f64() * spec.drift_ppm / 1000.0;
        let output = dir.path().join("node.log");
        let mut command = crate::tether::command();
        command.arg("node").arg(dir.path());
        command.arg(format!("--clock-offset={}ms", spec.clock_offset_ms + drift_ms as i64));
        command.arg(format!("--clock-drift-ppm={}", spec.drift_ppm));
        if let Some(DiskTurn(file)) = turn {
            command.arg("--disk-turns").arg(file);
        }
        command.stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(File::options().create(true).append(true).open(&output)?);
        let launched = Instant::now();
        Ok(Self {
            child: command.spawn().context("cannot start a node")?,
            output,
            turn: turn.cloned(),
            launched,
        })
    }

    /// Launches a node before time 0, and waits until it serves.
    pub async fn start(dir: &NodeDir, spec: NodeSpec, turn: Option<&DiskTurn>) -> Result<Self> {
        let mut process = Self::launch(dir, spec, turn, Time::ZERO)?;
        tokio::select! {
            served = serving(dir) => served.map(|()| process),
            death = process.death() => Err(death),
        }
    }

    /// Waits for the process to end by itself, and says how it did.
    pub async fn death(&mut self) -> anyhow::Error {
        let status = loop {
            match self.child.try_wait() {
                Ok(None) if self.exit().await.is_ok() => {}
                Ok(None) => sleep(HEALTH_POLL).await,
                Ok(Some(status)) => break status,
                Err(error) => return error.into(),
            }
        };
        let output = std::fs::read_to_string(&self.output).unwrap_or_default();
        let lines: Vec<_> = output.lines().collect();
        anyhow!(
            "its process ended ({status}): {}",
            lines[lines.len().saturating_sub(LAST_WORDS)..].join("\n")
        )
    }

    /// Sleeps until the process has ended. To epoll its handle is like a pipe: it becomes readable.
    async fn exit(&self) -> Result<()> {
        let handle = pidfd_open(Pid::from_child(&self.child), PidfdFlags::NONBLOCK)?;
        Ok(pipe::Receiver::from_owned_fd_unchecked(handle)?.readable().await?)
    }

    /// Returns once every thread has stopped, so that none is in the middle of a write.
    pub async fn freeze(&self) -> Result<()> {
        let _turn = if let Some(turn) = &self.turn { Some(turn.hold().await?) } else { None };
        let pid = Pid::from_child(&self.child);
        kill_process(pid, Signal::STOP)?;
        // NOWAIT leaves an exit for `death` to collect, and a stop for the next call to see.
        let options =
            WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        while waitid(WaitId::Pid(pid), options)?.is_none() {
            sleep(QUICK_POLL).await;
        }
        Ok(())
    }

    pub fn thaw(&self) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), Signal::CONT)?)
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// Sends SIGKILL, and waits without holding up the team's thread: a node in an fsync is slow to go.
    pub async fn kill(mut self) -> Result<()> {
        self.child.kill()?;
        while self.child.try_wait()?.is_none() {
            sleep(QUICK_POLL).await;
        }
        Ok(())
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// Returns once the node in `dir` has answered a call.
pub(crate) async fn serving(dir: &NodeDir) -> Result<()> {
    // The client would wait too, but in steps too coarse to time a start.
    while UnixStream::connect(dir.socket()).await.is_err() {
        sleep(QUICK_POLL).await;
    }
    Client::new(dir.socket()).with_patience(Duration::MAX).status().await?;
    Ok(())
}
