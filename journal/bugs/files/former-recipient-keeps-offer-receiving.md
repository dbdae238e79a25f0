# A former recipient lists an offered file as receiving for good (open)

**Found by** a model tester.

**How it showed.** A mule kept 1.5 MB for a file of which it had a fifth, and status named no problem.

**Cause,** from reading. `Worker::orphans` gives up a former recipient's file only once it is delivered, which an offered one never is.

**Test.** `tests/bugs/open/former-recipient-keeps-offer-receiving.py`.
