# A double grant after a team shrank, grew again, and two backups were restored

**Found by** a model tester of the record of requests.

The two restored nodes were bit for bit the team of two, while status had promised two faults. Such a team now shows one.
[`bug-double-grant-after-raising-disk-faults.md`](../claims/double-grant-after-raising-disk-faults.md) has the cause, the fix and the cost.

**Test.** `a_team_that_has_shrunk_to_two_and_grown_again_survives_what_two_do`.
