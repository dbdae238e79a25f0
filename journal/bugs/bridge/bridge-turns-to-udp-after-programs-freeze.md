# One freeze turned a healthy bridge to UDP

**Found by** a model tester. [The turn to UDP](bridge-deaf-with-own-shared-memory.md) caused it, and no release has it.

**How it showed.** A camera program was frozen for 25 s. The bridge then left shared memory for good, and saved 32 to 37 of 40 best-effort images.

**Cause.** A program that is found again after its lease has no node name, and so passed for unheard.

**Fix.** The bridge turns only if it has never had a name or a message from its host.

**Cost.** None.

**Test.** `bridge-turns-to-udp-after-programs-freeze`, which failed three times of three for the tester. It held in ten runs of ten on Jazzy, and in one on Kilted.
