# A new publisher's values waited without end, and without a word

**Found by** a model tester, in [the wait for proof](bridge-saves-broken-history-twice.md).

**How it showed.** A publisher of 18,000 states came back with the same GID and a clock that started at the same time. None of its 117 new states was saved in 120 s, and the log was empty. 0.7.0's bridge took 38 s.

**Cause.** Only the last 16,384 numbers had marks, and the log of a `latest` type proves nothing. So the wait lasted until the new publisher reached those. Each question to the node reset the count for the warning.

**Fix.** Up to 8,192 older marks stay, spread over the whole life: those whose numbers are multiples of the highest powers of two. Neighbouring ones are at most a 2,048th of the life apart. The warning goes by the doubt's age.

**Cost.** Up to half as many marks again, which is 128 KiB of memory for a busy publisher.

**What is left.** A new publisher that stops between two sampled marks, or whose predecessor has none, still waits, and the log says so after 60 s.

**Tests.** `bridge-holds-value-behind-long-life`, also with `--lost`, and `every_part_of_a_long_life_keeps_marks_through_restarts`.
