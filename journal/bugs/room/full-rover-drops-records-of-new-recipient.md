# A rover with a full disk pruned what a new recipient was owed

**Found by** a model tester.

**How it showed.** Another program had filled the disk, so the rover could not write `revision.toml`. It pruned 98 to 100 of its 100 saved records by the old `to`.

**Cause.** A node took a revision up only once it had written that file.

**Fix.** The log is the source, and the file a copy that is written when it can be. Pruning waits for the revision in any case. See [old settings](../../old-settings.md).

**Cost.** Until the file is written, `rille export` goes by the older types.

**Test.** The script of this name.
