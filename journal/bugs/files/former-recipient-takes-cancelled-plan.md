# A former recipient that was away got a cancelled file by its name

**Found by** a model tester. 0.8.0 does the same.

**How it showed.** A rover had a good plan and a wrong one, and left. The origin cancelled the wrong one, a revision took the rover out of `to`, and 1,010 more files ended. The rover then gave the wrong one.

**Cause.** The origin keeps a cancelled file's note until its recipients have it, and went by the present `to`.

**Fix.** It waits for each node that has a note on the file. For a file from an earlier revision it waits for every teammate but the relays, since one may have got it unheard. So a manifest names its revision.

**Wrong guess.** The first form waited for every voter and member once the team had had any revision. A model tester showed that it missed a named observer, and that one absent rover then kept the note of every later cancelled file.

**Cost.** Two bytes in a manifest after a revision. A node that is away across one keeps the notes of the cancelled files from before it.

**Open.** An observer that no `to` names is waited for only if its note has come. Waiting for all would let one laptop that never returns keep every cancelled file's note on every node.

**Test.** `former-recipient-takes-cancelled-plan` with its variants, and `cancelled-notes-pile-up-after-revision`. `--unnamed` is expected to fail.
