# Status counts bytes as owed for minutes, if a team has many types (open)

A model tester traced this from a random team. It shows on 0.8.0 and 16cb99f1, and holds with `--control`. No fault is needed. It may be the known issue of a few bytes that stay owed after many faults, since each boot adds runs.

**How it showed.** Seven nodes hear each other on 1 Mbit/s, and an eighth hears only the seventh. Each writes one record of one byte to each of 25 types, and all have all within 2 s.
A minute later, twelve debts across that one hop are left in status. In one run the last went after 130 s, and was called stalled for the last 40 s of that. With 6 types it takes 20 s. The air is idle throughout.

**Cause.** By the code, `summary/relayed_acks.rs` tells each pair of a run and a node three times, in 0.5% of the air divided among all neighbours, however idle the channel is. That is about 1,400 pairs here. Pruning waits for the same figures. A wait asks for its own.

**Test.** `far-receipts-crawl-with-many-types`.
