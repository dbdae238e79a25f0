# A file was delivered to nobody

**Found by** a model tester, on 0.6.0.

**How it showed.** With its only recipient retired, `send --wait` exited with 0, and the origin dropped the only copy.

**Cause.** A retired recipient counted as one that has the file.

**Fix.** A file is delivered only if an unretired recipient has had it or declined it. Otherwise it is listed as lost, the origin keeps it, and new ones are refused.

**Test.** `send-wait-succeeds-with-no-recipient-left`.
