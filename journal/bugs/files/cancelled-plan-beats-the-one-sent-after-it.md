# A name gave the wrong file

**Found by** a model tester, on 0.6.0.

**How it showed.** Send a good plan and a bad one, cancel the bad one and send the good one again: the name gave the bad one. With two origins it gave the newer file and then the older.

**Cause.** A cancel deleted the file's notes, so the origin took the third send for a repeat of the first, and a recipient could not tell a cancelled file from a forgotten one. Files superseded each other only within an origin, and did so on arrival.

**Fix.** A cancel is a note like `delivered`, which removes the key `cancelled` and its case for a full log. One rule, in `transfers/names.rs`, gives a name to the last uncancelled file of any origin. An older file loses it for good only when a program takes a later one, and that is saved before the first byte is given.

**Cost.** A cancelled file that is whole needs its id if another has the name. So does the older of two robots' files of one name. A node whose log refuses mission-critical writes tells of a cancel only once it has room.

**Test.** `cancelled-plan-beats-the-one-sent-after-it`, `name-gives-other-origins-older-file`, `test_file_states.py`.
