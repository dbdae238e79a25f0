# A lone voter doubts its settings again at each start (open)

**Found by** a model tester.

**How it showed.** A rover got a new disk, and spent half a minute with its whole team. When it next woke alone, it refused writes though its teammate had all its history.

**Cause.** Not traced. Probably the end of [its doubt](../waits/lone-voter-trusts-old-settings.md) is not saved.

**Test.** `tests/bugs/open/lone-voter-doubts-again-at-each-start.py`.
