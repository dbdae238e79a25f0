# The work for a file grew with the number that waited

**Found by** a model tester, on 0.7.0.

**Cause.** Each event settled, sorted and searched every file, at both ends. And a recipient saved thousands of states in one loop, which no signal could end.

**Fix.** A table notes the files that have changed, and finds those of a name. Files wait for their turns by lane. What depends on time, roles or room is left to a review, which visits
about 2,000 files a second. Loops that fsync yield after each file.

**Measured.** `python/benchmark_files.py --rate-bps 20000000 --waiting N`, one run each at a load of about 30, in ms of CPU a file. This build is the dev profile.

| | files | to queue | to send | to take | seconds to cross |
| --- | --- | --- | --- | --- | --- |
| 0.7.0 | 300 | 11.4 | 4.1 | 4.9 | 4 |
| | 3,000 | 21.6 | 53.3 | 26.1 | 175 |
| Now | 300 | 11.1 | 3.0 | 5.0 | 4 |
| | 3,000 | 8.5 | 5.5 | 5.8 | 34 |
| | 6,000 | 6.5 | 7.1 | 7.3 | 81 |

The rise that is left is not traced. A guess: a file that waits 10 s costs another note and marker, and beyond 1,000 each costs a deletion. A profile showed nothing above 2% but the kernel's switching.

**What is left.** Files of one name are still ordered together, and a client reads its whole folder for each file that it saves.

**Tests.** That benchmark, and `waiting-files-delay-stop`: 0.7.0 saved 147 states after SIGTERM, and this saved 1.
