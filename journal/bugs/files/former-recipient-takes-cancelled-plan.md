# A former recipient that was away got a cancelled file by its name

**Found by** a model tester. 0.8.0 does the same.

**How it showed.** A rover had a good plan and a wrong one, and left. The origin cancelled the wrong one, a revision took the rover out of `to`, and 1,010 more files ended. The rover then gave the wrong one.

**Cause.** The origin keeps a cancelled file's note until its recipients have it, and went by the present `to`.

**Fix.** It waits for each node that has a note on the file. Once the team has had a revision it waits for every voter and member, since one may have got the file unheard.

**Cost.** In such a team, any absent voter or member keeps the notes of cancelled files, as it does for a type without a `to`.

**Test.** `former-recipient-takes-cancelled-plan`, also with `--unheard`.
