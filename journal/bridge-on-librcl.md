# The bridge runs on the robot's own ROS

This replaces the bridge on RustDDS of [ros2-bridge.md](ros2-bridge.md). Its cursors, ledger and latches stay. The entries in
`bugs/bridge` that concern RustDDS, such as forged acknowledgements, stand-in writers, joining anew and replaced clocks, describe code that is gone.

## The problem

Up to 0.5.0 the bridge had been tested only against bare DDS programs. On a real Jazzy and Kilted it failed in eight new ways. It went
mute when the robot's address changed, lost large and one-shot messages, took 7 to 10 s for a map, ignored a discovery server, and
belonged to no node. Six came from being a second DDS implementation beside the robot's. The others were a missing log line, and one rate for all publishers.

| Option | For | Against |
| --- | --- | --- |
| Patch RustDDS, or use Cyclone's C library (not tried) | Needs no message packages, and can address one subscriber. | No discovery server, no shared memory with Fast DDS, no Zenoh. |
| `rclpy` (not measured) | The robot's own middleware. | A rewrite, and Jazzy does not give a message's publisher. |
| `rclrs` or `r2r` (not tried) | Safe bindings. | They bind one release at build time. |
| **Load `librcl` at run time** | The robot's own middleware, and a build without ROS. | An unsafe binding, and acknowledgements only for all subscribers together. |

The functions used have the same signatures from Humble on, and one struct differs. A prototype passed seven of the eight cases.

## A topic stops after several pauses

The prototype failed `bridge-pause-still-expires-programs` in 8 of 24 runs. A plain subscriber had passed 12 of 12, so the bridge's
profile or its way of taking messages looked guilty. That was wrong. With eight publishers that all send in the moment of the wake, a plain
`rclpy` subscriber went deaf in 4 of 4 runs, and the prototype in 4 of 4 on Jazzy and 4 of 4 on Humble.

The processes' maps showed why. The subscriber listened on inode 879 of `/dev/shm/fastrtps_port7911`, which was deleted. The three publishers that
still got through had the same inode, and the name now led to inode 1184, which had no listener. Fast DDS declares the port of a paused process
broken. Its senders then make and remove that file over and over, and one of them removes the port that the woken process has just made. That last step is inferred.

| Option | Why not |
| --- | --- |
| UDP only | Passed 12 of 12 for the prototype. But it overrules the robot's transports, and large best-effort messages then overflow a default socket, which was one of the eight. |
| A `healthy_check_timeout_ms` so long that the port never breaks | By the source, senders would then never let go of a killed bridge's port, and whichever program next got its number would be deaf. Not tried. |
| A new node when the port is gone | Publishers drop what they kept for the old one. |
| Set the port's flag in the mapping | Depends on a private layout. |
| **Hold up the port's thread for 3 s with a signal** | Chosen. Fast DDS then finds the port broken, and makes it anew by its ordinary path. The matches stay, so reliable publishers repair all. |

The thread was first found by its name, which Humble does not set. It is now the one whose system call waits on an address in the deleted mapping.
Four runs of five such pauses on Humble then lost nothing, with ten repairs among them.

The robot's programs have the same weakness, and the bridge cannot mend theirs. So scripts that freeze a program give it UDP.

## Settings

Fast DDS took 3 s to confirm a batch, and takes 56 ms with a heartbeat of 50 ms. The prototype set the variables of both Fast DDS 2 and 3. Kilted reads
the old one too, and refused the old tags, so there it had no settings at all. Only a script that wants a silent log showed that. A profile in a memfd failed, since Fast DDS 3 calls `realpath`.

A one-shot publisher can send before the bridge has found it, and the repair by default starts after 70 ms. The bridge sets 1 ms. With a plain subscriber beside it, at a load of 25 to 35,
neither lost any of 240 on Jazzy. On Kilted the bridge lost 6 of 600, and the plain one 16. Alone there it lost 0 of 720, and 1 of 600 with ten runs on four cores.
Starved threads were the first guess, but a higher priority did not help. Captures showed that a publisher on Kilted answers a request for a repair only after 100 ms,
when this one has ended. No subscriber can change that, so the script's programs stayed for 0.5 s on Kilted. The [review](#review) put 0.1 s back, as an open bug.

## Repeats

ROS cannot address one subscriber, so a batch that a successor needs goes to all. A crash or a freeze mostly happens while nothing is under way, so after
a quiet second the first message goes alone. In `bridge-rejoin-repeats-to-healthy-subscriber` the healthy subscriber so gets 1 of 10 twice. It costs one more
acknowledgement for each burst, which is about 70 ms.

Fast DDS does not give a subscription a transient-local message again when its publisher is back after a lease. The bridge would have withdrawn
that latch for good. It now subscribes anew, and writes the topic's newest message after the restored one, so that subscribers do not end on the older.

## Sharing the rate

The node has one token bucket for a type. At 200, 20 and 1 Hz against a rate of 100, the slowest publisher got 0 to 3 of its 30 messages through.

| Option | Why not |
| --- | --- |
| A fixed part of the rate for each publisher | Wastes what the slow ones leave. |
| Retry a slow publisher's refused message | Needs no copy of the bucket, and would cover a lack of air too. But it delays the whole topic, and with many middling publishers the queue grows. Not tried. |
| A key for each publisher | Changes the keys that programs read. |
| **Follow the bucket, and have each publisher leave tokens in proportion to its debt** | Chosen. The three now get 2,370 of 6,000, 600 of 600 and 30 of 30. |

It judges messages as they go to the node, and not as they arrive. Otherwise superseded and expired ones would use up the rate, and the last of a burst on a `latest` topic would be dropped.

## Cost

`tests/ros/bench.py` on Jazzy, with both versions built with fat LTO and run side by side, on 32 cores at a load of 23 to 37:

| | 0.5.0 | On `librcl` |
| --- | --- | --- |
| Odometry at 100 Hz, % of a core in the sending bridge, three runs | 6.4 to 6.8 | 6.3 to 6.7 |
| The same in the receiving bridge | 4.5 to 4.6 | 5.25 to 5.35 |
| Its median delay | 3.5 to 3.6 ms | 3.5 to 3.7 ms |
| A 1.7 MB map every 5 s, from publisher to subscriber, one run | 2 of 6 came, the slower in 38 s | All came, with a median of 0.49 s |

The prototype's receiver took 1.34 times the old one's, without LTO. It waited for the publishing thread after each message, and now waits only before the next. The two changes were not measured apart.

## Runs

Each ran once, at a load of 35 to 110 on 32 cores. The eight new cases all fail on 0.5.0.

| ROS | Scripts that pass | The others |
| --- | --- | --- |
| Jazzy, Fast DDS | 107 of 107 | |
| Kilted, Fast DDS | 107 of 107 | |
| Humble, Fast DDS | 105 of 107 | That build has no discovery server, and one script asks for a type's hash. |
| Jazzy, Cyclone DDS | 104 of 106 | The programs lose each other when the address changes. A new subscriber makes its neighbour skip, as it does with a plain publisher in 2 of 2 runs. |
| Humble, Cyclone DDS | 104 of 106 | The address, and the hash. |

## What was given up

- Running without ROS, on Foxy and Galactic, and carrying a topic whose message package is missing.
- Repeating a batch to one subscriber alone.
- Knowing when a volatile subscriber has found the bridge. It gets half a second. Fast DDS repairs what a slower one misses, and Cyclone DDS may not.
- On Cyclone DDS, the log line for a skipped message, as there are no sequence numbers.
- Cyclone DDS in CI. Its runs by hand used the Apache-licensed builds of Humble and Jazzy within the wheel `isaacsim-ros2` 6.2.0.0, as no other package had `rmw_cyclonedds`.

## Review

A model that wrote none of the bridge checked it, so these verdicts are model-reviewed. It ran Jazzy and Kilted on Fast DDS, at a load of
40 to 270 on 32 cores. It did not repeat the runs on Humble and on Cyclone DDS.

### The replaced tests

| Test | Verdict | What was done |
| --- | --- | --- |
| `bridge-loses-one-shot-messages --kilted` | Weaker: its timing was changed. | It has 0.1 s again, and is an open bug. The bridge lost 2 of 180, and a plain subscriber in its place 4 of 240. On Jazzy they lost 0 of 300 and 0 of 120. `--linger` keeps the 0.5 s. |
| `bridge-rejoin-repeats-to-healthy-subscriber`, `-repeats-to-neighbour-in-process`, `-repeats-unacknowledged-batch` | Weaker, as "at least once" allows. Each names the exact repeat. | `--once` has the old verdict, as an open bug. |
| `bridge-pause-loses-messages --long` | A fair comparison. | The bridge and the plain subscriber both lost exactly 20 to 621. |
| `known8-second-subscriber-late` | A fair comparison. | |
| Ten scripts whose frozen program uses UDP | As strict, since UDP was their path to the old bridge. But it is no longer the default path. | Two whose program is a bystander have the default transports again. `--shared-memory` gives them to the others, and 42 of 42 such runs passed. |
| `bridge-everyday-use` | Weaker in two details. | Each stop must exit with 0 again, and a damaged padding shows. |
| `bridge-restart-regresses-latest`, `-new-subscriber-makes-neighbour-skip` | Their bugs showed only on Cyclone DDS, which CI no longer plays. | Nothing. They need a run by hand before a release. |
| The others | As strict, or stricter. | |

The seven scripts that first showed the new faults were also run unchanged. All passed on Jazzy, and all but the one-shot script on Kilted.

A subscriber that was frozen for 4 s went deaf to a plain publisher in 1 of 628 freezes, and to the bridge in 0 of 634. The guess that the bridge's
short heartbeat would make that likelier was wrong. The chance is small but not nil, so the other eight scripts keep UDP, and
`bridge-frozen-subscriber-goes-deaf` plays the default transports.

### The signal

It is sound. The handler only waits, which is no more than the scheduler may do to any thread, and the thread is one of this process. Two designs
without it were tried, and both measure worse:

| Design | 400 kB to a best-effort subscriber | 400 kB from a best-effort publisher | Address change | A robot with only shared memory |
| --- | --- | --- | --- | --- |
| **The signal** | 5 of 5 | 20 of 20 | Holds | Works |
| UDP only | 1 of 5, three times | 14 of 20 | Holds | Not run |
| Send as the robot does, but announce only a UDP address, with a larger socket | 5 of 5 | 20 of 20 | Holds | The bridge hears nothing |

The last also got 16 of 20 best-effort messages of 1 MB, where shared memory got 10. But it lives in the profile, so a robot with a profile of its own would have no remedy.

### Finds

- **A record that was too long for a type of fixed size ended the bridge,** and did so again at each start. Fast DDS refuses to publish it, and any refusal was
  fatal. It is now dropped and logged (`bridge-ends-on-overlong-message`). ROS gives one code for all refusals. A passing one would be dropped too, but none is known for a `KEEP_LAST` publisher.
- **`set_var` ran beside other threads.** Loading `librcl` starts two of LTTng, and the profile's tags are known only after that. The bridge now starts anew with the variables set.
- **A latched topic left the graph with its last message.** That made `bridge-restart-revives-deleted-value --move` a race, which a slow program lost. The topic now keeps a publisher.
- **On a busy disk `bridge-lets-busy-publisher-crowd-out-others` failed,** with 887 of 5,961 at 200 Hz and 451 of 600 at 20 Hz. The publishers kept their pace, so processors were not short.
  The bridge waits for each write of a `latest` key, and so for an fsync. With fsyncs of 60 ms the three publishers got 33, 392 and 30 through. A `write_stream` with 32 under way
  was built and gave 333, 148 and 2: a teammate still got one value for each fsync, and now mostly the busiest publisher's. So it was dropped. The script keeps its limits and has
  its nodes on a tmpfs, and `--slow-disk` is an open bug. The remedy would be a key for each publisher, or a node that sends each value of a commit.
- **A bridge with another `/dev/shm` than the programs carries nothing, in silence.** 0.5.0 worked there, over UDP. Two plain nodes fail alike, so the manual and the changelog give the remedy.
  Another user is said to do the same, and was not run.

Nothing was lost with backlogs of 3,000 messages of 8 kB while the subscriber or the bridge was frozen for 3 to 60 s. Nor was it in three runs of 3,000 messages
from publisher to subscriber, under 49 kills and pauses of nodes, bridges and the publisher. Those repeated only after a SIGKILL of the bridge.

Odometry at 100 Hz was measured again, with release builds side by side at a load of 60, three times each. The sending bridge took 6.55 to 6.75% of a core against
0.5.0's 5.8 to 6.25, and the receiving one 4.65 to 4.75 against 3.8 to 4.25. By the medians that is 1.10 and 1.16 times as much.

### The script on shares moved to a tmpfs

It failed once in a whole CI run, at a load of 140: 451 of 600 messages at 20 Hz and 887 at 200 Hz. The likely cause is the busy disk, which was not
shown for that run. A model that wrote neither the script nor the change has read it. The limits are the same. It no longer meets a real fsync, so it is
less strict in that, and `--slow-disk` plays that case as an open bug. The bridge itself was not mended.

### Two losses in a CI run

Both scripts had passed in two earlier runs of this bridge, and failed in one of 6dc024ff. Both guesses below were wrong, as [bridge-last-losses.md](bridge-last-losses.md) shows.

- `bridge-rejoin-loses-warnings --restart`: the subscriber lacked the 46 warnings of 3.07 s after a restart. That is Fast DDS's period of announcements, so the guess is
  that it missed the first five, and found the bridge long after the half second that it is given. The bridge now announces itself forty times, 100 ms apart. The cause was
  not traced and the failure was not reproduced, so this may not cure it. The script is unchanged, and the loss is listed. The real cure is proof that a subscriber has found the bridge.
- `bridge-pause-loses-messages --long`: the bridge lost 20 to 621, and the plain subscriber only 198 to 621. So a plain node does not always do the same. It was an open bug in 0.5.0,
  and is one again.
