# The bridge's last losses

This follows [bridge-on-librcl.md](bridge-on-librcl.md). Runs were on Jazzy with Fast DDS, on 32 cores at a load of 60 to 80, unless they say otherwise.

## A restarted bridge waits for the subscribers that it had

A subscriber once lacked the 3 s of warnings after a restart of the bridge. The guess was that it had found the bridge late, and the bridge was given
forty initial announcements. With those, 1 of 120 restarts lost the same 3 s, for all three of its subscribers.

It is the bridge that finds the subscriber late. In a capture the subscriber answered the bridge's first announcement within a millisecond, and the bridge
took no notice until the subscriber's next periodic one, 3 s later. Presumably Fast DDS announces itself before it listens. A program answers only the
first announcement, so more of them change nothing. Of 60 starts of the bridge 19 took over a second to match, and the slowest 3.4 s. A plain publisher took up to 3.0 s.
The bridge held its messages for exactly 3 s, and then gave them to nobody.

The other direction does no harm. With the bridge's publisher hidden from a reliable subscriber for 8 s (`--one-way`), the old bridge lost nothing on Jazzy or Kilted.
The publisher keeps all from the moment of its own match. So that match is the proof, and what the bridge lacked was knowing whom to expect.

| Option | Why not |
| --- | --- |
| More announcements | Measured above. They are gone. |
| Hold messages for 4 s | It covers this race, and is kept for a first start. A program that is busy for longer still loses. |
| Hold living messages whenever a topic has no subscriber | A second subscriber still loses. |
| Note the number of subscribers | A newcomer would stand in for a late one. |
| Note their GIDs | Each boot of the robot would wait out the limit, since all are new. |
| **Note their nodes' names, less a process id or address at the end** | Chosen. |

The limit is 20 s, the lease after which a running bridge gives a silent program up too. That is also the cost: if a subscriber ends for good while the bridge is down, its
topic waits that long, or for half of each warning's life. Backlogs and current values had the same loss, and wait too. Poses do not, as the next one replaces them.

`bridge-restart-loses-to-slow-subscriber` freezes one of two subscribers through the restart. It lost 68 to 73 messages in each of three variants before, and loses none now. None of 120 further restarts lost any.

## A pause beyond the lease

`bridge-pause-loses-messages --long` once failed, since the plain subscriber beside the bridge had kept the first 18 s of the pause and the bridge none.

Those are the messages that a publisher sends before it gives the subscriber up. Over UDP they wait in the socket. There the plain subscriber kept about 19 s in 40 of 42 runs,
and the bridge 25 s in 41. The others kept nothing, probably because the timer of leases ran first at the wake. Over shared memory they go with the port, which Fast DDS declares broken. The first guess was the same race. But with that thread held
by `ptrace`, shared memory still kept nothing in 4 of 4 runs. It depends on where the receiving thread is stopped. With leases of 4 s and pauses of 6 s:

| Stopped | The bridge kept more than one message | A plain subscriber did |
| --- | --- | --- |
| At any moment | 0 of 320 | 0 of 320 |
| While the port's thread runs | 3 of 107 | 3 of 105 |

Which instructions matter was not traced. The chance is the same for both, so the script was wrong to fail when the plain one was lucky. It now asks that the plain one loses all from the end of its lease on,
and holds the bridge to the same limits as before. `--long --udp` takes the chance out, and compares the two message by message.

### The bridge could stay deaf for good

Those runs showed something worse. After a first pause beyond the lease, over UDP, the bridge got nothing more in 7 of 100 runs, and the plain subscriber in 3. With shared memory it happened twice in the runs above.

The publisher has given the paused process up, but that has not given the publisher up, if it reads a waiting announcement first. So it takes its endpoints to be known. The publisher undoes that by an ACKNACK of the
number 0, which it sends 70 ms after finding the process again. In the capture that was read closely, a heartbeat came within that time, on account of a third program. The request was never sent, and the ordinary ones were ignored.

| Option | Why not |
| --- | --- |
| Call it a limit of ROS | It is one, but the topics stop in silence. |
| Make a new endpoint, so that discovery speaks again | It cured 0 of 3 deaf plain subscribers. |
| An endless lease | A killed bridge would block each `KEEP_ALL` publisher for good. Not tried. |
| Replace the ROS node | It would lose up to 3 s more in all the cases in which the old one still works. Not tried. |
| **Make a new node, and let the old one listen for 4 s more** | Chosen, and later [lengthened](bridge-joins-anew.md). The outbox already leaves out what comes twice. |

`--long --udp` drops that request. The old bridge and the plain subscriber then stay deaf, on Jazzy and on Kilted, and the new bridge goes on within 2.5 s in 6 of 6 runs.
The new node also waits for its subscribers, as after a restart. Cyclone DDS is left out, since without sequence numbers the bridge could not tell what comes twice.

### Two more, from a run on Cyclone DDS

A woken bridge gives healthy programs up, as their leases have run out by its clock, and finds them again a moment later. In that moment it published the warnings that had waited in the node.
`bridge-long-pause-loses-warnings` failed in 14 of 20 runs on Cyclone DDS, and in 1 of 20 on Fast DDS. After a pause of over 2 s each topic now lets half a second pass, and then waits for its subscribers as
after a restart. None of 40 runs then lost a warning.

Four of those saved a transient-local history twice instead. Cyclone DDS sends it again after a lease, and the bridge knows it only by its last message. So the earlier ones passed for new if they were taken
before that had come. A message that is older than the last one seen now waits a second for the rest. `bridge-saves-history-twice-after-lease` failed 3 of 3 runs on Cyclone DDS, and now passes 3 of 3.

## Several publishers on a slow disk

A key moves on once for each fsync. With fsyncs of 60 ms, publishers at 200, 20 and 1 Hz got these messages through in 30 s, against a `max_rate` of 100:

| Option | 200 Hz | 20 Hz | 1 Hz |
| --- | --- | --- | --- |
| One message for each fsync, the oldest first | 21 to 33, with gaps of up to 4.6 s | 369 to 390 | 30 |
| The publishers take turns (by arithmetic) | 210 | 210 | 30 |
| Those that wait go together under further keys, up to four of each publisher | 1,519 to 1,547 | 599 to 600 | 30 |
| **The same, up to eight** | 2,365 | 599 | 30 |

The newest always has the topic's own key, so a program that reads that key gets what it did in 0.5.0. A fixed key for each publisher would also be fair at relays and on a busy radio,
but the topic's key would no longer have its newest message. The further keys are used only once a message has waited 25 ms, since on a busy radio they take turns with the newest.
The script is back on a real disk.

## What is left is ROS's

| Case | The bridge | A plain node in its place |
| --- | --- | --- |
| On Kilted, a publisher ends 0.1 s after its only message | Lost 2 of 180, and 6 of 600 | Lost 4 of 240, and 16 of 600 |
| A subscriber on shared memory stays deaf after a freeze | 0 of 634 | 1 of 628 |

Those counts are from [bridge-on-librcl.md](bridge-on-librcl.md). Both cases are now limits on the bridge's page, and the second's script is `tests/ros/freezes.py`.
Three scripts had an option `--once`, which asked for more than "at least once". It is gone, and each still names the one repeat that it allows.
