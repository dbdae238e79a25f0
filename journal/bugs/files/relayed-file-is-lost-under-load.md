# A carried file is called lost on an overloaded host

**Open.** At a load of 60 to 80 on 32 cores, `file-on-relay-is-given-up` failed in 11 of 14 runs: both of 0.7.0, and the rest of later builds. It passed in CI at a load of about 40.

In the one run that was examined, the recipient had a quarter of the file's chunks at the end. The script's check that the relay has them all measures the log's files, which filler makes that large anyway.
So either the relay had only a part, and `lost` was true, or the rest was skipped.

**A wrong guess.** The recipient gives up 5 s after it has met the relay, which looked like a timer in place of evidence. Waiting for the relay's report instead changed nothing: two of three runs failed. That change was dropped.
