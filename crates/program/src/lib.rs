//! What Rille's programs share: their log, safe printing, and the signals that end them.

pub mod logging;
pub mod terminal;

use std::fmt::Display;
use std::io::{self, Write};
use std::process::ExitCode;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Reads the command line. A wrong one ends the program with status 2.
pub fn arguments<Arguments: clap::Parser>() -> Arguments {
    Arguments::try_parse().unwrap_or_else(|error| {
        // Its context repeats what was typed. Help has none.
        if error.context().next().is_none() {
            error.exit();
        }
        note(terminal::safe_lines(&error).trim_end());
        std::process::exit(error.exit_code())
    })
}

/// Raises the limit on open files as far as it may go, and gives it.
pub fn raise_file_limit() -> u64 {
    let maximum = getrlimit(Resource::Nofile).maximum;
    // Where that is forbidden, the limit stays.
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

/// Lets this program learn how its children end. One that inherits an ignored or blocked SIGCHLD cannot. Call it before any thread starts.
#[allow(unsafe_code)]
pub fn heed_children() {
    let mut signals = std::mem::MaybeUninit::uninit();
    // SAFETY: no handler is set, and `sigemptyset` initialises the set.
    unsafe {
        libc::signal(libc::SIGCHLD, libc::SIG_DFL);
        libc::sigemptyset(signals.as_mut_ptr());
        libc::sigaddset(signals.as_mut_ptr(), libc::SIGCHLD);
        libc::sigprocmask(libc::SIG_UNBLOCK, signals.as_ptr(), std::ptr::null_mut());
    }
}

/// Says why the program ends.
pub fn failure(error: anyhow::Error) -> ExitCode {
    note(terminal::safe_lines(format_args!("error: {error:#}")));
    ExitCode::FAILURE
}

/// Writes a line on standard error. If that fails, `eprintln!` would end the program with another status.
pub fn note(line: impl Display) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// Writes a line on standard output, and goes on if that fails.
pub fn say(line: impl Display) {
    note_unprinted(writeln!(io::stdout(), "{line}"));
}

/// Takes the outcome of printing an answer that the exit status gives too. A failure must not change that status.
pub fn note_unprinted(printed: io::Result<()>) {
    if let Some(error) = printed.err().filter(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        note(format_args!("warning: cannot print the answer: {error}"));
    }
}

/// Starts to catch SIGINT and SIGTERM. The future is ready once one has come.
pub fn interruption() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// The same for SIGHUP too, unless the program was started to ignore that, as by `nohup`.
pub fn interruption_or_hangup() -> io::Result<impl Future<Output = ()>> {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let ignored =
        status.lines().find_map(|line| u64::from_str_radix(line.strip_prefix("SigIgn:")?.trim(), 16).ok());
    let is_ignored = ignored.is_some_and(|signals| signals & 1 == 1);
    let hangup = (!is_ignored).then(|| signal(SignalKind::hangup())).transpose()?;
    let interrupted = interruption()?;
    Ok(async move {
        tokio::select! {
            () = interrupted => {}
            Some(()) = async { hangup?.recv().await } => {}
        }
    })
}
