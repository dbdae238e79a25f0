# Cancelling a delivered file did nothing

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** The command exited with 0, and the recipient's program still got the cancelled plan by its name.

**Cause.** Only files that the origin still kept could be cancelled.

**Fix.** Any own file can. A state without bytes makes that durable until the note is written.

**Cost.** None measured by itself.

**Test.** `cancel-of-delivered-file-does-nothing` failed before the fix, and held in ten runs of ten after it.
