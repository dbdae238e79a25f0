# A former recipient's cursor pinned its whole history

**Found by** a model tester of the operator's tools. Its cause, fix and test are in [former-recipient-never-frees](former-recipient-never-frees.md).
