# `rille retire` did not refuse a running neighbour just after a start

**Found by** a model tester of the operator's tools.

**How it showed.** A node was restarted and at once told to retire a running neighbour, which it did.

**Cause.** The command gave up at its first look if the link was down, as every link is until the boot has heard that peer.

**Fix.** It listens until the peer has been silent for six seconds. Two were [too few on a slow radio](retire-guard-blind-on-slow-radio.md).

**Cost.** Without `--force`, the command takes up to that much longer. **Test.** `tests/bugs/fixed/retire-guard-blind-after-start.py`.
