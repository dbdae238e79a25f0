# Sleeps kept the floors of expired keys for ever

**Found by** a model tester. A node that restarted every 15 s filled 4 MiB with keys that live for 11 s.

**Cause.** Each boot gave every saved floor two more lifetimes.

**Fix.** A floor has its end in the sum of the disk's uptimes. Older ones get theirs at the first start that has room. That sum is now also saved at a clean stop, and when it passes the last such end.

**Cost.** About three bytes for a floor, and one commit after a node's last record has expired.

**Tests.** The last of `urgent/air/expiries.rs`, and `sleeps-keep-expired-keys-for-ever.py`.
