# A poll that timed out lost its command at a clean restart

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** `next(0)` raised `TimeoutError`, the node restarted cleanly, and the command never came.

**Cause.** The poll had begun to take the command, which was then only in that boot's memory.

**Fix.** The cursor passes a command only at its hand-over. A boot that stops cleanly notes that, and the next one [asks again in its place](../../commands-released-by-caller.md).
After a crash the command is dropped, since the hand-over may have come just before it.

**Cost.** One table entry for each question.

**Tests.** `python-poll-loses-command-at-restart`, and `a_clean_stop_at_any_moment_loses_no_command_and_its_image_repeats_none`.
