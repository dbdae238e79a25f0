# Limits on versions, in place of an epoch

## The problem

An [epoch](epochs.md) lets an earlier write beat a sleeper's later one, and `chown -R` after a crash started one. It leaves the same times as `cp -a` of the last boot's backup,
whose lost past may have any version. [Lifting](lifting.md) failed to mend the order afterwards.

## Options

`cp -a` keeps a file's birth time, and can give none back. So a birth can vouch that the node has not passed some version. Only the last option was built.

| option | why not |
| --- | --- |
| Renew the stamp as versions rise | Two fsyncs on the core's thread, and a crash before the commit would stop claims. |
| The limit in a file's name | A backup of a running node would fail on a file that vanishes each second. |
| A file that holds its own birth and the limit | A crash while it is replaced leaves none. |
| **Two empty files, of which the table names one** | Chosen. A commit names the other, and then makes the first anew. No crash leaves the table without a valid one. |

The limit is the clock plus a second, and not the highest version: one key with a wrong floor would give its lead to all. The log knows such a key itself, since its commit ends the lease.
A node whose clock is far below the limit starts an epoch after all, for the same reason.

## Real faults

A new disk has no such bound, and these two histories are the same to it and to its only neighbour, B. All clocks that they have ever seen agree.

1. Beside C alone, the old disk ran with a clock an hour ahead, and wrote the key.
2. It did not. C writes the key a minute from now, by a right clock.

The new disk writes the key, and B replies. In the first history both versions must be above the hour, and in the second below the minute. So either a version changes later, which is lifting,
or the write waits for C, who may be dead, or one of the two rules gives way. An epoch only where clocks have been seen to disagree gets the second right, and loses B's reply in the first.
That would trade a stated exception for a broken promise, so it was not built. An epoch for the faulty node's writes alone gets the second wrong as today.
