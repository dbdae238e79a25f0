//! Frames in and out of a serial modem, whatever it does meanwhile.
//!
//! Nothing here fails the node or makes it wait. A device that is missing, hangs or sends noise becomes a problem in status.

mod port;

use std::io;
use std::path::PathBuf;
use std::sync::mpsc::SyncSender;
use std::task::{Context, Poll};
use std::time::Duration;

use rille_core::{Node, Transmit};
use rille_types::Time;
use tokio::sync::mpsc::Receiver;

use self::port::{Event, Port};
use super::Carrier;
use crate::clock::Clock;

/// So many bad frames in a row are more than a radio's usual damage.
const TELLING_FRAMES: u32 = 8;
/// How long noise or a stall is reported after it was last seen. A node that runs sends twice in this time.
const REMEMBERED: Duration = Duration::from_secs(10);

pub struct SerialLink {
    /// Its place among the team's radios.
    radio: usize,
    device: PathBuf,
    clock: Clock,
    frames: SyncSender<Vec<u8>>,
    events: Receiver<Event>,
    /// The event that ended a wait.
    first: Option<Event>,
    /// Why the device is not open.
    outage: Option<String>,
    /// Since the last authentic one.
    bad_frames: u32,
    /// Until when each is reported.
    noise: Option<Time>,
    stall: Option<Time>,
    problems_changed: bool,
}

impl SerialLink {
    pub fn new(radio: usize, device: PathBuf, baud: u32, clock: Clock) -> io::Result<Self> {
        let (frames, events) = Port::start(device.clone(), baud, clock)?;
        Ok(Self {
            radio,
            device,
            clock,
            frames,
            events,
            first: None,
            outage: None,
            bad_frames: 0,
            noise: None,
            stall: None,
            problems_changed: false,
        })
    }

    fn set_outage(&mut self, outage: Option<String>) {
        self.problems_changed |= outage != self.outage;
        self.outage = outage;
    }

    fn note_bad_frame(&mut self, now: Time) {
        self.bad_frames = self.bad_frames.saturating_add(1);
        if self.bad_frames >= TELLING_FRAMES {
            self.problems_changed |= self.noise.replace(now + REMEMBERED).is_none();
        }
    }
}

impl Carrier for SerialLink {
    fn next_look(&self) -> Time {
        self.noise.into_iter().chain(self.stall).fold(Time::NEVER, Time::min)
    }

    fn look_after(&mut self, now: Time) {
        for until in [&mut self.noise, &mut self.stall] {
            self.problems_changed |= until.take_if(|until| *until <= now).is_some();
        }
    }

    fn poll_readable(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        if self.first.is_none()
            && let Poll::Ready(event) = self.events.poll_recv(cx)
        {
            self.first = event;
        }
        if self.first.is_some() { Poll::Ready(Ok(())) } else { Poll::Pending }
    }

    fn receive(&mut self, node: &mut Node) -> bool {
        let Some(event) = self.first.take().or_else(|| self.events.try_recv().ok()) else { return false };
        let now = self.clock.now();
        match event {
            Event::Opened => self.set_outage(None),
            Event::Failed(error) if error.kind() == io::ErrorKind::TimedOut => {
                self.problems_changed |= self.stall.replace(now + REMEMBERED).is_none();
            }
            Event::Failed(error) => self.set_outage(Some(error.to_string())),
            Event::Noise => self.note_bad_frame(now),
            Event::Frame(frame, arrived) => {
                let rejected_before = node.counters().frames_rejected;
                if node.handle_queued_frame(now, arrived, self.radio, &frame).is_some() {
                    self.bad_frames = 0;
                } else if node.counters().frames_rejected > rejected_before {
                    self.note_bad_frame(now);
                }
            }
        }
        true
    }

    fn send(&mut self, _: Time, transmit: &Transmit) {
        let _ = self.frames.try_send(transmit.frame.clone());
    }

    fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.problems_changed)
    }

    fn problems(&self) -> Vec<String> {
        let device = self.device.display();
        let outage = self.outage.as_ref().map(|cause| {
            format!(
                "Cannot use the serial device {device}: {cause}. Attach the modem and let the node's user open it; the \
                 node then resumes by itself. Or correct `device` in the team file."
            )
        });
        let noise = self.noise.map(|_| {
            format!(
                "The serial device {device} gives noise. Compare `baud` with the modem's, and `team.key` and \
                 `rille --version` with its teammates'."
            )
        });
        let stall = self.stall.map(|_| format!("The serial device {device} takes no data. Reset the modem."));
        [outage, noise, stall].into_iter().flatten().collect()
    }
}
