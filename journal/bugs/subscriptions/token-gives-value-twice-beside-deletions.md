# A token gave a value twice beside deletions

**Found by** a rule of the simulator's mirror, which failed in 30 of 300 `contacts` seeds while 0.7.0 was being made. The rule was put aside until [tokens](token-repeats-value-after-deletion.md) were fixed, and never came back.

**Now.** The mirror objects to any value that comes twice with no deletion of its key between, unless its token has had to start anew after a disk fault. It resumes after three events in ten. It held in 200 `contacts` seeds.
So what is left is the documented repeat after a late deletion. Which of the fixes of that time ended the 30 failures was not traced.

**A wrong guess.** A first count from the mirror's events had repeats in 25 of 99 seeds. It did not know that the mirror starts afresh after a disk fault.

**One cause was left:** `room-130000048`. After a deletion, the values of its key that have been passed come again. A read error stops that halfway, a new value of the key comes at its own place meanwhile, and then counts as passed.
The run that owes them now goes first, and while it is stalled, one that reaches a value of that key waits with it.
