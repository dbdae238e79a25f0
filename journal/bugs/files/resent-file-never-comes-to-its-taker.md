# A file that was sent again never came to a recipient that had taken it

**Found by** a model tester, on e736d685.

**How it showed.** The name gave nothing after A, B and A again.

**Cause.** The recipient's note of the first sending counted for the second.

**Fix.** A note says which sending it speaks of.

**Cost.** Six bytes in each note.

**Test.** `resent-file-never-comes-to-its-taker`, which the tester saw fail.
