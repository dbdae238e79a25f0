# A full node's sound disk is called damaged (open)

**Found by** a model tester.

**How it showed.** A rover was full of what it owed an absent teammate when its file reached the lander. `rille check` and `rille backup` then exited with 3. No fault is needed.

**Cause,** from reading. `settle_file` in `crates/daemon/src/transfers/sender.rs` cuts the copy to 0 bytes when its note has no room, and leaves its state as outgoing. `damaged_files` then finds the wrong checksum.

**Test.** `tests/bugs/open/full-node-calls-intact-disk-damaged.py`.
