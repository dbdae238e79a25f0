# Abandoned asyncio subscriptions kept their connections

**Found by** a model tester of clients.

**How it showed.** After 2,048 loops that ended with `break`, the node refused every program.

**Cause.** gRPC's own task kept the call and its channel alive, and the client had only a weak reference to close them by.

**Fix.** When an asyncio transport is collected, its channel is closed on its event loop. That covers watches and whole clients too.

**Cost.** None.

**Tests.** `test_an_abandoned_asyncio_subscription_frees_its_connection` in `python/tests/test_endings.py`.
