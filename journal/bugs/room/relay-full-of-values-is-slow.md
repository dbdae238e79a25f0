# Records crawled through a relay that values had filled

**Found by** the swarm (`guests` 108002274).

**How it showed.** 1.9 of 6.5 MB crossed in two minutes, on an idle radio of 20 Mbps.

**Cause.** One window crosses in a round. That was a sixth of the last room, 27 kB, and the relay moved it only at its next tick.

**Fix.** The window is all of that room. It shrinks as it fills, so half stays for the next run. An acknowledgement moves it at once.

| tried | cases that pass, of 3 |
| --- | --- |
| Moving it at once | 0 |
| Half of the room, with or without that | 1 |
| All of the room | 2 |
| **All of it, moved at once** | 3 |
| Values leave a relay the whole room of a transit | 3, but the relay then stops passing values a fifth of its budget sooner. |

**Cost.** A full relay sends a summary for each acknowledgement that moves a window, and can refuse bytes that it has asked for.

**Test.** `guests-108002274`, `guests-111006874` and `guests-111033921`.
