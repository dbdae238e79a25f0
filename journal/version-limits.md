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

## Copied and moved directories

A lease works because the lost past ran *in these very files*, and so had to end it. A past that ran in other files leaves no trace here, whatever the format.

| | harmless | with a lost past |
| --- | --- | --- |
| A copy | `cp -a old new`, and `new` starts. | `cp -a old new`, `old` runs, and then `new` starts. |
| A move | `cp -a old spare`, `mv old new`, and `new` starts. | The same, but `spare` runs first. That is how a directory is moved back. |

In each row `new` has the same bytes, inodes and times. The run beside C alone is history 1 above, and the other column is history 2, so the argument for a new disk holds unchanged.
A copy's lease does not even hold, since its files have new births. A move's does, and trusting it would break the promise for a directory that is moved back.
Only an operator's word could tell the columns apart. This is reasoned, and has had no second reader.

## A clock that is put right after `chown -R`

A node's clock is an hour ahead. It writes, crashes, gets `chown -R` and meets B. Its clock is put right, and it writes a key alone.

1. It was `cp -a` of a backup. Within its lease the node had written that key, which only C has.
2. It was `chown -R`. C writes the key a minute from now.

The version must be above the hour in the first, and below the minute in the second. An epoch in place of the bound fails the second too. So this is the choice of the real faults again, and
`a_clock_that_is_put_right_after_chown_leaves_no_lead` stayed open. It is [narrowed and reported](bugs/restores/bound-gives-lead-after-clock-is-put-right.md) since.

## Limits that rise

A limit a second ahead ended the lease every second, and each end makes a file and syncs the directory while a pose waits. That was a fifth of a node's wear.

| option | why not |
| --- | --- |
| A limit 10 s ahead | A process that restarts after `chown -R` would wait up to 10 s, or give its poses that lead. |
| A step in [the tail's room](tail-room.md) | It still costs a commit of the file system's journal, and a tool that does not truncate would pass for `chown`. |
| End it on the thread of the lazy syncs | The pose no longer waits, and the file is still made every second. |
| **Limits that rise with the kernel's clock, for 8 s** | Chosen. Only this was built. |

The lost past ran before the present start. So on the same kernel clock the limits can only have risen until now, and the wait is 250 ms. The time-sensitive ceiling may rise up to the
limit without ending the lease, since [its slope](../crates/store/src/values/ceiling/slope.rs) bounds what it lets be shown, and a new slope still ends it.

**Cost.** After a power cut and `chown -R`, a host that is back within 8 s waits for the rest, where it waited up to 1 s. A wall clock that has gone back by up to 9 s is waited for, where 2 s started an epoch.

**What is left.** A lease lasts 4 to 5 s where time-sensitive values come in, since their ceiling is 4 s ahead. Each bulk value from a clock that is ahead still ends one.
