# A client lost its node after `chdir`

**Found by** a model tester, on 0.6.0.

**How it showed.** After the node's next restart, a subscription was silent.

**Cause.** The Rust client kept a relative path.

**Fix.** It makes the path absolute.

**Test.** `c-client-loses-node-after-chdir`.
