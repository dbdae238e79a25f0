# The ROS 2 bridge

**Bytes, not messages.** `ros2-client`'s publishers need a type that serde can serialize, so the bridge takes its node
and its names from there, and its readers and writers from the RustDDS beneath, with an adapter that copies bytes.

**No loops.** Ignoring the bridge's own DDS writers would not stop two bridges in one domain from feeding each other.
Bridges publish only under the nodes' namespaces, so refusing such topics in the file rules out loops before anything
runs. The price is that a robot cannot bridge topics that already start with its own name, unless `[namespaces]` gives
it another.

**A reliable topic lost messages.** The first test delivered 275 of 300, though both nodes had all 300 records. I
suspected RustDDS's history limits. Cyclone's trace, of a run that lost none, showed the writer's one early heartbeat
arriving before Cyclone knew the writer, and the next one only after the whole burst. My reading is that a volatile
reader then does not ask for what it missed. The bridge now waits for a writer's first message to be acknowledged; the
five runs since have lost nothing, which supports that reading without proving it.
