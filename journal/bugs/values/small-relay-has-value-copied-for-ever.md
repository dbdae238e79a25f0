# A value that was too large for a relay was copied for ever

**Found by** a model tester. No release had it.

**How it showed.** One value of 5 MB beside a relay with 4 MiB filled the voters' disks and the channel.

**Cause.** The relay declined the value, found it lacking, and asked for a copy, which it declined too. The sender's guard needs the asker's budget, and nobody knows a relay's.

**Fix.** The request says how large a record its sender would keep.

**Cost.** One to four bytes in each such request.

**Tests.** `small-relay-has-value-copied-for-ever.py` failed 5 of 5 runs for the tester, and holds in ten of ten.
