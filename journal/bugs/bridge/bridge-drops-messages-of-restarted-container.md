# A restarted container's messages passed for repeats

**Found by** a model tester of the clients and the bridge, on 0.6.0.

**How it showed.** A publisher that always had the process id 1 lost all its acknowledged messages in 9 of 1,200 runs.

**Cause.** The bridge took GIDs to be unique, and a number that it had seen for a repeat. Fast DDS's GIDs of one host and process id differ in 16 random bits.

**Fix.** A message is known by its number and its time stamp together, which are only compared for equality (`lives.rs`). The ledger keeps those of each publisher's first and last message,
and memory has the topic's last 16,384. A history that starts between the two waits until a known message follows, for 12 s at most, and is otherwise new.

| Option | Why not |
| --- | --- |
| Forget a publisher that leaves the graph | It also leaves when its lease ends, and a stopped bridge sees nobody leave. |
| A later stamp means a new publisher | A robot without a real-time clock starts each boot in the past, and a step back would repeat a history. |
| Store every message's stamp | A `KEEP_ALL` history has no bound. |

**Left.** Stamps are still ordered in two places: against the time of a ledger from 0.6.0, which has none, and in the 20 s for which two ROS nodes listen.

**Cost.** About 22 bytes more for each publisher in the ledger. A history that is cut off before a known message comes twice.

**Tests.** `tests/bugs/fixed/bridge-takes-reused-id-for-repeat.py`, which gives each run the same GID, and those in `outbox.rs`. The tester's script, `tests/ros/containers.py`, now loses
0 of 3,600 messages. It is run by hand, since it leaves the GIDs to chance, and its set-up took 210 of its 240 s at a load of 25.
