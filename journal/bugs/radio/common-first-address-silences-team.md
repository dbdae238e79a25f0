# A fallback address that all robots share silenced the team

**Found by** a model tester. Status blamed blocked multicast.

**Cause.** Frames left from the interface's first address. The other host has that address too, and drops them as its own.

**Fix.** With unicast, frames leave from the listed address. Otherwise a node whose interface has several addresses sends their list from each, every 5 s at most
and only with a frame. A node avoids any address that another host lists, and answers one that has not found that out. An interface with one address sends nothing more.

**Why a new datagram.** No frame arrives, so nothing in a frame could carry it. Sending every frame from every address doubles the air. Taking turns while nobody is heard
needs both ends to be lucky at once, after each outage. Choosing the subnet of a heard teammate fails if both addresses are in one subnet, or a laptop is in the fallback's.
`accept_local` needs root.

**Cost.** Two nodes that start apart can meet up to 5 s late, once in a process's life, and only if they share an address.

**With it,** an interface works by an alternative name, which was called down, and status names the bridge or bond of a port.

**Tests.** The last five of `tests/node/network.rs`.
