# A reply left from a temporary address

**Found by** a model tester.

**How it showed.** A rover behind a router that admits only replies never met its lander.

**Cause.** The host chose the source of replies.

**Fix.** See [choosing a path](../../paths.md).

**Test.** `tests/bugs/fixed/ipv6-reply-leaves-from-temporary-address.py`.
