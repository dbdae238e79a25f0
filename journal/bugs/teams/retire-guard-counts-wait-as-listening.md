# `rille retire` counted the wait for its own node as listening

**Found by** a model tester of claims. It is what [the fix for a suspend](retire-guard-blind-after-wake.md) had left.

**How it showed.** The command was given while its node was down or paused. That came back 7 s later, and at once retired a running neighbour.

**Cause.** The six seconds ran from the command's start.

**Fix.** They run from the node's first answer, and start again with a new boot, or when two answers lie over a second apart.

**Cost.** Without `--force`, the command goes on listening for as long as its node stalls every few seconds.

**Test.** `tests/bugs/fixed/retire-guard-counts-wait-as-listening.py`, also with `--freeze`.
