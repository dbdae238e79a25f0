# Saved completions took the room that rounds had left

**Found by** a model tester of [the rounds' wait for room](../../rounds-wait-for-room.md), before its release. After 42 to 60 completions a commit failed, and the node did not start again.

**Cause.** No round started, but each call still saved its ending.

**Fix.** While rounds wait for room, a call about a task gets `DiskFull`. Calls that are open name the disk, where they had named teammates.

**Tests.** `saved-completions-take-last-room` and `renewals_wait_for_room_while_a_program_takes_all_that_is_freed`.
