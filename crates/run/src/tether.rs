//! Ties a node's life to the runner's, so that not even SIGKILL leaves one behind.

use std::os::unix::process::CommandExt;
use std::process::Command;

use anyhow::{Result, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};

/// A command for this program, to be killed when the calling thread ends. Add its arguments.
///
/// Only the child can ask the kernel for that. Asking between `fork` and `exec` would copy the runner's page
/// tables at every boot and stall all its teams, so the child starts as `rille tether` instead.
pub(crate) fn command() -> Command {
    // Still this very program if its file is replaced during a run, as by a rebuild.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("rille").args(["tether", &std::process::id().to_string()]);
    // Ctrl-C is for the runner, which takes the nodes down in order.
    command.process_group(0);
    command
}

/// Makes this process die with its parent, `runner`. The hidden command `tether` calls this first.
pub fn tether(runner: u32) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(std::os::unix::process::parent_id() == runner, "the runner has already ended");
    // `top` would otherwise call it "exe".
    Ok(rustix::thread::set_name(c"rille")?)
}
