# Delivered files are sent again (open)

**Found by** a model tester.

**How it showed.** An observer was sent four delivered files of 300 kB. A new one took 14 s behind them, against 3 s.

**Cause,** from reading. The chunks stay in teammates' logs as history, and a chunk of a delivered file makes its recipient receive that.

**Tried.** Pruning a lane's run as soon as all in reach have all of it, instead of in steps of 4 MiB. An observer that came 4 s later then got only the new file, in 5 s. But a new disk
asks every voter and member for pruned records before it goes on. With one rover away, it did not get the new file in 40 s, where it takes 15 s behind the old ones. An observer in a short outage
would lose files too. That is worse than the wait, so it was taken out. A cure must first let a new disk skip a lane's past without asking.

**Test.** `tests/bugs/open/delivered-files-are-sent-again.py`.
