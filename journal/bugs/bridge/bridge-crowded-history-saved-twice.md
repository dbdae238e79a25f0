# A history behind a busier publisher was saved twice

**Found by** a model tester. [Stored marks](bridge-doubts-history-until-its-end.md) left it.

**How it showed.** After a restart, a `KEEP_LAST` history that was older than its topic's last 16,384 messages broke off for 12 s, or the bridge stopped. It was saved again.

**Cause.** All publishers shared the marks, so a busy one pushed out a quiet one's. Without marks, a timer or a stop ended the doubt with a guess.

**Fix.** Each publisher keeps its own last 16,384 marks, so the first message proves a history old. Where marks are lacking all the same, a history whose stamps suit the known life
waits for as long as its publisher is in the graph, and 10 minutes more. It may begin again meanwhile, which used to end the doubt too. A stop leaves the doubted messages in a file for the next run.

**Not enough by itself:** the shared design's "spool until the publisher has gone". A publisher that crashes during its history has gone, and that part would be saved twice. With marks it is not.

**What is left** is an assumption. Two histories: the marks lack the numbers 10 to 50 of a GID, messages with those numbers and suitable stamps come, and nothing follows. (a) They are the old publisher's, which then crashed.
(b) They are a new one's, with the same GID and a clock that was set back. The bridge saves them, and logs that they may come twice. Keeping every mark would tell them apart, at 32 bytes a message without end.

**An independent check by a model.** With lost marks the two histories are indistinguishable. With a deep history they are not, as the last sentence says, so that half is a known issue again.
The wait without limit [held a new publisher's messages](bridge-holds-new-publisher-with-early-clock.md), and now ends after a minute of silence.

**Cost.** The file of marks can take 8 MiB, where it took 1, and more only with over eight busy publishers in the graph. One more file, with one fsync at a stop that has doubts: the spool could not have them, as
it holds what is to be saved, in order. In history (b) the messages wait until their publisher reaches a known number, or has gone.

**Tests.** `bridge-repeats-slow-history` with `--frozen --crowded`, `--frozen --unmarked` and `--brief --unmarked`, which each fail without the fix. `bridge-keeps-doubted-messages` shows that the file loses nothing.
