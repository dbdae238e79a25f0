//! Gives files their ids, so that the notes of those that are forgotten can be deleted by prefix, and leave nothing behind.
//!
//! An id is its origin's place in a byte, a *serial* of three bytes, and four random ones. Serials count an origin's files. A lost disk
//! may have used further ones, so the origin then starts a new *series* at random. Two series can still meet, so only the random bytes
//! keep ids apart, and only versions show whether a deleted prefix is of a file.
//! Ids from before 0.8.0 are all random.

use std::ops::RangeInclusive;

use rille_types::NodeId;

use super::notes::{FileId, id_text};

const RANDOM_BITS: u32 = 32;
const SERIAL_BITS: u32 = 24;
/// The hexadecimal digits that the ids of 4,096, 256 and 16 serials have in common. Under a shorter prefix, a teammate's random id
/// that this node has yet to hear of would be too likely.
const BLOCK_DIGITS: [usize; 3] = [5, 6, 7];
/// The serials of the widest block.
const BLOCK_SERIALS: u64 = 1 << 12;
/// A file within so many serials of an earlier one is taken to be of its series.
const NEAR_SERIALS: u64 = 1 << 15;

pub fn is_of(id: FileId, origin: NodeId) -> bool {
    id >> (RANDOM_BITS + SERIAL_BITS) == u64::from(origin.0)
}

/// The id of the file that follows an origin's `last`.
pub fn next_id(origin: NodeId, last: FileId, random: u64) -> FileId {
    id_at(origin, (last >> RANDOM_BITS) + 1, random)
}

/// The first id of a new series. It begins a block, far from the `last` that is known.
pub fn first_id(origin: NodeId, last: Option<FileId>, random: u64) -> FileId {
    let leap = 2 * NEAR_SERIALS + (random >> RANDOM_BITS) % ((1 << SERIAL_BITS) - 4 * NEAR_SERIALS);
    id_at(origin, ((last.unwrap_or(0) >> RANDOM_BITS) + leap) / BLOCK_SERIALS * BLOCK_SERIALS, random)
}

fn id_at(origin: NodeId, serial: u64, random: u64) -> FileId {
    let place = u64::from(origin.0) << SERIAL_BITS | (serial % (1 << SERIAL_BITS));
    place << RANDOM_BITS | (random % (1 << RANDOM_BITS)).max(1)
}

/// The ids with which a series goes on after a block's `last`.
pub fn ids_after(last: FileId) -> RangeInclusive<FileId> {
    last.saturating_add(1)..=last.saturating_add(NEAR_SERIALS << RANDOM_BITS)
}

/// The ids whose keys begin with a prefix, if any do.
pub fn ids_under(prefix: &str) -> Option<RangeInclusive<FileId>> {
    let [first, last] = [format!("{prefix:0<16}"), format!("{prefix:f<16}")]
        .map(|key| FileId::from_str_radix(&key, 16).ok().filter(|id| id_text(*id) == key));
    Some(first?..=last?)
}

/// The shortest prefix of an own id whose block has nothing that `is_kept`.
pub fn widest_block(id: FileId, is_kept: impl Fn(RangeInclusive<FileId>) -> bool) -> Option<String> {
    let mut prefixes = BLOCK_DIGITS.into_iter().map(|digits| id_text(id)[..digits].to_owned());
    prefixes.find(|prefix| ids_under(prefix).is_some_and(|ids| !is_kept(ids)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn serials_count_up_within_their_origin_and_no_id_is_zero() {
        assert_eq!(next_id(NodeId(0), 0x00ff_ffff_0000_0001, 0), 1);
        assert_eq!(next_id(NodeId(3), 0x0300_00ff_ffff_ffff, 7), 0x0300_0100_0000_0007);
        assert_eq!(next_id(NodeId(3), 0x03ff_ffff_0000_0001, 7), 0x0300_0000_0000_0007);
    }

    #[test]
    fn a_new_series_begins_a_block_and_does_not_pass_for_the_last_one() {
        let last = 0x0380_0fff_0000_0001;
        for random in (0..1 << SERIAL_BITS).step_by(1009).map(|high: u64| high << RANDOM_BITS) {
            let first = first_id(NodeId(3), Some(last), random);
            assert!(is_of(first, NodeId(3)) && (first >> RANDOM_BITS).is_multiple_of(BLOCK_SERIALS));
            assert!(!ids_after(last).contains(&first) && !ids_after(first).contains(&last), "{first:x}");
        }
    }

    #[test]
    fn a_block_is_as_wide_as_the_kept_files_allow() {
        let block = |kept: FileId| widest_block(0x0300_1234_0000_0001, |ids| ids.contains(&kept));
        let blocks =
            [0x0300_2000, 0x0300_1fff, 0x0300_1240, 0x0300_123f].map(|serial: u64| block(serial << 32));
        assert_eq!(
            blocks.each_ref().map(Option::as_deref),
            [Some("03001"), Some("030012"), Some("0300123"), None]
        );
        assert_eq!([ids_under(""), ids_under("cancel"), ids_under("A")], [Some(0..=u64::MAX), None, None]);
    }
}
