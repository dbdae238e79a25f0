# A serial port keeps the modes that another program left

**Found by** a model that compared the code with termios(3) and serial2's source.

**How it showed.** `CLOCAL` stayed off on a pseudo-terminal. By reading: a drop of the carrier then hangs up the port, nothing is received without `CREAD`,
and opening a stuck modem waits for its old output to drain.

**Cause.** `set_raw` sets neither flag, and the settings are applied with `TCSETSW2` before the buffers are discarded.

**Fix.** Both flags are set, and old output is discarded first. It costs nothing.

**Test.** `a_port_that_was_left_to_hang_up_with_the_carrier_is_set_to_ignore_it`. A pseudo-terminal forces `CREAD` and drains at once, so only `CLOCAL` is shown.
