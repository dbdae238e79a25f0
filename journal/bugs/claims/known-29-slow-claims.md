# Claims are slow in a large team on a slow radio (known 29, open)

**Found by** the swarm (seeds 8009521 and 20931).

**How it shows.** In `crates/sim/tests/late/slow-claims-in-large-team.toml`, 27 nodes start together on 50 kbps. Claims made in the first ten seconds
take up to 36 s, and the checker allows 20. At 84 kbps they take up to 15 s.

**Cause.** It is the cost of the first meeting: with no warnings and a longer run, the median claim takes 2 s. Greetings fill the channel for the first 12 s, and next to no byte
of a claim leaves. Each node then names and acknowledges every other's run of claim messages, and announces each boot in a message of its own. In one run that was
1,009 messages of 21 kB, beside 100 kB of control data, on a channel of 6 kB/s. Both grow with the square of the team. Without the warnings the slowest claims still take 25 to 34 s.

| attempt | the slowest claim on seeds 1 to 4, s |
| --- | --- |
| 0.4.0 | 32, 31, 36, 36 |
| Now | 30, 30, 34, 36 |
| Home frames always have room for new claim messages | 31, 34, 33, 31 |
| New claim messages get frames outside the home slot | 35, 30, 34, 36 |
| Home frames are never brief | 35, 40, 40, 36 |
| A tenth of the air for repeats (`repeat_share = 0.1`) | 31, 29, 40, 30 |
| Bulk aims for a longer queue (`queue_target = 5`) | 30, 28, 34, 37 |
| Later, before the following | 33, 31, 38, 33 |
| A node reads claim messages only half a `claims_gap` after it has spoken, so that it says more in one | 31, 28, 39, 34 |
| The same with one gap, and with two | 29, 28, 37, 31; 38, 31, 46, 30 |
| Claim messages are acknowledged eight times later | 31, 31, 36, 32 |
| They are acknowledged once, not twice | 33, 32, 38, 33 |
| All three, with one gap | 32, 28, 39, 30 |

None was kept. What is left to try is a first meeting that takes fewer bytes, which is another wire format. Seed 8009521's case now has no violation, but nothing was changed for it, so that may be chance.

**Disk seed 23004365** is a relative. Six nodes on 87 kbps without broadcast meet after damage, a restore and a wipe, and a claim takes 21 s. Nothing stalls: the channel is full of
claim messages throughout, each sent five times. Three nodes recover, the roster changes, and then the calls that have piled up take their rounds in turn, at about a second a trip. Its
scenario shows that on 4 of 24 seeds. Reading later did not help that seed. Acknowledging later did, but so may any change of timing.

**Tests.** `crates/sim/tests/sim/still_late.rs`, as expected failures.
