//! Tells a running copy of this node from a recording of one of its earlier boots.
//!
//! Both send frames in this node's name from another boot. Only a running one can echo what was said a moment ago, by
//! this boot or by a teammate. So this node echoes such frames, and a copy does the same.

use std::time::Duration;

use rille_types::Time;
use rille_wire::{Draft, Echo, Envelope, Item};

use super::Links;
use super::greet::echo_of;

/// An echo of an older stamp may be a recording of a copy that has since been stopped.
const FRESH_TIME: Duration = Duration::from_secs(15);
/// Just after a restart, frames of the boot before may still be on their way for this long.
const LAST_FRAMES: Duration = Duration::from_secs(5);
/// Status names a duplicate node for this long after its last frame.
const MEMORY: Duration = Duration::from_secs(30);

/// The last frame in this node's name from another boot.
pub struct DuplicateNode {
    frame: Envelope,
    at: Time,
    is_echoed: bool,
}

impl Links {
    /// Whether such frames have lately come, of a copy or a recording.
    pub fn has_duplicate_node(&self, now: Time) -> bool {
        self.duplicate_node
            .as_ref()
            .is_some_and(|last| last.at > self.born + LAST_FRAMES && now < last.at + MEMORY)
    }

    /// Notes a frame in this node's name from another boot. Returns whether that boot is shown to be running.
    pub fn hear_duplicate_node(&mut self, now: Time, envelope: Envelope, items: &[Item]) -> bool {
        self.duplicate_node = Some(DuplicateNode { frame: envelope, at: now, is_echoed: false });
        let since = (now - FRESH_TIME).max(self.born).0 as i64;
        items.iter().any(|item| matches!(item, Item::Echo(echo) if self.earliest(echo) > Some(since)))
    }

    /// The earliest that an echo can have been made, if it is of a boot whose clock is known.
    fn earliest(&self, echo: &Echo) -> Option<i64> {
        if (echo.node, echo.boot) == (self.me, self.boot) {
            return Some((self.born + (echo.stamp - Time::ZERO)).0 as i64);
        }
        let session = self.peers.get(echo.node.index())?.session.as_ref()?;
        (session.boot == echo.boot).then(|| session.anchor.earliest(echo.stamp.0 as i64))
    }

    /// Echoes the last such frame. Without broadcast no frame goes to a copy.
    pub(super) fn fill_duplicate_node(&mut self, now: Time, draft: &mut Draft) {
        if let Some(last) =
            self.duplicate_node.as_mut().filter(|last| !last.is_echoed && self.intervals.broadcast)
        {
            last.is_echoed = draft.push(&Item::Echo(echo_of(&self.schema, last.frame, now - last.at)));
        }
    }
}
