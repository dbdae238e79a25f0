# A lost teammate's last report had poses refused for three minutes

**Found by** a model tester of time-sensitive records. It had been seen once before, without a seed.

**How it showed.** One node of a unicast team of eight wrote a warning of 20 kB and lost power. A teammate's poses were refused for 188 s.

**Cause.** A report counted in full for three times the gap between relayed reports, which is minutes without broadcast. The meter that
it shows decays in half a second.

**Fix.** Only fresh evidence refuses a write. After two seconds a report counts for an equal share at most, as that of an absent node
always did. A demand beyond that share is told, and passed on, every 400 ms. Reports do not decay like the meter, since steady flows are
told of too seldom for that.

**Cost.** A node that takes more than an equal share adds a report of about 25 bytes to a frame every 400 ms. This landed with three other fixes of time-sensitive records, and was measured with them: `rille sim`, seeds 1 to 5, as
`picture_share` / `delivered_share`. `kestrel-short` went from 82.3 / 75.9 to 82.4 / 76.1, `patchy-short` from 86.4 / 78.9 to 86.2 / 78.4, and
`tube-short` from 71.9 / 48.1 to 71.9 / 47.8. Their late deliveries went from 1 to 0.

**Tests.** `a_teammate_that_is_lost_after_a_large_warning_does_not_have_poses_refused` in `crates/core/tests/calls/urgent/air`. The test
beside it shows that a flood which goes on keeps its priority. It failed before too, because the flood was told of only while it rose.
