# After two disk faults an older value beat a replicated newer one

Fixed for faults that the node notices. A restore that leaves no sign has no fix.

**Found by** the project's own swarm, and shown on real processes by a model tester of values.

**How it showed.** One node's disk was replaced while a third was away, which began epoch 1. Another node wrote a key, lost its
disk too, and met only the third. It began epoch 1 again, and with a clock that was behind, its new value lost to its old one.

**Cause.** An epoch is above the lost past only if the answering teammate has heard of every earlier one. A write that meets an
older value with a higher version was written again, but only within its own boot.

**Fix.** A disk that notices a fault notes where its writes begin from then on. Such a write is newer than any own value that
does not follow that place, so it is written again in any later boot. A value that does follow it shows a silent restore, and
is left alone. The old value is entered only after the hold that it causes, so the second write gets the next version and no new
epoch. My first design lacked that, and would have beaten a teammate's reply.

Jumping by the number of absent teammates does not help: both nodes jump alike. A quorum for each epoch was measured earlier
(`epochs.md`), and keeps writes from a sound neighbour.

**What is left.** The older value shows on nodes that have both until the origin gets it too. A copy in a proxy run does not say
what it follows, and wins as before. And an image that is put back without `rille restored` is bit for bit a node that slept:
a value on it may be older than one that comes back, or may have been written after the restore, with the same versions.

**Cost.** A table entry for each type after a fault. The first version let a stale image
[overwrite later values](../restores/old-card-overwrites-newer-values.md).

**Tests.** `a_write_after_a_second_fault_beats_the_lost_past_without_a_meeting_in_between` and
`a_write_after_a_fault_does_not_beat_what_a_silent_restore_has_taken_since`.
