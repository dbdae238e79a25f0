# A token of 0.6.0 repeated records when all disks had gone back

**Cause.** [The refusal](known-15.md) needed a mark's link to see that the mark has taken the place of others. A mark without one was taken to stand alone.

**Fix.** If no disk knows such a mark's boot, it may imply any chain of its stream on which the token has no mark. The subscription is refused at that chain's first record. After a single fault the token has a mark there,
since marks go only once enough disks know the chain. A chain that [began with a fault](../../breaks.md) is exempt, or a token that had read only a lost first boot would be refused on the new disk.

The design page would refuse only if just restored disks have answered. That needs a field in the query, and misses images that were put back unannounced.

**Cost.** A token of 0.6.0 from another team is refused too, where it used to start from the beginning. The bridge took the links out to avoid the refusal. It now sets them to 1, which waives them.

**What is left.** 0.6.0's *client* on today's node makes marks without links. It still repeats if, within one subscription, the origin gets a new disk and boots again, and all disks then go back to between the two.

**An independent check by a model** played that with a token whose links were taken out, and it repeats: `old-token-repeats-on-new-disk`. It is a known issue, and no assumption. Such a token does look like one that has read only the lost disk.
But the node gives a repeat and no refusal, and it could keep the doubt from arising, by replacing no marks for a client that keeps no links.

**The second fix.** The exemption now covers only marks that cannot be on such a chain: the node's own, in a token whose stamp shows that it was last on this node before 0.7.0. Those get version 2 in place of a link, since the stamp is renewed.
Every other mark without a link may imply any chain, and is refused. One fault cannot cause that on the node where the token was made: it knows its teammates' boots, and its stamp links its own.
Replacing no marks for old clients would have left the tokens that exist, and let the others grow for good. `old-token-repeats-on-new-disk` now holds.

**Tests.** `a_token_without_links_is_refused_only_if_it_may_have_passed_the_backups`, which fails without the fix, and `known-15-… --old-token`.
