# Telling a clone from a restore

## The problem

A grant belongs to a name. A clone of a used directory was told that its node's task was its own, while the original was out of range
(`known-10-double-grant-to-clone`). [The first fix](bugs/claims/known-10-double-grant-to-copies.md) called that impossible, since a clone and a restore have the same
disk and hear the same frames. They do not run in the same place, though, and a node can see where it runs.

## The choice

A node notes a fingerprint of its hardware and its directory in the claims' state, and the team passes it on. A boot that differs from its node's latest neither
votes nor answers until the operator's word. [The manual](../crates/claims/protocol.md#copies) has the sources.

These were weighed by reading and by the scripts of the fixed bugs. No real board was at hand, so the hardware's sources are tested on made-up `/sys` trees.

| option | why not |
| --- | --- |
| `/etc/machine-id` or the host name | A cloned card has the same, and each container a new one. |
| One hash, of the DMI UUID or the board's serial | The UUID is only for root, Docker masks the device tree, and a container sees no network card. A hash of what happens to be visible would ask for the operator at each change of that. So each source is compared only with itself, and one that is out of sight is remembered. |
| Every MAC address | A container's is new each time, and some boot loaders draw one at each boot. Only a maker's counts. That gives up cloned virtual machines that differ in nothing else. |
| Any difference among the network cards | A swapped USB radio would stop the claims. One shared card is enough. |
| Any other path is a copy | A rename would need the operator, and so would a container that mounts its volume elsewhere. The inode excuses those. |
| Another path is a copy while the old path has a log | The old path is out of sight in a container and under the unit's `ProtectHome`. It also misses an original that was moved aside. |
| The fingerprint in the log alone | It misses a clone whose log was removed, an image from 0.5.0, and an original that turns up after its spare had the word. |
| A copy still votes, as a second first log does | Two voters in one name can each complete a majority, until one of them reads the other's messages. |
| A node without a log ignores the path | Built first, so that a directory that is made anew could start anywhere. But a clone whose log is removed looks the same, and a robot has its directory at one path anyway. |
| Noting it before recovery | A blank clone would then stop the original. |

**Invariant.** A grant's voters have followed the holder's chain, which has its fingerprint, and say that before they answer a later boot. Every recovery meets one of them.
`no_order_of_meetings_gives_a_copy_an_answer` draws the orders.

**Cost.** A spare computer, a new disk and a copy to another path each need `rille resume --claims` once. A fingerprint takes 10 to 50 bytes, which each node
repeats once. It is said again only when it changes.

**What is left.** A virtual machine that is cloned with its devices, and two containers whose directories lie in their own overlay, see nothing that differs.

## Blank founders

Founders that have lost their disks and their lists have the same files and hear the same frames whether or not the team had grown. They
[listened for six seconds](bugs/teams/wiped-founders-grant-again.md) and then guessed. A majority that has lost its disks now always waits, for a later roster or for the operator. The listening, its bit
in each message and the host's signs of a growth are deleted.

Restored logs wait too, and not only blank ones: a backup from before the growth has forgotten as much. An intact voter is no witness, since a majority can change the team without it.
A team whose every log is old has needed `rille resume` for its values before.

With eight blank nodes the word would have had to be given to four. So the node that gets it passes it on, to the boots that have answered its own. It names those boots, so a word that is replayed after a
later loss counts for nothing.

## `chown -R` after a power cut

That wait was a regression for containers, whose entry points run `chown -R` at each start. After a power cut it leaves the same inodes and times as `cp -a` of the last boot's backup, so
a team that woke together needed its operator each time.

The two cannot be told apart, and need not be. The wait is for a growth that all have forgotten. The node that adds a newcomer opens its log again before it hands out the directory, so a backup of its last boot
knows of the growth. Each boot has its own stamp, and no copy can bring along its birth time. So a majority whose stamps are all the originals goes on once every voter has answered, as in 0.5.0. One
log that may lack a boot makes all of them wait, since the others may have only voted for the growth.

A file for each vote, which `cp` would not remove, would tell the two apart. It costs a sync of the directory for each vote, and was not built.

**What is left.** A killed node's directory that is moved back, and then gets `chown -R`, has its own stamp. It needs `rille restored`, as it did in a container before.

**Teams with roles** waited all the same at first, since a change of roles begins no boot. Now a node makes its stamp anew ahead of the commit in which it knows of a chosen roster. A majority must have closed the old roster before
anybody enters the new one, so a majority with original stamps has one that knows. That costs two syncs on each node for each change. To reopen the log instead would have put every voter through recovery in the middle of the change.
`chown-in-team-with-roles` plays both sides.
