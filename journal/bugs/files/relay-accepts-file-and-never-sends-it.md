# A relay accepted a file and never sent it

**Found by** a model tester, on 0.6.0.

**How it showed.** `send` exited with 0 on a relay and on a retired node.

**Cause.** Nothing checked the role.

**Fix.** Both refuse. A file whose origin becomes a relay later waits, since the role may change back, and status says so.

**Test.** `relay-accepts-file-and-never-sends-it`.
