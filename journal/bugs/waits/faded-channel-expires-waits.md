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

## The second attempt

**Cause.** Guesses stopped only while the queue was long. It drained, they came back, and they took a third of all frames. With 10% loss, which had not been tried, two thirds of the records were late.

| late deliveries | no loss | 10% loss | `chain`, 4 seeds |
| --- | --- | --- | --- |
| Before | 4.7% | 67% | 0 |
| Any lasting queue is a jam (dropped) | 0.7% | 55% | |
| After a lasting jam, all that is optional stops for 10 rounds (dropped) | 0.7% | 19% | 4 |
| Only guesses stop, for 20 rounds, and not among hidden nodes (kept) | 0.4% | 18% | 0 |
| Help stops too (taken back: `faint` had 317 late on four seeds, against 56) | 0.5% | 4.7% | |

Each is of 8 or 12 seeds. A flood in a team that splits went from 384 late to 75.

**Still open.** The rate is not measured without large frames, so writes are not refused sooner, and each jam makes some records late before it is known.

**Cost.** On a faded channel a record waits up to three rounds for its frame, and for two seconds after a jam a lost one mostly waits until it is denied. [The figures](../../late-records-in-0.5.md) have the scenarios.

**Tests.** `crates/sim/tests/sim/faded.rs`, and `still_late.rs` for what is left.
