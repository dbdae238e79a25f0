# A directory above the node's, set aside under 0.4.0 and moved back, went unnoticed

**Found by** a model tester of the operator's tools.

**How it showed.** An upgrade was undone with `mv`, and this version was started there. Alone, the node read a value that it had replaced and replicated.

**Cause.** A witness of 0.4.0 does not hold the change times of the directories above.

**Fix.** For such a witness, a directory counts as moved if it was changed after the witness was made, by something else than a write, and its parent was written to within a second of that.

Later writes to the parent do not count, as they do for a newer witness. Version 0.4.0 lists no harmless changes, so an upgrade by `rsync -a` into a home directory would pass for a restore on every robot.

**Cost.** The sign is lost if the parent is written to before the start, and the manual asks for `rille restored` then. A clock that was set back before 0.4.0's last start can make the first start after the upgrade count as a restore.

**Test.** `a_witness_without_times_shows_a_later_move_of_a_directory_above` in `crates/log/src/witness.rs`.
