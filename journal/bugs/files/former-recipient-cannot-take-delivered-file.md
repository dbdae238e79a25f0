# A former recipient could not take a file that it had

**Found by** a model tester, on 0.6.0.

**How it showed.** After a change of `to`, the only copy was listed as whole and refused.

**Cause.** The call looked at `to` first.

**Fix.** It refuses only a file that is not here.

**Test.** `former-recipient-cannot-take-delivered-file`.
