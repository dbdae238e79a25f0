//! Keeps apart the interfaces that a node uses as radios of their own, though they all have the first radio's key.
//!
//! Teammates know nothing of this, and each takes the interface that it hears for the first radio.
//!
//! Invariants:
//! - Each tick belongs to one interface, so no two frames have the same stamp, which is their nonce.
//! - A frame counts once at most, on whichever interface it comes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rille_types::{BootId, NodeId, Time};
use rille_wire::{Envelope, TICK_MICROS};

use super::Links;

/// A frame is dropped if one that is this much newer has come on another interface. That is four deadlines.
const REPLAY_WINDOW: Duration = Duration::from_secs(2);

/// For each teammate, its boot and the stamps of its recent frames on all those interfaces.
#[derive(Default)]
pub struct ReplayWindows(BTreeMap<NodeId, (BootId, BTreeSet<Time>)>);

impl ReplayWindows {
    /// Whether a frame has counted before, or may have.
    pub fn has(&self, Envelope { sender, boot, stamp }: Envelope) -> bool {
        self.0.get(&sender).is_some_and(|(known, stamps)| {
            *known == boot && (stamps.contains(&stamp) || stamps.last() > Some(&(stamp + REPLAY_WINDOW)))
        })
    }

    /// Notes a fresh frame.
    pub fn note(&mut self, Envelope { sender, boot, stamp }: Envelope) {
        let (known, stamps) = self.0.entry(sender).or_insert((boot, BTreeSet::new()));
        if std::mem::replace(known, boot) != boot {
            stamps.clear();
        }
        stamps.insert(stamp);
        while stamps.first().is_some_and(|first| *first + REPLAY_WINDOW < stamp) {
            stamps.pop_first();
        }
    }
}

impl Links {
    /// Whether another of the node's radios has the same key.
    pub(super) fn shares_key(&self) -> bool {
        self.interface.count > 1
    }

    /// The first stamp from `least` on that this radio may use.
    pub fn stamp_from(&self, least: Time) -> Time {
        if !self.shares_key() {
            return least;
        }
        let (tick, place, count) =
            (least.0 / TICK_MICROS, self.interface.place as u64, self.interface.count as u64);
        least.max(Time((tick + (place + count - tick % count) % count) * TICK_MICROS))
    }
}
