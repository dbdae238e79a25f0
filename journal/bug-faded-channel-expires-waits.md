# A faded channel jammed for good (known 28)

**Found by** the swarm (seed 7009827). A model tester of time-sensitive records showed it on real processes.

**How it showed.** Six nodes declared 296 kbps and had 103. Half to two thirds of the warnings never came, and waits ended `expired`.

**Cause.** The team must not offer more air than there is, and two things ignored the queue. A small part that is not acknowledged rides in any frame
that leaves anyway, whatever the budget says. Behind a long queue every part is unacknowledged, so ten copies left for each first one, and
every home frame was full. Home frames also kept their pace. The earlier guess, that the rate must be measured first, was wrong.

**Fix.** In a jam that has lasted, nothing rides along as a guess, and a node uses only every second or third of its home slots.

Late deliveries in the simulator, on two or three seeds unless said:

| | late |
| --- | --- |
| Before | 87% |
| Fewer home frames alone | 77% |
| Rides further apart behind a queue | 40% |
| No rides in a jam | 13% |
| Both, in any jam | 3% on 16 seeds, but a lossy chain had 25 late on 48 seeds, against 9 |
| Both, in a jam that has lasted (kept) | 6% on 16 seeds, with a median of 2% and 54% on the worst. The lossy chain had 7 late on 32 seeds |
| The same with half the threshold, or with home frames further apart | 3 to 6% on 16 seeds. Half the threshold gave the chain 17 on 32 |

The tester's script now has 0 of 2,400 deliveries late or lost, and no wait expires. Seed 7009827 went from 6,046 late deliveries and 30 other violations to 52 and none.

**Still open.** The rate is not measured without large frames, so writes are not refused sooner, and a jam still takes hold now and then.

**Cost.** On a faded channel a record waits up to three rounds for its frame. [The figures](late-records-in-0.5.md) have the scenarios.

**Tests.** `crates/sim/tests/faded.rs`, and `still_late.rs` for what is left.
