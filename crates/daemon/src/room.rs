//! Lets a node start on a disk that other programs have filled.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rille_core::OpenError;
use rille_log::FsDisk;
use rille_types::NodeDir;

use crate::api;

const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// Repeats a step of a start that finds no room, for as long as the log of `dir` has some to give back.
pub fn with_reserve<T>(dir: &NodeDir, mut step: impl FnMut() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let release = || {
        dir.log().is_dir()
            && FsDisk::open(dir.log()).and_then(|disk| rille_log::release_room(&disk)).unwrap_or(false)
    };
    loop {
        match step() {
            Err(error) if is_lack(&error) && release() => {}
            outcome => return outcome,
        }
    }
}

/// Makes a socket that a start had to do without, and keeps its file for as long as this runs.
pub async fn serve_once_there_is_room(server: Arc<api::Server>, socket: PathBuf) {
    loop {
        tokio::time::sleep(RETRY_PAUSE).await;
        // A full disk can take long to refuse.
        let path = socket.clone();
        if let Ok(Ok((listener, _file))) = tokio::task::spawn_blocking(move || api::listen(&path)).await {
            server.add(listener);
            tracing::info!("serving at {} too", socket.display());
            return std::future::pending().await;
        }
    }
}

pub fn is_lack(error: &anyhow::Error) -> bool {
    io_error(error).is_some_and(rille_log::is_lack_of_room)
}

fn io_error(error: &anyhow::Error) -> Option<&io::Error> {
    match error.downcast_ref() {
        Some(OpenError::Io(error) | OpenError::Log(rille_log::OpenError::Io(error))) => Some(error),
        _ => error.downcast_ref(),
    }
}
