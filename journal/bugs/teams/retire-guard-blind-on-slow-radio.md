# On a slow radio, `rille retire` just after a start still retired a running neighbour

**Found by** a model tester of fixes, in 3 of 46 tries with eight nodes on 50 kbps without broadcast. It is what [the first fix](retire-guard-blind-after-start.md) had left.

**Cause.** Two seconds are less than a neighbour may be silent.

**Fix.** The command goes on listening until the peer has been silent for six seconds. One that the node last heard before that is retired at once.

**Test.** `tests/bugs/fixed/retire-guard-blind-after-start.py --slow`.
