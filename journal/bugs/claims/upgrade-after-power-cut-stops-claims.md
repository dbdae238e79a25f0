# Claims stopped after a kill on 0.5.0, `chown -R` and an upgrade

**Found by** a model tester.

**How it showed.** All three voters met, and a claim waited for `rille resume --claims`.

**Cause.** A majority on backups may have forgotten a growth, so it waits unless each log is from its node's last boot. That was told by the stamp's birth, which 0.5.0 did not note.

**Fix.** It did note the witness's change time, between making the witness and making the stamp. Copies of the two files are not born on either side of that instant. In 0.5.0 all nodes vote and a growth begins a new boot, so that is enough.
But its `rille restored` left the stamp in place. So a stamp counts only if this version has voided the witness itself, on the signs of `chown -R`, and has then marked it.

**What failed.** Asking whether the witness was void when the log was opened: the daemon has voided it by then. A mark on the stamp, which 0.5.0's turned out to have too: `--restored` caught that. Simply going on once all voters have met was not tried, as it grants a newcomer's tasks again (`blank-founders-grant-again`).

**Cost.** None. A log of 0.4.0 or earlier has no stamp, and still waits.

**Test.** `upgrade-after-power-cut-stops-claims` failed in ten runs of ten without the fix, and held in ten with it. With `--backup` and `--restored` claims must still wait, and did in ten each.
