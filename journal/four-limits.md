# Four limits, checked by a second model

Read on 28b37801. In all four the *doubt* cannot be avoided. In three of them the *outcome* can, at a price, so "no design can avoid" says too much.

## A clone that differs only in its network cards: avoidable

- (a) A robot that holds a task is switched off, and its only network card is swapped.
- (b) Its image boots on a second board with the same serial numbers and another card, while the first works on out of range.

Disk, devices and frames are the same, so no node can tell. But the node does see that something has changed, and it could wait, as 0.7.0 did.
It answers "granted" instead. That is a guess: in (b) two robots hold the task. The number rises and status warns, which helps only a program that checks either.
`counterfeit-clone-shares-fencing-number --new-card` gives the clone the task under number 2.

Waiting costs one `rille resume --claims` after a repair, when somebody is at the robot anyway. P7 prefers a pending claim to a double grant, so this is an open bug.
Such a clone also *shows other hardware*, so the assumption as written does not cover it.

A clone that differs in nothing is another matter. It looks like every waking, so waiting would need an operator every 90 minutes. The higher number is all that an unattended node can give.

## A copy of a running machine's memory: unavoidable for numbers already held

- (a) A machine runs on, and its program has the number 1.
- (b) Its memory is copied, and both run on.

The second program uses its number without calling anybody, so there is no answer to make honest. A lease would not help before it ends. Stopping once the other run is heard is all that a node can do, and by reading it does.

Two parts of the same assumption are choices. A process that *restarts* on the copy could renew, at a round for each task and restart.
Two copies that make the same *new* claim share a ballot only because nothing in it is drawn after the copy. A number drawn for each claim would let a voter refuse the second, wherever the two kernels' random numbers or clocks differ. Neither was tried.

## `SendCommand` with no caller: a choice of the API, and no wrong answer

- (a) A program calls `SendCommand`, wants no reply, and exits.
- (b) A client of 0.7.0 calls `SendCommand`, and dies before `AwaitReply`.

The node sees one call and a closed socket in both. The command runs, as the `.proto` says, and nobody is told "not run".
It could be avoided by releasing a command only while an `AwaitReply` waits. Then (a) would silently stop working. `CallCommand`, which the current clients use, has no such gap.
So this is the price of keeping an old call's meaning, and belongs with that call and not among the impossibilities.

## `rille sub --cursor` into a filter: no pipe can tell, and the command guesses

- (a) `grep` reads 50 lines and passes them on, and its reader stores them.
- (b) The same, but that reader is killed after the first.

`sub` sees the same reads in both, and the pipe stays open. Nothing comes back through a pipe, so no rule both moves the cursor and loses nothing.
It counts a line that was read as taken. On real processes, (b) left 0 of 50 records for the next run, and `sub` printed no warning. A plain `read` that was killed lost one.

That keeps the promise as the manual words it, and `sub -- PROGRAM` loses nothing. It is not the cautious answer, which would be to refuse `--cursor` into a pipe unless an option accepts the loss.
That would break scripts, and is a choice.
