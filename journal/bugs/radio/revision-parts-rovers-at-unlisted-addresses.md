# A revision parted rovers whose addresses were not listed

**Found by** a model tester, on 0.8.0.

**How it showed.** A unicast team listed only its lander's address, and the lander was off. After `rille team apply` changed one priority, two rovers in range no longer heard each other,
though no process had restarted. Their warnings were lost and their claims stayed pending. With fsyncs of 20 ms that took one or two revisions in each of four runs. On a fast disk it took one of about 35.

**Cause.** `serve_team` in `crates/daemon/src/lib.rs` makes a new `Link` for each revision or growth, which drops every `Peer`'s `proved` and `sighted` address. A node that reopens alone is found again by its
teammates' frames. But a revision makes all reopen at once, and then none knows where to send. The manual says only that a restart forgets those addresses.

**Fix.** The node [saves its teammates' addresses](../../paths.md).

**Test.** `revision-parts-rovers-at-unlisted-addresses`.
