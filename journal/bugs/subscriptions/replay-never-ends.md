# A replay never ended while its client rewrote its keys

**Found by** a model tester of the clients' changes. [An earlier fix](replay-omits-key-read-meanwhile.md) of this round caused it.

**How it showed.** One thread rewrote 50 keys twice a second, and another replayed the type slowly with the same client. It got 25 of the keys over and over.

**Cause.** Each further pass began with the keys that were not owed. By the time of the others, the writer had lifted their floors again.

**Fix.** A replay makes at most one further pass, and then reads each key that it still owes. No order of events would do: a token passes them in the
order in which they were written.

A subscription that follows is left as it is. It skips such a key only while its own client keeps seeing newer values, and gives the last one.

**Cost.** One read for each such key. A subscription that resumes from the replay's token gives those values once more.

**Tests.** `a_replay_ends_with_every_key_while_its_client_rewrites_them` in `tests/client/endings.rs` and in `python/tests/test_endings.py`.
