# A former relay could never be a recipient

**Found by** a model tester.

**How it showed.** A node had begun as a relay, and was a member now. `rille team apply` refused to name it in a `to` or give it a `keep`, and advised to make it a member.

**Cause.** The checks of a team file went by the roles with which the team began, also for a revision.

**Fix.** One check takes the roles as an argument. A first team file has its own, and `apply` the present ones. A node that takes a revision up checks none.

**Test.** The script of this name.
