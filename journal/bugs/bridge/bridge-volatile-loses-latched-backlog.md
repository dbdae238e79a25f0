# A volatile subscriber of a transient-local topic lost messages, with no fault

**Found by** a model tester of clients and connectors, with [a large map that never came](bridge-volatile-misses-first-map.md).

**How it showed.** On Cyclone DDS, up to 7 of 20 reliable subscribers lacked a stretch from the middle of a backlog. Nothing was logged.

**Cause.** A volatile subscriber skips to the first heartbeat that it hears of each writer. RustDDS sends an empty writer's only heartbeat before the subscriber knows that writer.
The bridge greeted a latched topic's subscribers through a stand-in, so the real writer's first heartbeat came amid its messages.

**Fix.** The bridge sends copies of the empty writer's first heartbeat itself (`rtps.rs`). Each shares its datagram with a heartbeat of the stand-in, which the subscriber answers.
After two acknowledgements it knows the real writer and has read such a datagram. If none of them arrives, the stand-in's own heartbeats end the greeting, as before. A writer that has
messages sends heartbeats by itself, and the greeting waits for their acknowledgement.

**What was rejected.**

- A message to nobody on the real writer would be proof, but late subscribers get it, or stall at it if it is fragmented.
- Liveliness by topic sends a heartbeat on demand, but also sets the period of all others.
- Beside a best-effort subscriber RustDDS sends a heartbeat every 100 ms, so the bridge subscribed to its own topic. That held, but had to wait 1.5 s without knowing that one was heard.
- Copies between three greetings of the stand-in held too. They also took 1.5 s, since an idle writer asks for an acknowledgement only once a second.

**Cost.** None that was measured. Six first messages each came within 0.06 s on both kinds of DDS. Before, eleven of twelve came within 0.09 s and one after 1.1 s.

**Test.** `tests/bugs/fixed/bridge-volatile-loses-latched-backlog.py`. It failed 4 of 4 runs without the fix.
