# The caller releases each command to one boot of its robot

**Problem.** Three wrong answers were left after [the first fix](bugs/claims/far-after-hides-taken-command.md), found by model testers and by reading the code.
A restored robot ran a command again if only a mule was in range. A wrong `after` hid the teammates' word. And order across a robot's restart rested on two wall clocks.

**Cause.** The robot decided alone. Two histories look the same to it. In one it slept while the command was sent. In the other it woke, ran the command unheard, and had its image put back.
It has the same disk and hears the same frames in both, even from the caller. So somebody else must know of a hand-over *before* it happens.

| design | exact? | price |
| --- | --- | --- |
| Drop what is older than the boot | Yes | No command waits for a sleeper. |
| Ask the caller only for those | No: the first boot's hand-over may go unheard | None in plain use. |
| Name the robot's boot in the command if it is heard, and ask otherwise | Yes | Two ways, and a command sent just after a power cut is lost. |
| **Always ask** | Yes | Three trips for one. |

Only the last was built. It deletes the `taken` records, their field in greetings, the saved uptime, the first log's age and both rules by the clock.

**How.** For each addressee the caller saves its boots in order, each with the last command that it has released and to which boot. A release forgets all earlier boots, and a noticed disk fault all but the present one.
The robot saves each question before it leaves, and asks again only if the boot that asked has stopped cleanly. It then names that boot, whose release passes to the new one. So either disk alone prevents a second hand-over.

**Cost.** One more round trip and one more fsync for each command, and two small records for one. A caller's commands for one robot take a round trip each, until [a queue builds up](bugs/commands/steady-commands-all-expire.md). A command that a mule carries runs only if the question and
the answer are carried in time too. A robot that crashes between its question and the hand-over loses that command. In exchange, a waiting command now outlasts the robot's disk fault and first start.

**What is left.** The caller's image from between the call and its release is put back unannounced, and the robot's disk goes back too. Both then have the disks and frames of two nodes that have only restarted while the command waited,
which must run (`test_a_command_waits_through_restarts_of_both_nodes`). That argument does not cover a robot that knows of its own fault: [that case](bugs/commands/command-runs-again-beside-its-reply.md) is open.

**Tests.** In `crates/core/tests/calls/commands.rs`: `a_mule_does_not_bring_…`, `a_command_does_not_come_again_at_whatever_moment_…`, `…_when_its_caller_has_forgotten_the_release` and `commands_keep_their_order_across_a_robots_restart_with_wrong_clocks`.
They use the new outbox, so they were not run on the old code. `command-runs-again-after-unannounced-restore --mule` and `command-runs-again-after-unannounced-restore --far-after --restart` were expected failures until this change, and held in ten runs of ten.

**Replaced** in part by [a handshake outside the streams](commands-handshake-outside-streams.md). The caller still releases each command.
