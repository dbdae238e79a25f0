# An open subscription gives a deleted value again, and skips its deletion

**Found by** a model tester who reviewed the fix of [known 21](../other/known-21.md), which caused it.

**How it showed.** A mirror forgot the floors of each deleted key. Its node was put back from a backup, and gave the value again. The client took the
deletion that followed for a repeat, so the mirror kept the key for good.

**Cause.** A deletion made a key's values due again, but a value did not make its deletions due.

**Fix.** In both clients a value that is handed over makes due the deletions of its key whose versions are not below its own. Earlier deletions stay
known, or a key that was deleted and written again would be repeated after each fault.

**Cost.** Eight more bytes for each key that a subscription has given.

**Tests.** `a_deletion_is_news_again_after_a_value_that_it_removes`, and for Python `tests/bugs/fixed/open-subscription-skips-deletion.py`.
