# A former recipient listed a file as receiving for good

**Found by** a model tester.

**How it showed.** A mule kept 1.5 MB for an offered file of which it had a fifth, and status named no problem.

**Cause.** A former recipient gave a file up only once that was delivered. An offered one never is, nor one that waits for an absent recipient.

**Fix.** A node that `to` leaves out drops its unfinished files, once it does not doubt its settings. It does not call them lost: that is for good, and a revision can name it again.

**Test.** `former-recipient-keeps-offer-receiving`, also with `--sent`. Both then put the node back, and demand the file.
