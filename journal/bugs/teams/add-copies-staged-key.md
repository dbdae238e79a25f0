# `rille team change --add` handed out a key that the team did not use yet

**Found by** a model tester of the operator's tools, as a lead.

**How it showed.** With a new key copied into a running node's directory, the change was made, and the newcomer got that key. It heard nobody, and
in a small team claims wait for the newcomer.

**Cause.** The command copies the directory's files, and a node keeps the key that it started with.

**Fix.** The node refuses to add nodes while its key file holds another key. Handing out the running key would take a copy of it in the
directory or in the API, whose socket must not give it away. An edited team file is still handed out: it may name the newcomer, and the types that agree flow.

**Cost.** A change of key must be finished before a node is added. **Test.** `a_change_that_cannot_work_is_refused_with_its_cause`.
