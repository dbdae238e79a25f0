//! The programs that `serve` and `sub` run.

use std::ffi::OsString;
use std::fs::{File, Metadata};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use procfs::process::{FDPermissions, FDTarget, Process, Stat, all_processes};
use rille_client::clock;
use rille_types::MAX_RECORD_BYTES;
use rustix::fs::{MemfdFlags, memfd_create};
use tokio::io::AsyncReadExt;
use tokio::process::{Child, ChildStdout, Command};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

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
    /// Jobs that the program has left in the background are not.
    pub async fn whole(&mut self, deadline: Duration) -> Result<Vec<u8>> {
        let (exited, mut pause) = (Instant::now(), FIRST_PAUSE);
        let inode = File::from(self.pipe.as_fd().try_clone_to_owned()?).metadata()?.ino();
        // A reply that is any longer is refused.
        let mut limited = (&mut self.pipe).take(MAX_RECORD_BYTES as u64 + 1);
        while timeout(pause, limited.read_to_end(&mut self.bytes)).await.ok().transpose()?.is_none() {
            let is_early = exited.elapsed() < START_TIME;
            let Some(filter) = spawn_blocking(move || possible_filter(inode, is_early)).await? else {
                limited.set_limit(rustix::io::ioctl_fionread(limited.get_ref())?);
                limited.read_to_end(&mut self.bytes).await?;
                break;
            };
            let left = deadline.saturating_sub(clock::now());
            if left.is_zero() {
                bail!("{filter} may still have some of the output; send that of background jobs elsewhere");
            }
            pause = left.min(START_TIME).min(pause * 2);
        }
        Ok(std::mem::take(&mut self.bytes))
    }

    /// Drops all further output, since a job would die of its next line if nobody read it.
    pub fn discard_rest(mut self) {
        tokio::spawn(async move { tokio::io::copy(&mut self.pipe, &mut tokio::io::sink()).await });
    }
}

/// Names a process that writes to the pipe `output`, and may be fed by a program that has exited. `None` if all are jobs.
fn possible_filter(output: u64, is_early: bool) -> Option<String> {
    let processes: Vec<_> = all_processes().into_iter().flatten().flatten().filter_map(Writer::of).collect();
    let mut writers = processes.iter().filter(|process| process.pipes.contains(&output)).peekable();
    if writers.peek().is_none() {
        return Some("another user's process".into());
    }
    writers.find(|process| process.may_be_fed(&processes, is_early)).map(|it| format!("{:?}", it.name))
}

/// Every job inherits such a file, as when a supervisor logs through a named pipe.
fn is_open_here(file: &Metadata) -> bool {
    let own = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    own.flat_map(|fd| fd.path().metadata()).any(|it| (it.dev(), it.ino()) == (file.dev(), file.ino()))
}

struct Writer {
    name: String,
    /// When it started, and its number.
    age: (u64, i32),
    is_asleep: bool,
    /// The inodes of those that it can write to.
    pipes: Vec<u64>,
    /// The inode of its standard input, if that is a pipe without a name.
    input: Option<u64>,
    /// The descriptors that may be a named pipe which it reads, or a socket as its standard input.
    other_inputs: Vec<i32>,
}

impl Writer {
    fn of(process: Process) -> Option<Self> {
        let Stat { comm: name, starttime, pid, state, .. } = process.stat().ok()?;
        let (mut pipes, mut input, mut other_inputs) = (Vec::new(), None, Vec::new());
        for fd in process.fd().ok()?.flatten() {
            match fd.target {
                FDTarget::Pipe(inode) if fd.mode().contains(FDPermissions::WRITE) => pipes.push(inode),
                FDTarget::Pipe(inode) if fd.fd == 0 => input = Some(inode),
                FDTarget::Socket(_) if fd.fd == 0 => other_inputs.push(fd.fd),
                FDTarget::Path(_) if fd.mode().contains(FDPermissions::READ) => other_inputs.push(fd.fd),
                _ => {}
            }
        }
        Some(Self { name, age: (starttime, pid), is_asleep: state == 'S', pipes, input, other_inputs })
    }

    /// Whether the program may have written to it, or to an earlier stage of its pipeline.
    fn may_be_fed(&self, all: &[Self], is_early: bool) -> bool {
        let file = |fd| std::fs::metadata(format!("/proc/{}/fd/{fd}", self.age.1));
        let is_stream = |it: &Metadata| it.file_type().is_fifo() || it.file_type().is_socket();
        is_early && !self.is_asleep
            || self.other_inputs.iter().flat_map(file).any(|it| is_stream(&it) && !is_open_here(&it))
            || self.input.is_some_and(|pipe| {
                // In `job | tee &` the job starts first, and the program never writes to that pipe.
                let mut stages =
                    all.iter().filter(|it| it.age < self.age && it.pipes.contains(&pipe)).peekable();
                stages.peek().is_none() || stages.any(|stage| stage.may_be_fed(all, is_early))
            })
    }
}
