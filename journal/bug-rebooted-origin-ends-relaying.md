# A stream's earlier boot is not relayed once the next has written (open)

**Found by** a model fixer, as what was left of [a relay's bug](bug-far-node-deaf-after-origin-restart.md).

**How it shows.** A teammate holds a living time-sensitive `all` record. Its origin loses power, and writes another. A node that was away gets only the second, behind a gap.

**Cause.** The origin cannot date its old records, so only teammates could send them. The new record comes first, from the origin itself, and the old one must not follow it.

**Options, neither built.** The listener could hold the new record until teammates have offered the old ones. It cannot know whether any has them, so every first record after a
power cut would wait, against the 500 ms. Or the origin could take its old records back from a teammate, which knows their age, and send them as [survivors](bug-known-9.md). That helps only if
they meet before it writes. It needs the same wait otherwise.

**Test.** `tests/bugs/open/rebooted-origin-ends-relaying.py`.
