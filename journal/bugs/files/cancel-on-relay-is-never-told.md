# A relay accepted a cancel that it could not tell

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** The command exited with 0, and the recipient still got the file by its name.

**Cause.** A relay writes no notes.

**Fix.** A relay and a retired node refuse to cancel, as they refuse to send.

**Cost.** To free a former member's copy, make it a member again.

**Test.** `cancel-on-relay-is-never-told` failed before the fix, and held in ten runs of ten after it.
