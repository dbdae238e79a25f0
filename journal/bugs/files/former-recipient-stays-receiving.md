# A former recipient listed a file as `receiving` for good

**Found by** a model tester. An earlier fix had caused it.

**How it showed.** `to` dropped a node in mid-transfer, and the origin delivered the file to the others.

**Cause.** It waited for the last marker, which only recipients get.

**Fix.** To a node that is no recipient, an unfinished file that has been delivered is lost.

**Cost.** None measured by itself.

**Test.** `former-recipient-stays-receiving` failed before the fix, and held in ten runs of ten after it.
