# A fork made the parent's subscriptions skip records

**Found by** a model tester.

**How it showed.** A subscription gave 252 and then 254, with no gap, within 100 forks. Writes hung, and 1% of the children crashed.

**Cause.** gRPC's handlers of `fork` start its threads again in the child. By inference, those read the sockets that it shares with the parent.

**Fix.** The client turns those handlers off. A child of a process that has made a call fails at once, and is told to use "spawn". Tried first: `GRPC_ENABLE_FORK_SUPPORT=1` hung a child. Turning the new poller off still lost records. With the old client engine, a child that made a call crashed. Opening each stream and channel anew after each fork lost nothing, but 1% of the children still crashed, and 2 of 9 runs failed or hung.

**Cost.** A child of `fork` can no longer call a node if its parent has. 

**A program that has started gRPC before the import** keeps those handlers, and still lost messages (`--other-grpc`). Nothing in a message showed that one was missing, so the node now numbers them, for 2 to 4 bytes each. At a skip, or at a message that does not parse, the client resumes from its token.
If the last message is the lost one, its records come only with the next message. For bulk types a checkpoint follows within 100 ms.

**Test.** `python-fork-loses-parents-records`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
