# The client libraries

Only the chosen options were built. The others were rejected by reasoning, so they have no numbers.

## Floors with many keys

A client must never be answered below a version that it has seen, and may have seen millions of keys. Sending every
floor with every scan page makes a scan quadratic, and passes the message limit at about 400,000 keys (39 bytes a
floor, measured).

- Evict old floors, or keep one high-water mark for each origin: small, but a node can hold an origin's newest value and
  lack an older key, so the promise would become a likelihood.
- Chosen: keep all floors, send those of at most 1,024 keys, and end the page where the floors that were sent end.
  Scanning 200,000 new keys raised `rille scan` from 7 MB to 31 MB (120 bytes a key) and took 1.1 s. Python takes 149
  bytes a key by `tracemalloc`, and 4.5 s for that scan with every floor present. The host was overloaded.

A subscription presents floors one version lower. The node skips values *at* a floor, so the exact floors would have
hidden the client's own writes from its subscription, and let two subscriptions steal values from each other. The token
already prevents repeats.

## Was the write sent?

A write may be retried only if it certainly never left. In Rust, tonic's `ConnectError` in the chain of causes says so.
Python's grpcio has no such signal. `wait_for_ready` queues the call, but its one deadline cannot tell an absent node from
a slow fsync. The client instead matches the text of gRPC's failure to connect. If that text changes, the client errs
towards `OutcomeUnknown`, and a test fails.

## One Python logic for blocking and asyncio

- An event loop in a thread behind the blocking client: two thread hops a call, and the expiry check would run in the
  wrong thread, before the hand-over.
- Generators that yield I/O requests: hard to type, and two facades to keep.
- Chosen: the logic is the asyncio client. The blocking client gives it a transport whose coroutines block and never
  suspend, and drives each with one `send(None)`.

## A connection for each stream

An unread HTTP/2 stream uses up its connection's window, so a few stalled subscriptions would block a pose's reply. Each
stream has its own connection.

## Wrong guesses

- The first watch test assumed that a task is first seen as held. It failed three times in four: a node that has heard a
  ballot but not its outcome lists the task as free. That is true, so the test's expectation was corrected.
- The source package could not be built into a wheel, because the `.proto` went into it as a dangling link.
- Reconnection was left to gRPC's backoff. With grpcio 1.86 the tests took 34 s, but with 1.66, the oldest supported,
  they took 223 s and more: a blocking channel with no call in progress took seconds to reconnect. The blocking client
  now makes a new channel after each failure.
