# A record's later parts waited for a predicted queue

**Test:** seed 12 of `the_first_hundred_seeds_keep_every_promise`.

Without broadcast, a record's first frame waits for a queue that is only predicted for 60 ms at most. Its further frames had no such limit. One slow receipt held them for 160 ms, and five of twelve listeners got the record late.
They now have the same limit, except in a flood.
