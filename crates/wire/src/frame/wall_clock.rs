//! The item by which a node tells its wall clock.

use super::tag::ItemKind;
use crate::codec::{Put, Take};

/// The unit on the wire, in which today's date takes five bytes.
const TICK_MS: u64 = 128;

/// Both are rounded down on the wire.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WallClock {
    /// The sender's Unix time.
    pub wall_ms: u64,
    /// How far that is behind the fastest clock that it has met.
    pub lag_ms: u64,
}

impl WallClock {
    pub(super) fn encode(&self, out: &mut Vec<u8>) {
        let (wall, lag) = (self.wall_ms / TICK_MS, self.lag_ms / TICK_MS);
        out.push(ItemKind::WallClock.tag(&[lag > 0]));
        out.put_varint(wall);
        if lag > 0 {
            out.put_varint(lag);
        }
    }

    pub(super) fn decode(input: &mut Take, has_lag: bool) -> Option<Self> {
        let (wall, lag) = (input.varint()?, if has_lag { input.varint()? } else { 0 });
        ((wall | lag) >> 48 == 0).then(|| Self { wall_ms: wall * TICK_MS, lag_ms: lag * TICK_MS })
    }
}
