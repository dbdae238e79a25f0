# A record has a mark of a break, though its reader has had one of the boots that it names (open)

**Found by** a model, on another seed of `everything-200074`. 0.8.0 shows it too.

**How it showed.** A writer lost power every 5 s, and a reader slept for 13 s of every 30, amid outages. Just after it woke, it got six brief records with a mark of a break. No disk had failed.

**Cause.** Not traced. The checker allows for [missed boots](../../breaks.md) only just before the record. The token may have a mark from before an earlier hole in the chain, which is a guess.

**Test.** `everything-200074-seed-200075`, in `crates/sim/tests/open`.
