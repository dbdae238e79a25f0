# A cut reply passed for a whole one

**Test:** `serve-misjudges-pipes --closed`.

A filter that has closed its input [cannot be told from a background job](../../impossible.md), so `rille serve` replies without its output. The caller took that for the whole reply.

`serve` does know whether any process can still print. Its reply then has a key that ends in `/cut`, and every client shows `may_be_cut`. That needs no wire item.
A job that never prints sets the flag too. Replies that wait for a suspected filter still end as "unknown" at their deadline: an older program ignores the flag, and would take a cut reply for a whole one.
