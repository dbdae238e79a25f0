# The commands' handshake is state, and travels outside every stream

**Problem.** [Releasing each command by its caller](commands-released-by-caller.md) used records of the commands' own type. Model testers then showed that a new question waited
behind a minute of old replies after a restart, that an upgrade dropped what waited, and that a crash lost a whole queue. Subscribers also saw twice the records.

**Can the handshake go?** A standing release to the robot's present boot would need none in plain use. But a power cut and a restored snapshot of the running robot leave the same disk,
so every command sent during a sleep by power cut would be dropped. So each command is still released, and whatever is released is lost in a crash. The design can only keep that little.

| how handshakes travel | verdict |
| --- | --- |
| Records of the type | They wait for their stream. |
| `latest` values of a hidden type | Not built. Values are held at each start, a relay passes a busy key only every 380 ms, and every team's type table would change. |
| **An item of their own, acknowledged at each hop** | Chosen. A node keeps only the latest question and answer of each pair. Teams without commands send the same frames as before. |

**How.** A question names a range, and replaces the last one. A smaller range gives commands back, which is also how a clean stop and a program that has left are treated.
The robot asks for what its program has just shown that it takes in three round trips, ahead of time. The caller answers in the core, so the daemon's outboxes and their hidden subscriptions have gone.

One rule replaces three on the robot. The question says up to which command the robot's disk is in doubt: what a crashed boot had asked for, and what is older than a noticed fault.
The caller heeds that only for an earlier boot's commands, since it knows its own boot's releases from memory. So a crash while the caller is out of range now loses nothing.
The caller takes its boots from the stream's lineage, which 0.6.0 has too, so an upgrade needs no entry.

**What failed on the way**, each found by a new test in `calls/commands.rs`:

- Handshakes first followed the distances, with a flood only for a repeat. Distances outlast a change by half a minute, and each new question replaced the flooded one. After a team had formed a line, 12 of 400 commands ran. Questions now stay flooded for 30 s.
- A new log asked 8 ms before it learned that it had replaced a used one. It now waits for that word, as 0.6.0 did.

**Cost.** The trips and fsyncs are as before. A Python program that polls has all new commands released for 10 s after an empty poll, so a crash then loses those.

On real processes, one run of 20 s each at a load of 40 to 60, every command ran and was answered on both versions. Seconds from the call to the hand-over, as median and worst:

| radio | 0.6.0, without a handshake | now |
| --- | --- | --- |
| Eight nodes, 1 Mbps, 10% loss, backlogs | 0.04, 0.21 | 0.12, 0.49 |
| A line of four, 20% loss, backlogs | 0.17, 0.71 | 0.73, 2.63 |
| A line of five, 10% loss (80 and 108 kB of air) | 0.34, 1.25 | 0.65, 2.36 |
| A line of three, 50 kbps, 10% loss | 0.17, 2.34 | 0.49, 2.42 |
| Three nodes, 50 kbps, 10% loss, backlogs | 0.05, 0.29 | 0.22, 0.56 |

**What is left.** Two histories. In one, a command waits, and both machines restart. In the other, both disks are imaged while it waits, it runs unheard by others, and both images are put back unannounced.
Disks and frames are the same, and the first must run the command. `a_command_does_not_come_again_when_both_disks_go_back_unnoticed` (since [replaced](commands-and-their-callers.md)) stayed an expected failure.
Releasing an earlier boot's commands only while the calling program still waits would narrow that, but a caller's sleep would then drop them.

**Tests.** `every_command_comes_through_random_restarts_outages_and_losses` demands every command, and `no_command_comes_twice_late_or_astray_under_random_faults` safety. Each passed 500 seeds. They use the new calls, so they were not run on the old code.
