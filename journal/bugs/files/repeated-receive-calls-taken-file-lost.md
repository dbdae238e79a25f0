# Repeating `receive --id` made a taken file lost

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** The repeat hung out of range, and both nodes later listed the file as lost.

**Cause.** The node asked for the file again before the client had compared the folder's copy.

**Fix.** The clients compare first. A file that is asked for again stays taken, for the rule on names.

**Cost.** One more local call for each file that is taken by its id.

**Test.** `repeated-receive-calls-taken-file-lost` failed before the fix, and held in ten runs of ten after it.
