# A want for a prefix stops other records (open)

**Found by** a model tester.

**How it showed.** On 20 Mbit/s, 30,000 wanted values took 30 s, against 3 s without the want. An image for another teammate waited as long.

**Cause,** from reading. Only `MOST_SOUGHT`, 128, values are under way until the asker has saved them. While none can be offered, `offer_wanted` in `crates/bulk/src/wants/send.rs` still holds back all other key bytes.

**Test.** `tests/bugs/open/prefix-want-stops-other-records.py`.
