# With "auto", a quiet pair's first warnings were late

**Found by** a model that read [the trial](../../auto-start.md). On 1 Mbit/s with 15% loss, 9 of 466 warnings of the first 12 s were late, and none before the trial.

**Cause.** Repeats keep to the rate that the two closest frames have proved. One quiet sender's frames are never close.

**Fix.** That limit needs two teammates in range. The same seeds then have none late, and nor do 20 starts of eight nodes on a modem.

**Cost.** A pair on 57.6 kbit/s has 5 of 925 late, as before the trial. With the limit it had none. That is among the known issues of "auto".

**Test.** `timely::a_quiet_pair_repeats_its_first_warnings_in_time`.
