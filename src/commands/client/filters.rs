//! Tells the filters that may still have some of an ended program's output from the jobs that it has left in the background.

use std::fs::Metadata;
use std::os::unix::fs::{FileTypeExt, MetadataExt};

use procfs::process::{FDPermissions, FDTarget, Process, Stat, all_processes};

/// Names a process that writes to the pipe `output`, and may be fed by a program that has exited. `None` if all are jobs.
pub fn possible_filter(output: u64, is_early: bool) -> Option<String> {
    let processes: Vec<_> = all_processes().into_iter().flatten().flatten().filter_map(Writer::of).collect();
    let mut writers = processes.iter().filter(|process| process.pipes.contains(&output)).peekable();
    if writers.peek().is_none() {
        return Some("another user's process".into());
    }
    writers
        .find(|process| process.may_be_fed(&processes, is_early, &mut Vec::new()))
        .map(|it| format!("{:?}", it.name))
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
    /// The descriptors and inodes of the pipes without a name that it can read.
    inputs: Vec<(i32, u64)>,
    /// The descriptors that may be a named pipe which it reads, or a socket as its standard input.
    other_inputs: Vec<i32>,
}

impl Writer {
    fn of(process: Process) -> Option<Self> {
        let Stat { comm: name, starttime, pid, state, .. } = process.stat().ok()?;
        let (mut pipes, mut inputs, mut other_inputs) = (Vec::new(), Vec::new(), Vec::new());
        for fd in process.fd().ok()?.flatten() {
            match fd.target {
                FDTarget::Pipe(inode) if fd.mode().contains(FDPermissions::WRITE) => pipes.push(inode),
                FDTarget::Pipe(inode) => inputs.push((fd.fd, inode)),
                FDTarget::Socket(_) if fd.fd == 0 => other_inputs.push(fd.fd),
                FDTarget::Path(_) if fd.mode().contains(FDPermissions::READ) => other_inputs.push(fd.fd),
                _ => {}
            }
        }
        Some(Self { name, age: (starttime, pid), is_asleep: state == 'S', pipes, inputs, other_inputs })
    }

    /// Whether the program may have written to it, or to an earlier stage of its pipeline.
    fn may_be_fed(&self, all: &[Self], is_early: bool, asked: &mut Vec<i32>) -> bool {
        if asked.contains(&self.age.1) {
            return false;
        }
        asked.push(self.age.1);
        let file = |fd: &i32| std::fs::metadata(format!("/proc/{}/fd/{fd}", self.age.1));
        let is_stream = |it: &Metadata| it.file_type().is_fifo() || it.file_type().is_socket();
        is_early && !self.is_asleep
            || self.other_inputs.iter().flat_map(file).any(|it| is_stream(&it) && !is_open_here(&it))
            || self.inputs.iter().any(|&(fd, pipe)| {
                // In `job | tee &` the job starts first, and the program never writes to that pipe. `<(job)` starts last.
                let is_stage = |it: &&Self| (fd != 0 || it.age < self.age) && it.pipes.contains(&pipe);
                let mut stages = all.iter().filter(is_stage).peekable();
                let is_inherited = fd != 0 && file(&fd).is_ok_and(|it| is_open_here(&it));
                !is_inherited
                    && (stages.peek().is_none() || stages.any(|stage| stage.may_be_fed(all, is_early, asked)))
            })
    }
}
