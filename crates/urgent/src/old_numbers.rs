//! Joins a time-sensitive stream to the records that versions up to 0.5.0 wrote of it.
//!
//! Those named no boots. A boot's first sequence was a hash of the record before it, and the disk kept only that record's
//! version. So the first boot that writes after an upgrade starts from such a hash too.

use rille_store::{Section, Store};
use rille_types::{BootId, FIRST_VERSION, TypeId};
use rille_wire::Mark;

/// The sequence before this boot's first record of a type: 0, unless an older version wrote the last.
pub(super) fn first_count(store: &Store, kind: TypeId) -> u64 {
    let version = store.load(Section::UrgentLast, &store.type_prefix(kind));
    version.zip(store.last_writer(kind)).map_or(0, |(version, boot)| seq_after(boot, version))
}

/// Notes that the type has a record which names its boots.
pub(super) fn end(store: &mut Store, kind: TypeId) {
    store.delete(Section::UrgentLast, &store.type_prefix(kind));
}

/// Whether `seq` is such a first sequence, and `last` of `boot` is the record before it.
pub fn is_next(boot: BootId, last: Mark, seq: u64) -> bool {
    // Records of a type with a `max_rate` above 1,000 could share a version, and so added their sequence.
    let versions = [last.version, last.version ^ last.seq.rotate_left(32)];
    (1..FIRST_VERSION).contains(&last.version)
        && versions.into_iter().any(|version| seq_after(boot, version) + 1 == seq)
}

fn seq_after(boot: BootId, version: u64) -> u64 {
    /// 2^64 over the golden ratio.
    const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
    version.wrapping_add(boot.to_u64().wrapping_mul(SPREAD)).wrapping_mul(SPREAD) >> (u64::BITS - 27)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_record_follows_a_later_releases_mark_by_its_hash() {
        let (boot, version) = (BootId::from_u64(7), FIRST_VERSION + 7);
        assert!(!is_next(boot, Mark { seq: 1, version }, seq_after(boot, version) + 1));
    }

    /// The numbers are from a node of version 0.5.0, for a type with the default `max_rate` and one with 4,000.
    #[test]
    fn it_knows_the_first_sequences_that_version_0_5_gave() {
        let boot = BootId::from_u64(6_656_539_784_013);
        for (seq, version, next) in
            [(68_506_234, 1_799_416_129_001, 98_399_351), (76_497_047, 1_799_416_129_002, 55_540_638)]
        {
            assert!(is_next(boot, Mark { seq, version }, next));
            assert!(!is_next(boot, Mark { seq: seq - 1, version: version - 1 }, next));
        }
    }
}
