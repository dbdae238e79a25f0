//! The programs that `serve` and `sub` run.

use std::ffi::OsString;
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rille_client::clock;
use rille_types::MAX_RECORD_BYTES;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::io::AsyncReadExt;
use tokio::process::{Child, ChildStdout, Command};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::filters::possible_filter;

/// How long after a program's exit its output may stay open before the cause is sought. Each further pause is twice as long.
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// How long a process that never sleeps may take to set up its input.
const START_TIME: Duration = Duration::from_secs(1);

/// Starts the program `words[0]`. All of its input is there from the start, so it gets no part of that if this process is killed.
pub fn start(
    words: &[OsString],
    input: &[u8],
    set_up: impl FnOnce(&mut Command) -> &mut Command,
) -> Result<Child> {
    let stdin = File::from(memfd_create("input", MemfdFlags::CLOEXEC)?);
    stdin.write_all_at(input, 0)?;
    let mut command = Command::new(&words[0]);
    let started = set_up(command.args(&words[1..]).stdin(stdin)).spawn();
    started.with_context(|| format!("cannot run {}", words[0].display()))
}

pub fn demand_success(status: ExitStatus) -> Result<()> {
    ensure!(status.success(), "the program has failed ({status})");
    Ok(())
}

/// What a program has printed, and the pipe that may bring more.
pub struct Printed {
    bytes: Vec<u8>,
    pipe: ChildStdout,
}

impl Printed {
    /// Reads a program's piped output until it exits.
    pub async fn until_exit(mut program: Child) -> Result<(Self, ExitStatus)> {
        let mut printed = Self { bytes: Vec::new(), pipe: program.stdout.take().expect("it is piped") };
        loop {
            tokio::select! {
                status = program.wait() => return Ok((printed, status?)),
                Ok(1..) = printed.pipe.read_buf(&mut printed.bytes) => {}
            }
        }
    }

    /// All of the output. Filters such as `tee` may pass some on after the exit, and are waited for until `deadline`.
    /// Jobs that the program has left in the background are not. Also returns whether one of those can still print.
    pub async fn whole(&mut self, deadline: Duration) -> Result<(Vec<u8>, bool)> {
        let (exited, mut pause) = (Instant::now(), FIRST_PAUSE);
        let inode = File::from(self.pipe.as_fd().try_clone_to_owned()?).metadata()?.ino();
        // A reply that is any longer is refused.
        let mut limited = (&mut self.pipe).take(MAX_RECORD_BYTES as u64 + 1);
        while timeout(pause, limited.read_to_end(&mut self.bytes)).await.ok().transpose()?.is_none() {
            let is_early = exited.elapsed() < START_TIME;
            let Some(filter) = spawn_blocking(move || possible_filter(inode, is_early)).await? else {
                limited.set_limit(rustix::io::ioctl_fionread(limited.get_ref())?);
                limited.read_to_end(&mut self.bytes).await?;
                return Ok((std::mem::take(&mut self.bytes), !self.has_ended()?));
            };
            let left = deadline.saturating_sub(clock::now());
            if left.is_zero() {
                bail!("{filter} may still have some of the output; send that of background jobs elsewhere");
            }
            pause = left.min(START_TIME).min(pause * 2);
        }
        Ok((std::mem::take(&mut self.bytes), false))
    }

    /// Whether the pipe is empty, and nobody has it open for writing.
    fn has_ended(&self) -> Result<bool> {
        let mut pipe = [PollFd::new(&self.pipe, PollFlags::IN)];
        poll(&mut pipe, Some(&Timespec::default()))?;
        Ok(pipe[0].revents() == PollFlags::HUP)
    }

    /// Drops all further output, since a job would die of its next line if nobody read it. Says so if there is any.
    pub fn discard_rest(mut self) {
        tokio::spawn(async move {
            if self.pipe.read_u8().await.is_ok() {
                rille_program::note(format_args!(
                    "warning: a background job has printed after the reply, which lacks that output"
                ));
            }
            tokio::io::copy(&mut self.pipe, &mut tokio::io::sink()).await
        });
    }
}
