# An upgraded carrier kept what it had delivered

**Found by** a model tester of the operator's tools. Its cause, fix and test are in [former-recipient-never-frees](../room/former-recipient-never-frees.md).
