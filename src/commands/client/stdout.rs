//! Standard output for lines that must not be lost in the kernel's buffers.

#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, ErrorKind, IsTerminal, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::time::{Duration, Instant};

/// The kernel has no event for an empty buffer. The pauses between looks are this share of the wait so far, up to a limit.
const PAUSES_IN_WAIT: u32 = 8;
const LONGEST_PAUSE: Duration = Duration::from_millis(50);

pub struct Stdout {
    file: File,
    kind: Kind,
}

#[derive(PartialEq)]
enum Kind {
    Pipe,
    SocketOrTerminal,
    File,
    Device,
}

impl Stdout {
    pub fn open() -> io::Result<Self> {
        let file = File::from(io::stdout().as_fd().try_clone_to_owned()?);
        let kind = match file.metadata()?.file_type() {
            kind if kind.is_fifo() => Kind::Pipe,
            kind if kind.is_socket() || file.is_terminal() => Kind::SocketOrTerminal,
            kind if kind.is_file() => Kind::File,
            _ => Kind::Device,
        };
        Ok(Self { file, kind })
    }

    /// Ends the line that a kill or a power cut may have left in a file.
    pub fn end_cut_line(&self) -> io::Result<()> {
        let is_cut = self.kind == Kind::File && self.ends_within_line().unwrap_or(false);
        if is_cut { self.write(b"\n") } else { Ok(()) }
    }

    /// It fails for a file that this user may not read.
    fn ends_within_line(&self) -> io::Result<bool> {
        let (file, mut last) = (File::open(format!("/proc/self/fd/{}", self.file.as_raw_fd()))?, [b'\n']);
        file.read_at(&mut last, file.metadata()?.len().saturating_sub(1))?;
        Ok(last != *b"\n")
    }

    /// Leaves no part of the line in a file that has no room for all of it, unless another program has written behind that.
    fn write(&self, line: &[u8]) -> io::Result<()> {
        let (mut file, mut rest) = (&self.file, line);
        while !rest.is_empty() {
            match file.write(rest) {
                Ok(written) => rest = &rest[written..],
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => {
                    // If this fails too, the next run ends the line.
                    let _ = self.take_back((line.len() - rest.len()) as u64);
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    fn take_back(&self, bytes: u64) -> io::Result<()> {
        let mut file = &self.file;
        if self.kind == Kind::File && bytes > 0 && file.stream_position()? == file.metadata()?.len() {
            let start = file.seek(SeekFrom::Current(-(bytes as i64)))?;
            file.set_len(start)?;
        }
        Ok(())
    }

    /// Returns once the reader has taken the line. So a reader with a buffer of its own finds no second one to fill that with.
    pub fn hand_over(&self, line: &[u8]) -> io::Result<()> {
        self.write(line)?;
        let written = Instant::now();
        loop {
            let was_broken = self.is_broken();
            // A socket drops what its reader leaves unread.
            match (self.unread_bytes()?, was_broken) {
                (0, _) if self.kind == Kind::SocketOrTerminal && self.is_broken() => break,
                (0, _) => return Ok(()),
                (_, true) => break,
                (_, false) => std::thread::sleep(LONGEST_PAUSE.min(written.elapsed() / PAUSES_IN_WAIT)),
            }
        }
        Err(ErrorKind::BrokenPipe.into())
    }

    /// Makes the lines so far outlast a power cut, if they have gone to a file.
    pub fn sync(&self) -> io::Result<()> {
        match (self.kind == Kind::File).then(|| self.file.sync_data()) {
            // Such as a file in /proc.
            Some(Err(error)) if error.kind() != ErrorKind::InvalidInput => Err(error),
            _ => Ok(()),
        }
    }

    fn unread_bytes(&self) -> io::Result<u64> {
        Ok(match self.kind {
            Kind::Pipe => rustix::io::ioctl_fionread(&self.file)?,
            Kind::SocketOrTerminal => {
                let mut queued: libc::c_int = 0;
                // SAFETY: it writes one `int`, or nothing for a kind of socket that does not tell.
                unsafe { libc::ioctl(self.file.as_raw_fd(), libc::TIOCOUTQ, &raw mut queued) };
                queued as u64
            }
            Kind::File | Kind::Device => 0,
        })
    }

    /// Whether a pipe's reader has left, or a socket's has left something unread.
    fn is_broken(&self) -> bool {
        let mut output = libc::pollfd { fd: self.file.as_raw_fd(), events: 0, revents: 0 };
        // SAFETY: it writes only to the one entry.
        unsafe { libc::poll(&raw mut output, 1, 0) };
        output.revents & libc::POLLERR != 0
    }
}
