# A command is released only while its caller waits

## The problem

An operator pressed Ctrl-C on `rille call` while the robot was off. The robot started 10 s later, and drove (`interrupted-command-still-runs`). The caller's node released a command until its deadline, whoever had left.

| option | verdict |
| --- | --- |
| A call that withdraws | A killed process makes none. |
| Save a withdrawal when the wait ends | It misses a caller that dies while its node is down, and costs a commit. |
| Release only what has an open wait | Right, but the core does not know which records are commands. Each other record between two would end a range, and cost a round trip. |
| **That for earlier boots, and for this boot all but what has been given up** | Chosen, and the only one built. It is all in memory. |

A caller has 3 s to begin its wait, after the save and after a restart of its node. A question for its command is kept meanwhile, and not refused, since a mule would have to fetch it again.
An answer may now end before its question's range does. The robot asks again when it has got that far: asking at once would go to and fro until its program took the commands before the gap.
A short answer gives nothing back, or a command whose first answer had arrived would be released to the robot's next boot too.

**Cost.** One round trip for each stretch of withdrawn commands. After a restart of the caller's node, one for each waiting command that other records separate from the last, and up to 3 s behind one that has been given up.
A program that uses the `.proto` directly and never calls `AwaitReply` loses a waiting command at such a restart.

## A command that is made after its robot's disk fault

A robot that has lost its disk must not take a command from a caller's earlier boot which it may have run, since the caller's disk may have gone back unnoticed. It judged by the command's age and its own *running* time since the fault.
So a sleep made later commands look too old (`command-after-disk-fault-is-dropped`).

The kernel's clock would cure only a restart of the process, and teammates' clocks date a power cut only from the other side: they bound how long it was, and not how short.
Instead the caller's node notes the robot's last boot that it has heard of, in the token that the waiting client keeps. The answer carries that, and the robot lists its boots since the fault. This replaces the question's guess.
It adds a byte to each handshake, and six more after a restart. The list is behind the fault's entry. A command that was made before the caller had heard of any of those boots is still judged by its age.

## The two histories

A command waits, and an image is taken of both disks.

- (a) Both nodes restart. The robot asks for the command.
- (b) The robot asks, and runs it. Nobody else hears that, or its reply. Both images are put back unannounced, and the robot asks again.

The disks and the frames are the same, and the waiting program has heard nothing in either. The command must run in (a). So it comes in both, and has `may_have_run` set whenever both nodes have restarted since the call.
If the caller's whole machine is put back, its program has gone, and the command does not come at all.

The known issue had a second case: the caller has another fault, a later command runs, and then the old image comes back. That one can be told, while the robot has not restarted. Its question names the boot that it has served,
if that one's command seems the later, and a caller's disk that does not know this boot releases nothing. Ages alone could drop a command that was in order.

## An independent check by a model

The two histories are alike, if a command must outlast both restarts, as the guide has always said. The mark is built, and real processes set it after both restarts and not after the caller's alone. History (b) was played only in virtual time.

**The 3 s after a save lose a command whose caller has not given up** (`busy-caller-loses-command`). An asyncio program need only block its loop just after it has begun the call, and 0.7.0 ran that command. The caller is told the truth, but only at its timeout.
A call that is cancelled in that gap holds later commands for the 3 s (`--cancelled`). With eight calls a second, of which two in five were to be cancelled within a second, most sampled commands took 1.7 to 3.2 s. On 0.7.0 none took over 0.13 s. Each was one run, on a busy host.
The cause is that saving and waiting are two calls, so the node must guess what silence between them means. One call that streams first the receipt and then the reply would need no timer there. That is now [`CallCommand`](bugs/commands/busy-caller-loses-command.md), and only the 3 s after a restart remain.

`slow-poller-misses-commands --held` gives no wrong answer, but a command that a polling program misses is still a stall, and the test had passed only by a longer timeout. It is open again with its old limit, among the stalls. `--held-patiently` has the longer one.
