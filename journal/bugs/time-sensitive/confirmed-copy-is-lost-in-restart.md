# A confirmed copy was not given after its holder's restart

**Found by** reading. A wait called a warning replicated, its origin lost its disk, and the holder restarted. The record was on that disk, and only `rille export` gave it.

**Cause.** The copy had neither an age nor a place in a feed.

**Fix.** Each copy is logged with its birth and its parts' numbers, and a note names the clock. The next boot takes it from the disk as if a relay had sent it, after a power cut once the old clock has a tight date.

- A stream's record returns to its own parts in the origin's feed. It is coded again, and a checksum shows that its parts fit those of other holders. It also says which parts before it were dead, and when the others will be.
- A value goes to a feed under the holder's boot, which is never its origin's current one. On a disk that may be a backup it waits for a teammate, as own values do.

**What would not do,** by reasoning. A feed of the holder's for streams too would send every copy to every neighbour after each restart, and needs an order between such feeds.
The origin's feed for values too leaves a hole for each unconfirmed one. Calling those dead loses them, and with more than eight open holes an acknowledgement hides what its sender lacks.
Logging the coded parts would tie `rille export` to the wire format for good.

**Cost.** About 40 bytes and the key, on the disk, for each confirmed copy. A start reads the copies of the last lifetime and a quarter. A holder sends its confirmed values to each neighbour once after its first restart.
Copies that 0.6.0 has logged have no birth, and are not given.

**Tests.** `urgent/air/copies.rs`. Its first test failed before the fix, in a shorter form. 200 random histories of restarts passed. `restarted-holder-loses-confirmed-alerts` fails on 0.6.0, and held in 10 of 10.
