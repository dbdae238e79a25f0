# The checker took a repair's copy for a second rise

**Found by** the swarm: `contacts` 111005368 and `keys` 111018878.

**How it showed.** A newcomer's record was "written again under a higher version, after a teammate had got it". Reads of its key then seemed to go back.

**Cause.** The newcomer's hold had rightly raised the record. It then came again under the same raised version and another identity, as a repair's copy does, and the checker compared that with the receipt.

**Fix.** A copy under a version that the checker has already accepted for that write is no new rise. The product is unchanged.

**Test.** `regressions/contacts-111005368.toml`, which had 15 violations without the fix.
