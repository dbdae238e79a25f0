//! Opening takes little more memory than the open log. This is a program of its own, because it counts all allocations.

use std::sync::Arc;

use rille_log::{FsDisk, Log};

#[test]
fn opening_a_large_table_takes_little_more_than_the_table() {
    let directory = tempfile::tempdir().unwrap();
    let open = || Log::open(Arc::new(FsDisk::open(&directory).unwrap()), Some(64 << 20)).unwrap();
    let mut log = open();
    for round in 0..300_000u64 {
        log.put(&(round % 170_000).to_be_bytes(), &round.to_be_bytes().repeat(2));
        if round % 10_000 == 9999 {
            log.commit(0).unwrap();
        }
    }
    drop(log);
    let mut log = None;
    let heap = allocation_counter::measure(|| log = Some(open()));
    assert!(heap.bytes_max < heap.bytes_current as u64 * 3 / 2, "{heap:?}");
    assert_eq!(log.unwrap().entries_from(&[]).count(), 170_000);
}
