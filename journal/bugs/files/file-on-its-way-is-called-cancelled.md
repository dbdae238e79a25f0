# A file on its way was called cancelled

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** `receive --id` failed until the manifest had arrived, and `remove_file` succeeded without declining anything.

**Cause.** An unknown id passed for a removed file's.

**Fix.** The node cannot know, so `receive` waits and a removal is refused.

**Cost.** A mistyped id waits for the timeout, as a mistyped name does.

**Test.** `file-on-its-way-is-called-cancelled` failed before the fix, and held in ten runs of ten after it.
