# Which known issues no design can remove

## The problem

A triage of 0.5.0's known issues called some impossible under the promises, and said that others break none. Both verdicts end the search for a fix.
So a model that had written neither the triage nor a fix looked for a design that beats each of the first kind, and for a promise that each of the second breaks.
The bridge's entries are not among them. Every script showed its history on real processes, and none did with `--control`. The designs below were reasoned, and not built.

## Those that do not stand

They stay in the known issues.

| entry | the two histories that were claimed | what tells them apart |
| --- | --- | --- |
| `known-3-damage-after-power-cut` | The disk zeroes the last synced commit, or power failed just before it. | They are equal only because unwritten log is zero. If the tail were first filled with a pattern, a tear would leave the pattern, and zeros would be damage. That writes each block twice. Only a disk that returns its *old* content is beyond every format, and that breaks the assumption about fsync. It has since been [built](filler.md). |
| `unaware-retired-node-gives-old-epoch` | A new disk's only neighbour is a member of a sleeping team, or was retired and has missed epochs. | They are equal only until the node meets the team. It then learns that its witness was retired, and that a value from before its fault beats one from after. Without a restart it already writes that again: `--awake` holds. A saved note of the witness would carry that across a sleep. The objection was that the copy beats replies. One that is just above the old value beats only what that beats already, but for ties. [That has been built](bugs/teams/unaware-retired-node-gives-old-epoch.md). |
| `known-24-write-without-time-waits-in-client` | A fresh request, and one that has waited. They are the same bytes. | P5 has the rule for that: a record of unknown age is expired. The node can refuse a time-sensitive write without `called_us`, which the manual already asks of clients. That breaks programs which leave it out, so it is a choice. |
| `known-34-token-waits-in-team-of-three` | The silent node is dead, or sleeps with the only copy. | That is true of a hole, below. In the script the subscriber has read the lost record, and waits for replicated ones that a fresh subscriber gets at once. Its doubt is whether the token has dropped a mark. A mark that says so would end it, as [its entry](bugs/waits/known-34-lost-record-waits-for-dead-node.md) admits. |

`known-24` went back to the assumptions when its remedy was weighed. The fresh request and the one that has waited are the same bytes, so a node treats both alike.
Refusing both breaks every program that writes through a generated client without `called_us`, and the fixed script `pauses-add-up`, which demands that such writes are delivered.
Refusing only the first request of a connection from a process older than the node would catch the script's history, but also any long-running program that reconnects. That is a guess, and was not built.

A second review (model-labelled) returned it to the known issues. Equal bytes show that the age is unknown, and P5 says what to do then. So the paragraph above gives the price of a fix, and no impossibility.

- The refusal is a design that keeps every promise, and commands already use it. Writes of other types need none, and the `.proto` example writes only those.
- `pauses-add-up` is about a write that is confirmed and then never delivered. A refusal that names the field is no such loss.
- The assumption said that age counts from the arrival at the node, which is not so. `short-pause-outlives-expiry` freezes a node for 250 ms with a request in its socket, for a record that lives 200 ms.
  A teammate got 9 and 8 of 10 (8 on 0.5.0), and none with `called_us`. Pauses of 420 and 600 ms were noticed in all 25 tries. P5 names frozen processes.

The wait in a paused node's socket is now counted, however short the pause. The driver takes sixteen turns in the briefest type's life, and a write without a time is aged by the longest pause that those could miss.
What remains is the wait inside such a client. The reviewer holds that refusing the write fixes it. That was not done, because every fixed script must go on passing, and `pauses-add-up` demands that such writes are delivered.
No node can both deliver them and tell which have waited. The entry stays among the known issues, and was not counted as one that holds up work on speed.

A third review (model-labelled), by a model that wrote none of the above, moved it to the assumptions. The two histories are in the table below. What it added:

- "A record of unknown age is expired" does not settle it. The `.proto` of 0.5.0 makes the field optional, and defines the age of a write without it. So the fresh write is one that P3 and P6 cover, and refusing it breaks a documented program.
- The start of the client's process is the only sound bound that a node can read. It expires every write of a program that has run for longer than the expiry.
- The age of the connection is no bound, nor is its last answer, nor the node's own start: a program can be frozen between its call and gRPC's send, with its node up all along.

## Impossible

| entry | one history | the other | what was tried against it |
| --- | --- | --- | --- |
| `known-11-revoked-holder-believes` | A holder is out of range, and left alone. | It is revoked meanwhile. | It hears nothing in both. A lease stops the first, which P7 forbids. A revocation that waits for the holder never frees a dead robot's task. |
| `known-13-gap-to-some` | A record's only disk is destroyed. | A backup of it lies in a drawer. | The team must give the gap in both. The restored node could withhold the record until it meets a teammate, but subscriptions must work alone, and an image cannot be told from a sleep. |
| `known-16-expired-then-delivered` | The same. | The same. | Answering "unknown" would be true in both, but a program could then never learn that it must write again. "No disk of the team has it" is true in both too. |
| `known-14-record-of-earlier-boot-comes-late` | An absent teammate is dead, and has nothing. | It has a record of the origin's lost disk. | Holding new records until all have answered keeps the order, and lets any new disk stop a stream for as long as one rover is away. Subscriptions must go on, and order across a disk's loss was never promised. |
| `known-24-write-without-time-waits-in-client` | A program starts, and writes at once without `called_us`. gRPC holds the request for 12 s, until the node is up. | It starts, sleeps for 12 s, and then writes. | The process, the connection and the bytes are the same. The first record must not be delivered, and the second must. The reviews above have the designs that were weighed. |
| A hole waits for every teammate | The silent node is dead. | It sleeps with the only copy of a replicated record. | Any timeout loses that record. |
| `known-9-reboot-expires-living-record`, and the gap for such records | Power is off for a second, and no teammate's clock spans that. | It is off for a day. | A real-time clock would tell, but P5 must hold with wrong wall clocks. The gap could wait for an absent relay, which P6 forbids for the next record. |
| A cloned virtual machine | A node is restored from an image. | The image runs beside it, out of range, with the same devices. | Asking the operator at every boot would end unattended sleeps. |

The verdict on `known-9` is narrower than [the fix](dating.md). That needs teammates' clocks to span the whole time between them.
or two whose uptimes overlap, could date the record too. That case is listed as open.

## Those that break no promise

| entry | the nearest promise | why it holds |
| --- | --- | --- |
| A newcomer gets a gap for what an absent relay has kept | P3, and nothing owed is dropped | All had acknowledged the record before the newcomer was one of them, and a subscriber that asks for pruned records is told of the gap. The newcomer hears the same if the absent node has pruned it too. |
| `known-15-token-repeats-after-all-disks-go-back` | P3 | Every disk that knew the later boots is gone, with replicated records, so P2's one fault is passed too. The token is the same whether its boots followed the backup's or a lost disk's. A mark for every boot would tell, and grow for good. |
| `known-21-value-comes-twice-after-disk-fault` | P4 | The same version again is no regression, and "once" is promised only for `all`. The token is the same whether it was given the value, or skipped it for a successor that the disk has lost. |
| `known-33-reads-fail-after-lost-value` | P4 | Any answer but the refusal is below the client's floor. The newer value is gone for good, or comes back with a backup. |
| An upgraded team of four with a restored disk | P7 | A claim may stay pending. The disks are the same if the retired node, the restored one and an unnoticed backup had granted the task. |
| `full-btrfs-keeps-node-from-waking` | P1 | A full disk is an error. The triage's reason, that every write is refused, holds only with mixed block groups. Otherwise just the socket cannot be made, and `--socket` gives it another place. |

## The choice

What stands is in [the assumptions](../docs/reference/assumptions.md), or on the page of its subject. Its scripts are in `tests/bugs/assumed`, and must go on showing what the manual says.

## Claimed by the author of the fix

| entry | one history | the other | what was tried against it |
| --- | --- | --- | --- |
| The gap after an unnoticed restore is at a place that the subscriber has passed | A token has read boots A and B, and has dropped A's dead mark. An image from A is put back, and its next record names A. | The token has read only B, and boot A followed that unseen. | The token and the record are the same, and a gap is due in both. In the second it must close A, or A's records could come after later ones. No record repeats, since all that a dead mark covers has expired. A mark for every boot would tell, and grow for good. A named cursor knows as much as its last acknowledged token. |
| Records that are written alone between two power cuts expire early | A node sleeps for an hour, wakes alone, writes, and loses power for a second. | It sleeps for a second, wakes alone, writes, and loses power for an hour. | Its disk and every teammate's are the same, since nobody heard the boot between. The record is an hour old in the second, so P5 makes it that old in both. Only a real-time clock would tell. |
| Living records wait behind a hole while their origin is away | The origin is dead. | It is out of range, with the only copies of the earlier records. | A gap loses living records in the second. `retire` ends the wait. |

A model that wrote none of the fixes has since read all three against the promises, with their tests. It ran no new histories. The verdicts are model-labelled.

| entry | could a design fix it? | does it break a promise? | where the manual has it |
| --- | --- | --- | --- |
| The gap at a passed place | Yes, by a mark for every boot, so "impossible" holds only for tokens of bounded size. | No. P3's "once" is about records, and none repeats. A gap is due after that restore, and only its place is odd. | [Disk faults](../crates/core/disk-faults.md#what-an-application-can-notice) |
| Written alone between two power cuts | No. Teammates can measure only the sum of the two times. A wall clock that agrees with that sum can still have been wrong in the boot between. | No. P5 wins over P3, and the bound that is used is the age in the second history, so it is tight. | The assumptions |
| Behind a hole | No. Delivering them breaks the order, and a gap drops living records. The holder cannot know that the missing ones are older than its own first. | No. P6 lets a record wait for earlier ones of its stream. | The assumptions |

## A late record after an unannounced image

This was argued by the model that built the marks. An independent check by a model has rejected it, below.

| one history | the other |
| --- | --- |
| An image of `a` is taken. `a` reboots and writes the time-sensitive `p`, which `b` gets. The image is put back with a lagging clock, and `a` writes `m` alone. A token passes `m`, and resumes on `b`. `p` is late. | No fault. `a` writes `m` alone, the token passes it, and it expires. `a` reboots and writes `p`, which `b` gets. The token resumes on `b`. `p` is the next. |

In both, `b` has only `p`, and the token only a mark of another boot of the same disk, with a lower version. No clock that `b` can read spans `m`. To tell them apart, `p` would have to name every boot that its disk has ever had.
Marking `p` would report a fault in each stream whose reader has moved or slept. The answer in both is a gap before `p`, which says that the stream is not whole there.
`no_time_sensitive_record_passes_for_the_next_after_a_lagging_image_that_was_put_back_unnoticed` demands that gap, and both flags where the token still has a mark from before the image.

**It does not stand.** The two are equal only in what our records say. In the first, the boots of `p` and `m` have the same parent. In the second, that of `m` is the parent of `p`'s. Bulk marks carry just that link.
Longer histories need more of the chain, but a node can learn it once for each boot, as it does for runs. A token that is on no known chain could then get "unknown".
A gap does not say that either: it is the answer to any expired record. So this was a cost of the design, and [is mended](breaks.md#the-chain-of-a-time-sensitive-stream).

The same check read "after three faults a mark can be missing". A rank counts the disks that its boot has heard of, and does not name them. Names would tell, and [now do](breaks.md#no-mark-only-on-proof).
"Unknown" for every record of a third disk would be true, but would never end on a node that does not meet its origin.

## A version that falls after several lost disks

A model that had written neither the code nor the scenario ruled on `version-falls-after-many-lost-disks`.

| one history | the other |
| --- | --- |
| `a` has an empty disk, meets only `b`, and writes `x`. It loses that disk, meets only `c`, and writes `y`. | The same two disks, clocks and meetings, in the other order. |

Each disk sees the same in both, so `x` and `y` have the same versions in both. In one of them the later value has the lower version. To wait for the absent teammate breaks P6.
The subscriber's node can then give that value, or nothing. The origin could write it again above the other, but may have left by then.
So a design can keep versions from falling only by hiding the one living value, which is no better. **It stands,** for a truly later value, after an expired one, outside the three conditions.

The honest answer is built: the older value never follows the newer, reads and new subscriptions give the newer, and the first write after the team has met reaches an open subscription.
`a_value_follows_an_expired_one_though_its_node_has_lost_two_disks_before_the_team_met` demands those. The checker allows just this case, and the scenario is a regression again.

## A filter that has closed its input

The same model ruled on `serve-misjudges-pipes --closed`.

| one history | the other |
| --- | --- |
| A subshell reads the program's output from a named pipe, closes that, works, and prints the reply. | A job reads its settings from that pipe, closes it, works, and prints a line for the log. |

They can be the same script, so even a trace of all calls cannot tell them apart. To wait in both breaks programs that start a job, since 0.7.0 "replies when that exits". **The histories stand.**

`serve` knows when it replies that some process can still print. So the reply says that it [may be cut](bugs/commands/serve-cuts-reply-in-silence.md), which is true in both.

## A bridge without its notes

A model that had not written the assumption read it, and then mended what it had found.

| one history | the other |
| --- | --- |
| A publisher sends 1 to 9, which are saved. The bridge stops and loses its marks. It gets 3 and 4 again, and the publisher freezes. | The same, but the publisher ends. Another with its GID, whose clock has gone back, keeps its own 3 and 4. |

With a `latest` type or a pruned log, the bridge has the same bytes in both. It waits or sets them aside, and says so. That stands where the marks are *lost*.
Where the bridge has dropped them itself, or never kept them for a volatile topic, every mark would tell the two apart, so that is a cost of bounded notes.
[A sample](bugs/bridge/bridge-holds-value-behind-long-life.md) now ends that wait for a publisher that goes on. The words in the log had never come while messages did.

## A claim that is given up on a disk that is then lost

This was argued by the model that built withdrawals. Another found that **it stands**, and saw the honest answer on real nodes after a wipe.
The histories differ once a teammate has accepted the withdrawal, so "before a majority has heard" is a little wider than they prove.

| one history | the other |
| --- | --- |
| `a` claims a task. Its teammates vote, and it hears none of that. It answers `GivenUp`, and loses its disk before the withdrawal has left. | `a` hears the votes, answers `Granted`, and its robot begins. It loses its disk before its next message has left. |

Teammates have heard the same intent and cast the same votes, and the new disk is empty in both. In the second, freeing the task would grant it twice. So it stays held in both.
The honest answer is `held()`, which says "catching up" and then lists the task. A restored disk that has missed a boot is alike: that boot may have been told of the grant, or not.

## A bridge that DDS does not reach

A model that had not written the bridge ruled that its row breaks no promise: nothing is taken or acknowledged, no answer is wrong, the guide states the condition, and the log has an error.
The program's volatile messages are lost all the same, as for any ROS node there. So the row is among the stalls, and keeps its tests.
