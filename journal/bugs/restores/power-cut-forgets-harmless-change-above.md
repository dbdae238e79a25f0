# A power cut soon after `rsync -a` above a running node passed for a restore

**Found by** a model tester of the operator's tools.

**How it showed.** The node woke catching up, so that alone it answered no `latest` read. Its file `above` was empty.

**Cause.** That list was never synced, while the next commit made the directory's new times durable. The kernel writes it back after about 30 s.

**Fix.** It is synced after each change, on a thread of its own. **What is left.** A power cut in the second before the node looks still passes for a restore, which loses nothing.

**Test.** `tests/bugs/fixed/power-cut-forgets-harmless-change-above.py`.
