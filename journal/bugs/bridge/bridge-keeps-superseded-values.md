# A late subscriber got every replaced message

**Found by** a model tester of connectors.

**How it showed.** A subscriber of a `latest` topic that had had none got a hundred old maps first.

**Cause.** RustDDS trims a writer's history only by its readers' acknowledgements.

**Fix.** A `latest` message stays in the bridge until the topic has a subscriber, and a writer whose subscribers have left is replaced
before the next. The same replacement withdraws a deleted value, which the tester had named as a lead.

**Cost.** Fast DDS counts a replaced writer until the bridge stops. **Left.** Beside another subscriber, a late one may get what was replaced
since RustDDS last trimmed, which it does every 6 s. They come in order.

**Tests.** `bridge-keeps-superseded-values` and `bridge-ignores-deletion` in `tests/bugs/fixed`.
