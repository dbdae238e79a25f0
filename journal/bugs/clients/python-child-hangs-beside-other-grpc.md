# A child of `fork` hung if its parent had used other gRPC services

**Found by** a model tester.

**How it showed.** The child's first call to a node never returned.

**Cause.** The fix of [lost records](python-fork-loses-parents-records.md) leaves a child without gRPC's threads. The client knew only of its own use of gRPC.

**Fix.** Before a fork it looks for those threads, so the child's calls fail at once. The child's calls to other services still hang (`--own`). Only gRPC's handlers of `fork` would mend that, and they lose the parent's records, which is worse.

**The root** of this, of [the child that cannot read](python-child-of-fork-hangs-on-floors.md) and of the lost records is grpcio's core, whose threads are shared by the whole process. With its handlers of `fork` the parent loses bytes and its writes hang, and without them the child has no threads.
Numbered messages mend only subscriptions, so the handlers stay off. A client on plain sockets would need no such setting, and a child would just connect anew. Both stalls ended when it [left grpcio](../../plain-transport.md), which replaced the fix above.

**Cost.** A fork reads the name of each thread.

**Test.** `python-child-hangs-beside-other-grpc`, which fails with the client of 498930fe.
