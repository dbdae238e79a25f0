//! Lets a node start on a disk that other programs have filled.

use std::io;

use rille_core::OpenError;
use rille_log::FsDisk;
use rille_types::NodeDir;

/// Repeats a step of a start that finds no room, for as long as the log of `dir` has some to give back.
pub fn with_reserve<T>(dir: &NodeDir, mut step: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let release = || {
        dir.log().is_dir()
            && FsDisk::open(dir.log()).and_then(|disk| rille_log::release_room(&disk)).unwrap_or(false)
    };
    loop {
        match step() {
            Err(error) if io_error(&error).is_some_and(rille_log::is_lack_of_room) && release() => {}
            outcome => return outcome,
        }
    }
}

fn io_error(error: &anyhow::Error) -> Option<&io::Error> {
    match error.downcast_ref() {
        Some(OpenError::Io(error) | OpenError::Log(rille_log::OpenError::Io(error))) => Some(error),
        _ => error.downcast_ref(),
    }
}
