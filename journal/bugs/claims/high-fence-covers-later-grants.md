# A fence above the present grant's covered later grants

**Found by** a model that read the code.

**How it showed.** `revoke --fence 10` took grant 1 away, and its repeat took grant 2 from the next holder.

**Cause.** The fence was an upper bound.

**Fix.** It names exactly one grant. The claims' oracle now demands that too.

**Cost.** A program that gave a large number to mean "any grant" is refused.

**Test.** `a_fence_above_the_present_grants_takes_none_away`, seen to fail without the fix.
