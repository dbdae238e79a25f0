# When and how the bridge joins ROS anew

This follows [bridge-last-losses.md](bridge-last-losses.md), and replaces its hand-over of 4 s. Runs were on Fast DDS, on 32 cores at a load of 50 to 100.

## The hand-over lost messages

A review suspected a loss, since the woken bridge makes its new node before it drains the old subscription. That guess was wrong. With the main thread held by `ptrace`,
five messages waited in the subscription through a pause of 55 s, and all were saved in 10 of 10 cases. Reading the code showed two other losses:

- The former node stopped listening after 4 s. A publisher that was kept from the new one for 7 s lost 56 messages, in 4 of 4 runs.
- The former node was read first. If a publisher found the new one earlier, its first messages then passed for repeats. One run without any trigger lost
  the first message after the pause, presumably so. Hiding the former node for 2 s did not show it, so a test in `outbox.rs` does.

| Option | Why not |
| --- | --- |
| Read only the former node, for longer | It keeps the second loss, and delays every topic if that node is deaf. Not built. |
| Hold all messages until the hand-over ends | A delay of 20 s. Not built. |
| **Read both for 20 s, and let a backlog wait up to 4 s at a gap in a publisher's numbers** | Chosen. `bridge-loses-messages-in-hand-over` failed 5 of 5 runs before, and passed 5 of 5. |

The review also named three ways in which `bridge-pause-loses-messages --long` can fail by chance. None showed in 18 runs. In the eight that were read, the topic went on within 0.8 s, where 6 s are allowed.
The other two are the timing of Fast DDS's own threads.

## A woken program stayed unheard

`bridge-saves-history-twice-after-lease` freezes a publisher beyond its lease. In 13 of 220 runs the bridge never heard it again, and a plain subscriber did not in 7 of 80.

Captures showed the mirror image of [the deaf bridge](bridge-last-losses.md#the-bridge-could-stay-deaf-for-good). The bridge has forgotten the program's endpoints, and asks for them anew 70 ms after
its return, unless a heartbeat comes first. One does if the program had an unacknowledged endpoint when it froze. Publishers and subscribers are told in two streams, and either or both can stick.

| Option | Why not |
| --- | --- |
| Ask sooner | The heartbeat comes within a millisecond of the return. |
| Count Fast DDS's participants | It would also see a program with both streams stuck, but takes a C++ call whose result is a `std::vector`. Not built. |
| Start a scouting node after each unexplained change of the graph | The same gain, but a program that has ended looks like a frozen one, so healthy robots would get a stream of short-lived nodes. Not built. |
| **Join anew if a program that was whole has only one end of `ros_discovery_info` for 5 s** | Chosen. Batches under way are acknowledged first, as at a stop. |

`bridge-half-finds-woken-program` drops either request. It failed in all four ways before, on Jazzy and Kilted, and passes now, with no repeat to a healthy subscriber.
In 200 more runs of the first script, 11 were cured so, and 4 still failed with both streams stuck. That needs a new publisher and a new subscriber just before the freeze, as at a program's start.
With 3 s between the start and the freeze, none of 160 runs failed or joined anew. It stays a limit on the bridge's page.

## Measured again

One-shot publishers on Kilted lost 5 of 540 messages to the bridge, and 8 of 540 to a plain subscriber in its place. Over all entries that makes 13 of 1,320 and 28 of 1,380 in the runs that compare them.
The publisher ends before it answers a request for a repair, so nothing more was tried.

Odometry at 100 Hz, with release builds side by side at a load of about 70, in % of a core, three runs each:

| | 0.5.0 | Now | Ratio of the medians |
| --- | --- | --- | --- |
| Jazzy, sender | 5.15 to 6.55 | 5.55 to 7.25 | 1.16 |
| Jazzy, receiver | 3.45 to 4.45 | 4.10 to 5.20 | 1.27 |
| Kilted, sender | 5.60 to 7.25 | 5.65 to 7.45 | 1.08 |
| Kilted, receiver | 3.40 to 4.35 | 4.40 to 5.40 | 1.37 |

Both bridges together take 1.20 and 1.19 times as much. A 1.7 MB map took at most 0.72 s from publisher to subscriber.

With fat LTO on both sides, f7328bbb at a load of about 100 gives:

| | 0.5.0 | Now | Ratio of the medians |
| --- | --- | --- | --- |
| Jazzy, sender | 5.15 to 5.20 | 5.35 to 5.60 | 1.05 |
| Jazzy, receiver | 3.65 to 3.80 | 4.20 to 4.50 | 1.12 |
| Kilted, sender | 5.55 to 6.05 | 5.45 to 5.80 | 0.99 |
| Kilted, receiver | 3.65 to 3.70 | 4.35 to 4.60 | 1.25 |

On Jazzy with Cyclone DDS that commit passed 122 of 124 scripts. The other two are [those of the first run](bridge-on-librcl.md#runs), which plain ROS programs fail too.
