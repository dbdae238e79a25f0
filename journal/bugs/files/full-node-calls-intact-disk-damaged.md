# A full node's sound disk was called damaged

**Found by** a model tester.

**How it showed.** A rover was full of what it owed an absent teammate when its file reached the lander. `rille check` and `rille backup` then exited with 3. No fault is needed.

**Cause.** `settle_file` in `crates/daemon/src/transfers/sender.rs` cuts the copy to 0 bytes when its note has no room, and leaves its state as outgoing. `damaged_files` then finds the wrong checksum.

**Fix.** The state first notes, in place, that the copy is emptied. States of earlier versions read as not emptied.

**Test.** `full-node-calls-intact-disk-damaged`.
