# Adding a node dropped the living records of an absent or wiped origin everywhere

**Found by** a model tester. Version 0.6.0 has it.

**Cause.** Every node reopens its log when the team grows, and teammates' time-sensitive records are only in memory.

**Fix.** The process and its clock stay the same, so the last boot hands its feeds to the next (`urgent/legacy`).

**Tests.** `addition-drops-replicated-alerts` showed in the tester's 8 runs of 8, and holds in 10 of 10, as does `--away`. `the_next_boot_of_a_process_gives_and_relays_...` covers values and relaying.
