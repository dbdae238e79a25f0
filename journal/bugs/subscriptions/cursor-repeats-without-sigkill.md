# `sub --cursor` repeated records without being killed

**Found by** a model tester of clients.

**How it showed.** After a closed pipe or SIGHUP, up to a second of printed records came again. Behind a stalled reader the command ignored SIGTERM.

**Cause.** A failed write skipped the last acknowledgement, SIGHUP was not caught, and a blocked write held the only thread.

**Fix.** With a cursor, each line is written by itself on another thread, and the token that has passed it is kept. That token is
acknowledged however printing ends. SIGHUP is caught unless it was ignored at the start, so `nohup` still works.

**Cost.** With a cursor, one write and one hand-over between threads for each line. Behind a stalled reader, a signal takes a second.

**Tests.** `a_cursor_passes_just_what_was_printed_however_sub_ends` in `tests/client/endings.rs`.
