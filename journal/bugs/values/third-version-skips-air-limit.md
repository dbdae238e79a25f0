# A key's third quick version skipped the check against the air

**Found by** a model tester of time-sensitive records.

**How it showed.** Three batches in a row on 60 keys, of 8, 8 and 2,000 bytes. The third was accepted, and two thirds of it came late or never.

**Cause.** The second version had paid for the key's next turn, so the third counted as optional. But the newest version is the one that leaves.

**Fix.** A write is charged its own size. A turn remembers what has been paid for it, and a version that takes it needs what it is larger.
That may be refused. One that is four times as large as the last is announced like any burst.

**Cost.** A key whose versions vary in size is charged the largest of each 150 ms.
It was measured with the other changes of admission and relaying: `rille sim`, seeds 1 to 5, as `picture_share` / `delivered_share`.
`kestrel-short` stayed at 82.4 / 76.1, `patchy-short` went from 86.2 / 78.4 to 86.5 / 78.5, and `tube-short` from 71.9 / 47.8 to 72.0 / 47.8. None was late.

**Test.** `crates/core/tests/calls/urgent/air/versions.rs`.
