# Claims are slow in a large team on a slow radio (known 29, open)

**Found by** the swarm (seeds 8009521 and 20931).

**How it shows.** In `crates/sim/tests/late/slow-claims-in-large-team.toml`, 27 nodes start together on 50 kbps. Claims made in the first ten seconds
take up to 36 s, and the checker allows 20. At 84 kbps they take up to 15 s.

**Cause.** Not established. Control data is nearly half of what is sent, and one round of echoes alone takes 2.2 s of that channel. None of the changes below
mattered, so claim messages do not seem to lack room in frames. A trace of one run shows two stages. For the first 15 s control data fills the channel, and next to no
byte of a claim leaves. After that there is no queue and air to spare, but claim messages get only 0.5 to 2 kB/s for another 20 s. What holds them back then was not found.

| attempt | the slowest claim on seeds 1 to 4, s |
| --- | --- |
| 0.4.0 | 32, 31, 36, 36 |
| Now | 30, 30, 34, 36 |
| Home frames always have room for new claim messages | 31, 34, 33, 31 |
| New claim messages get frames outside the home slot | 35, 30, 34, 36 |
| Home frames are never brief | 35, 40, 40, 36 |
| A tenth of the air for repeats (`repeat_share = 0.1`) | 31, 29, 40, 30 |
| Bulk aims for a longer queue (`queue_target = 5`) | 30, 28, 34, 37 |

None was kept. Seed 8009521's case now has no violation, but nothing was changed for it, so that may be chance.

**Test.** `crates/sim/tests/still_late.rs`, as an expected failure.
