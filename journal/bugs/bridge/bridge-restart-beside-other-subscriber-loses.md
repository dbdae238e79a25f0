# A subscriber that restarted beside another lost messages

**Found by** a model tester of clients and connectors.

**How it showed.** With `subscribers = 2`, or beside a best-effort viewer, a subscriber missed what came during its restart.

**Cause.** The bridge waited again only when no subscriber was left, and took a flush with no reliable subscriber for a proof.

**Fix.** Each batch needs as many subscribers as the file says. Once a topic has had a reliable one, it needs a reliable one.

**Cost.** A viewer gets nothing while the reliable subscriber is away, for up to `--patience`.

**Test.** `tests/bugs/fixed/bridge-restart-beside-other-subscriber-loses.py`, also with `--echo`.
