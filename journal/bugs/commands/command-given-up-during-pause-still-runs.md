# A command ran though its caller had given up during a pause

**Found by** a model tester.

**How it showed.** A caller was killed while its node was paused. Seconds later the node went on, and the robot ran the command.

**Cause.** The driver took the robot's waiting question before the API had read the hang-up. And a release was final once it was staged, so a caller that left during its fsync, or before it got through, was ignored too.

**Fix.** After a stall the driver lets the API run first. A caller's leaving narrows every answer that its node still holds. See [the design](../../callers-that-leave.md).

**Cost.** About a tenth more processor time on an idle node.

**Test.** `command-given-up-during-pause-still-runs`, also `--asyncio`, and `a_command_is_withdrawn_while_its_release_is_being_saved_or_has_yet_to_get_through`.
