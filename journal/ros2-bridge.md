# The ROS 2 bridge

The bridge on RustDDS, which this entry describes, has been replaced: see [bridge-on-librcl.md](bridge-on-librcl.md).

What happens after the patience, and when a subscriber leaves, has since been replaced: see
[bug-bridge-subscriber-respawn-loses.md](bugs/bridge/bridge-subscriber-respawn-loses.md).

**Bytes, not messages.** `ros2-client`'s publishers need a type that serde can serialize, so the bridge takes its node
and its names from there, and its readers and writers from the RustDDS beneath, with an adapter that copies bytes.

**No loops.** Ignoring the bridge's own DDS writers would not stop two bridges in one domain from feeding each other.
Bridges publish only under the nodes' namespaces, so refusing such topics in the file rules out loops before anything
runs. The price is that a robot cannot bridge topics that already start with its own name, unless `[namespaces]` gives
it another.

## When a message counts as delivered

The bridge used to publish a backlog three seconds after its start, and move its cursor whether or not DDS had matched
a subscriber. Now a teammate's topic waits for a match, and the cursor moves after the acknowledgements. What is hard is
the topic that nobody subscribes to, which is most of them on most robots:

| Option | Why not |
| --- | --- |
| Publish to nobody at once | Loses the backlog at each boot, when the node catches up while the robot's programs start. |
| Wait for ever | The cursor keeps the node from pruning, until a disk budget refuses writes. A first `ros2 topic echo` gets weeks of old messages. |
| Keep the last 1,000 | A longer backlog is read in less time than discovery takes, so the race is back. |
| Remember which topics had a subscriber | Forgetting when one leaves loses the backlog after a clean shutdown. Not forgetting is waiting for ever. |
| **Wait, and give up after ten minutes** | Chosen. Only time tells a subscriber that is coming from one that is not. Ten minutes is a guess at the slowest start of a robot. |

A cursor moves only in the streams that a token names, so one cursor serves all teammates, and 0.2.0's stays valid.
Each teammate has a subscription of its own, which reads the whole type: simple, and cheap at a radio's rates.

**An acknowledgement is no proof.** My reading of Cyclone's behaviour is that a volatile reader skips, and acknowledges,
whatever precedes the first heartbeat that it sees. The first test delivered 275 of 300 for that reason. Waiting for the
first message's acknowledgement still risked that message: one run below lacked exactly it. So the first thing written
is addressed to no reader, which uses up a sequence number that every reader has to acknowledge.

## Runs that stuck in the test's first step

Two of 40 simultaneous runs had stuck there. 80 more did not, so I dropped 10% of the namespace's UDP and ran 40 on one
busy core. 27 failed, 16 of them in the first step, with all 300 records on both nodes and the tail missing at the
subscriber. I suspected RustDDS's repairs. But the counts clustered near 85, 187 and 260, which points to a period, and
Cyclone announces itself every 8 s with a lease of 10 s. One announcement that is lost or 2 s late makes RustDDS 0.15.1
drop the program. It discards the later ones as duplicates, since they have the same sequence number, so the program is
gone for good, in both directions. Taking the loopback down for 13 s reproduces it, and is now in the test.

- Making a spare reader and writer when the program is rediscovered did nothing, as it never is.
- Joining anew at each expiry would cut every topic whenever any program is killed.
- So a scout, which is a bare participant, looks for the expired programs, and the bridge joins anew only if it finds one.

A second cause showed on the same busy disk: the bridge wrote one message for each fsync, and saved only about 130 of the
300 in 20 s. Waiting messages now share a commit.

With all of this, 40 of 40 simultaneous runs passed on three cores, and 40 of 40 with the loss, where the old
bridge passed 35. The two original runs were not traced, so that they had one of these causes is an inference.

## Fast DDS, latches and releases

**The greeting leaked.** The message addressed to nobody stays in a transient-local writer's history, and RustDDS 0.15.1's
repair path forgets its address, so a late Fast DDS subscriber got an empty message.

| Option | Why not |
| --- | --- |
| No greeting on latched topics | A volatile subscriber of such a topic could again lose the start of the backlog. |
| Greet with the first real message | A late subscriber gets that twice. |
| Greet from a second transient-local writer | A subscriber that comes while it exists still gets the empty message. |
| Wait for acknowledgements on `ros_discovery_info` | Needs no false message, but waits for unrelated programs, and I could not try it on ROS. |
| **Greet from a volatile writer that is made after the real one** | Chosen. A volatile writer tells late readers to skip its past, and discovery is in order. It is made only if a volatile subscriber exists, as others may log its QoS. |

**Two publishers on `/tf_static`** shared one key, so one won. A key for each DDS GUID would leave a stale transform behind at
each restart, for good. Merging the messages needs their definition. So live publishers fill the first of a few numbered keys, and
the last moves into the place of one that leaves. That costs one message sent again.

**GIDs.** `ros2-client` fixes their size when it is compiled. The bridge now writes that one message itself, by `ROS_DISTRO`, and
sends none if that is unset: a wrong size is worse than a node that is not listed.

**The three seconds** before a backlog stay as the default, since nothing tells the bridge that a second subscriber is coming, and
dropping them would lose that one's backlog in silence. `subscribers = N` waits for matches alone. Six simultaneous runs of the
old test all passed, so I found no flake that the wait explains.

I had expected Fast DDS to forget a writer that the bridge drops. It keeps counting it: RustDDS's notice has no key hash, which I
take to be the cause.
