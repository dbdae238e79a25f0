
The fix for `slow-poller-misses-commands` has replaced this one.
