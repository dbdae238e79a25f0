# A shaped link makes warnings late

**Found by** a model tester.

**How it showed.** A token bucket held links to 1 Mbit/s, with bursts of 64 kB. 6 to 10% of warnings were late or lost. With the rate declared, none took over 80 ms.

**Cause.** Frames within the burst raised the gauge to the cable's speed, and broadcasts at that rate queued seconds before a listener could report it. Pipes, which were suspected, queue little.

**Fix.** Bulk grows from what has really been sent, and a listener reports a growing queue at once. That costs fast radios with jitter or a hub 10 to 16% of their bulk. [auto-evidence](../../auto-evidence.md) has the runs.

**Test.** `shapers::a_shapers_burst_is_not_taken_for_its_rate`, and `tests/bugs/fixed/shaped-link-makes-warnings-late.py`.
