# Scouts take air for good on a radio without fast links

**How it showed.** `tube-short` sent 1% more frames than in 0.7.0, and its picture was a tenth of a point worse over 29 seeds.

**Cause.** The search for pipes kept 0.4% of the air for as long as a backlog stood.

**Fix.** See [pipes](../../pipes.md#scouts-on-a-radio-without-fast-links).

**Test.** `scouts_grow_rare_only_on_a_radio_that_has_never_had_a_pipe`.
