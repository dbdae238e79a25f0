//! The threads that keep a serial device open, and carry frames over it.
//!
//! A serial driver may block for seconds as it opens or closes, so the node's own thread never touches the device.
//! On the line a frame is in COBS, between two zeros. The first zero ends whatever noise came before.

use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;
use std::time::Duration;

use rille_types::Time;
use rustix::fs::{FlockOperation, flock};
use serial2::SerialPort;
use tokio::sync::mpsc as tokio_mpsc;

use crate::clock::Clock;

/// How often a missing device is tried, and how soon a thread sees that it should end.
const PERIOD: Duration = Duration::from_millis(100);
/// A device that takes no byte for this long has hung. At the least baud, the kernel's buffer drains in 3.3 s.
const STALL: Duration = Duration::from_secs(5);
/// Above the largest frame on the line.
const MOST_BYTES: usize = 2048;
/// The frames that may wait for the node during a stall: two seconds' worth at 57,600 baud.
const INCOMING_FRAMES: usize = 256;
/// The same for the device. The node paces its frames, so more than a few wait only if it has hung.
const OUTGOING_FRAMES: usize = 16;

pub enum Event {
    Opened,
    /// It cannot be opened, or has been closed for this reason.
    Failed(io::Error),
    /// What may be a frame, and when its last byte was read.
    Frame(Vec<u8>, Time),
    /// Bytes that cannot be one.
    Noise,
}

pub struct Port {
    device: PathBuf,
    baud: u32,
    clock: Clock,
    events: tokio_mpsc::Sender<Event>,
}

impl Port {
    /// Returns where to put frames, and where to hear of the device. Dropping those closes it.
    pub fn start(
        device: PathBuf,
        baud: u32,
        clock: Clock,
    ) -> io::Result<(SyncSender<Vec<u8>>, tokio_mpsc::Receiver<Event>)> {
        let (frames, outgoing) = mpsc::sync_channel(OUTGOING_FRAMES);
        let (events, incoming) = tokio_mpsc::channel(INCOMING_FRAMES);
        let port = Self { device, baud, clock, events };
        thread::Builder::new().name("serial".into()).spawn(move || port.keep_open(outgoing))?;
        Ok((frames, incoming))
    }

    fn keep_open(&self, mut outgoing: Receiver<Vec<u8>>) {
        while !self.events.is_closed() {
            if let Err(error) = self.open().and_then(|line| self.carry(&line, &mut outgoing)) {
                self.tell(Event::Failed(error));
                thread::sleep(PERIOD);
            }
        }
    }

    fn open(&self) -> io::Result<SerialPort> {
        let mut line = SerialPort::open(&self.device, serial2::KeepSettings)?;
        // Two readers would each get some bytes of every frame.
        flock(&line, FlockOperation::NonBlockingLockExclusive)
            .map_err(|_| io::Error::other("another node or program has locked it"))?;
        let mut settings = line.get_configuration()?;
        settings.set_raw();
        settings.set_baud_rate(self.baud)?;
        // An earlier program may have turned the receiver off, or have had the port hang up when the carrier drops.
        settings.as_termios_mut().c_cflag |= nix::libc::CLOCAL | nix::libc::CREAD;
        // New settings wait until old output has been sent, which a stuck modem never takes.
        line.discard_output_buffer()?;
        line.set_configuration(&settings)?;
        line.set_read_timeout(PERIOD)?;
        line.set_write_timeout(STALL)?;
        line.discard_buffers()?;
        Ok(line)
    }

    /// Returns when either direction fails, or nobody listens any more.
    fn carry(&self, line: &SerialPort, outgoing: &mut Receiver<Vec<u8>>) -> io::Result<()> {
        outgoing.try_iter().for_each(drop);
        self.tell(Event::Opened);
        let failure = OnceLock::new();
        let goes_on = || failure.get().is_none() && !self.events.is_closed();
        let note = |outcome: io::Result<()>| outcome.unwrap_or_else(|error| drop(failure.set(error)));
        thread::scope(|scope| {
            thread::Builder::new().name("serial-writer".into()).spawn_scoped(scope, move || {
                while goes_on() {
                    if let Ok(frame) = outgoing.recv_timeout(PERIOD) {
                        note(line.write_all(&encode(&frame)));
                    }
                }
            })?;
            let mut frames = Frames::new(line);
            while goes_on() {
                match frames.next() {
                    Ok(Some(frame)) => self.tell(Event::Frame(frame, self.clock.now())),
                    Ok(None) => self.tell(Event::Noise),
                    Err(error) if error.kind() == ErrorKind::TimedOut => {}
                    Err(error) => note(Err(error)),
                }
            }
            io::Result::Ok(())
        })?;
        // Closing would wait for unsent bytes. A device that is gone has none.
        let _ = line.discard_output_buffer();
        failure.into_inner().map_or(Ok(()), Err)
    }

    fn tell(&self, event: Event) {
        // It fails only if nobody listens, which ends every loop here.
        let _ = self.events.blocking_send(event);
    }
}

fn encode(frame: &[u8]) -> Vec<u8> {
    [&[0], &cobs::encode_vec(frame)[..], &[0]].concat()
}

/// Cuts a line's bytes into frames.
struct Frames<R> {
    line: BufReader<R>,
    /// What has come since the last frame. It outlasts a timeout.
    piece: Vec<u8>,
}

impl<R: Read> Frames<R> {
    fn new(line: R) -> Self {
        Self { line: BufReader::new(line), piece: Vec::new() }
    }

    /// The next frame, or `None` for noise.
    fn next(&mut self) -> io::Result<Option<Vec<u8>>> {
        while self.piece.len() < MOST_BYTES {
            let room = (MOST_BYTES - self.piece.len()) as u64;
            if self.line.by_ref().take(room).read_until(0, &mut self.piece)? == 0 {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "it has hung up"));
            }
            if let [.., 1..=255, 0] = self.piece[..] {
                self.piece.retain(|&byte| byte != 0);
                return Ok(cobs::decode_vec(&std::mem::take(&mut self.piece)).ok());
            }
        }
        // The next frame may have begun after the last zero.
        let last_zero = self.piece.iter().rposition(|&byte| byte == 0);
        self.piece.drain(..=last_zero.unwrap_or(MOST_BYTES - 1));
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_found_after_noise_of_any_kind_and_length() {
        let frames = [vec![0; 40], vec![7; 254], (0..1472).map(|index| index as u8).collect()];
        let noises: [fn(usize) -> u8; 3] = [|_| 0, |_| 0xff, |index| (index * index / 7) as u8];
        for length in (0..2 * MOST_BYTES).step_by(7) {
            for (frame, noise) in frames.iter().flat_map(|frame| noises.map(|noise| (frame, noise))) {
                let line: Vec<u8> = (0..length).map(noise).chain(encode(frame)).collect();
                let mut reader = Frames::new(&line[..]);
                let last = std::iter::from_fn(|| reader.next().ok()).last();
                assert_eq!(last.flatten().as_ref(), Some(frame), "after {length} bytes");
            }
        }
    }
}
