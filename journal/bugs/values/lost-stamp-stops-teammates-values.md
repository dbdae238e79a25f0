# A node that lost its stamp showed no more of its teammates' values

A model tester traced this from a random team, in which a device refused writes for a second or two. It shows on 0.8.0, 338cd33d and 16cb99f1, and holds with `--control`.

**How it showed.** n1 only reads. Its disk fails the fsync of its new stamp file while the team changes another node's role, and is sound from then on. No commit fails, and nothing is logged.
Ten seconds later n0 rewrites a key. After 30 s, n1 still gives the old value with `in_step` true and no problem in its status. It has made over a million empty commits meanwhile.
In the random team, its subscribers missed every later bulk `latest` value, and `wait_received` hung, while status owed it nothing. That breaks promises 34, 37 and 18.

**Cause.** `stamp_roster` renews the stamp at each new roster. If the disk fails or has no block, `Log::renew_stamp` goes on without one.
`bounds.showable` in `store/src/values/bound.rs` keeps the last lease's limits, but `renew_limits` heeds `may_show_above` only if `has_stamp()`.
So once the lease's 8 s are over, `waits_for_lease` puts each teammate's value off, which asks for a commit, which renews nothing. By the code, only a restart or the node's own `latest` write ends it.

**Fix.** The commit after a lost stamp ends the lease, which lets all values be shown.

**Test.** `lost-stamp-stops-teammates-values`.
