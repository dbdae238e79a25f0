//! The Unix sockets that applications connect to.

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::{Mode, fchmod};
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::net::UnixListener;

const OWNER_AND_GROUP: u32 = 0o660;
const BACKLOG: i32 = 1024;

/// Removes the socket's file when dropped, unless the disk has no other inode for the next start's.
pub struct SocketFile {
    path: PathBuf,
    /// Its device and inode. The path may come to lead into a directory that was moved back, where a removal would erase the
    /// sign of that.
    identity: Option<(u64, u64)>,
}

fn identity_of(path: &Path) -> Option<(u64, u64)> {
    fs::symlink_metadata(path).ok().map(|found| (found.dev(), found.ino()))
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        let is_needed =
            rustix::fs::statvfs(&self.path).is_ok_and(|disk| disk.f_files > 0 && disk.f_favail == 0);
        if !is_needed && identity_of(&self.path) == self.identity {
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// Listens at `path`. It replaces a socket that a crash has left there, and nothing else.
pub fn listen(path: &Path) -> anyhow::Result<(UnixListener, SocketFile)> {
    let listener = bind(path).with_context(|| format!("cannot listen at {}", path.display()))?;
    Ok((listener, SocketFile { path: path.to_owned(), identity: identity_of(path) }))
}

fn bind(path: &Path) -> anyhow::Result<UnixListener> {
    let path = &std::path::absolute(path)?;
    let (directory, name) = path.parent().zip(path.file_name()).context("it has no file name")?;
    // A socket's address holds only 107 bytes, so a deep directory is reached through its handle.
    let directory = File::open(directory)?;
    let by_handle = Path::new("/proc/self/fd").join(directory.as_raw_fd().to_string()).join(name);
    let address = SockAddr::unix(path).or_else(|_| SockAddr::unix(by_handle))?;

    if let Ok(found) = fs::symlink_metadata(path) {
        ensure!(found.file_type().is_socket(), "a file that is not a socket is there already");
        let probe = new_socket()?.connect(&address);
        let is_dead = probe.is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock);
        ensure!(is_dead, "another process listens there");
        fs::remove_file(path)?;
    }
    let socket = new_socket()?;
    // Linux makes the file with the socket's own mode less the umask, so it is never open to others.
    fchmod(&socket, Mode::from_raw_mode(OWNER_AND_GROUP))?;
    socket.bind(&address)?;
    fs::set_permissions(path, Permissions::from_mode(OWNER_AND_GROUP))?;
    socket.listen(BACKLOG)?;
    Ok(UnixListener::from_std(socket.into())?)
}

fn new_socket() -> io::Result<Socket> {
    Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)
}
