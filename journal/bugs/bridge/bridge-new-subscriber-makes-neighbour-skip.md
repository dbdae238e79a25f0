# A new subscriber makes another in its process lose messages (open)

**Found by** a model tester of clients and connectors.

**How it shows.** On Cyclone DDS, a program makes a second subscriber while its first lacks messages whose datagrams were lost. The first never gets those,
and nothing is logged.

**Cause.** Read from RustDDS's code, not from a capture. A volatile writer sends a new reader a GAP for all earlier messages. Cyclone DDS seems to apply it to every
reader of the process, which then acknowledge.

**Why it stays.** RustDDS sends that GAP by itself. Two ways were weighed, and neither was built. Repeating the batch whenever a process gains a subscriber would
give the first one messages twice and out of order, also when it has lost none. A latched writer sends no GAP, but Fast DDS gives its history to volatile subscribers.

**Test.** `tests/bugs/open/bridge-new-subscriber-makes-neighbour-skip.py`, expected to fail.
