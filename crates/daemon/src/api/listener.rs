//! The Unix socket that applications connect to.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use anyhow::Context;
use rille_types::NodeDir;
use rustix::fs::{Mode, fchmod};
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::net::UnixListener;

const OWNER_AND_GROUP: u32 = 0o660;
const BACKLOG: i32 = 1024;

/// Removes the socket's file when dropped.
pub struct SocketFile(PathBuf);

impl Drop for SocketFile {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

/// Listens in `dir`, of which `locked` is the locked handle.
pub fn listen(dir: &NodeDir, locked: &File) -> anyhow::Result<(UnixListener, SocketFile)> {
    let file = SocketFile(dir.socket());
    let listener = bind(&file, locked).with_context(|| format!("cannot listen at {}", file.0.display()))?;
    Ok((listener, file))
}

fn bind(SocketFile(path): &SocketFile, locked: &File) -> io::Result<UnixListener> {
    // We hold the lock, so a socket that is there already was left by a crash.
    let _ = fs::remove_file(path);
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    // Linux makes the file with the socket's own mode less the umask, so it is never open to others.
    fchmod(&socket, Mode::from_raw_mode(OWNER_AND_GROUP))?;
    // A socket's address holds only 107 bytes, so a deep directory is reached through its handle.
    let address = SockAddr::unix(path)
        .or_else(|_| SockAddr::unix(format!("/proc/self/fd/{}/{}", locked.as_raw_fd(), NodeDir::SOCKET)))?;
    socket.bind(&address)?;
    fs::set_permissions(path, Permissions::from_mode(OWNER_AND_GROUP))?;
    socket.listen(BACKLOG)?;
    socket.set_nonblocking(true)?;
    UnixListener::from_std(socket.into())
}
