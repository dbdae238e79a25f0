# Delivered files are sent again (open)

**Found by** a model tester.

**How it showed.** An observer was sent four delivered files of 300 kB. A new one took 14 s behind them, against 3 s.

**Cause,** from reading. The chunks stay in teammates' logs as history, and a chunk of a delivered file makes its recipient receive that.

**Test.** `tests/bugs/open/delivered-files-are-sent-again.py`.
