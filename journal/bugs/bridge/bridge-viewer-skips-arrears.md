# A viewer made the bridge skip arrears

**Found by** a model tester of the bridge's fixes.

**How it showed.** After a restart with `--patience`, neither a viewer nor a later recorder got the five notes in arrears.

**Cause.** Viewers were served from the cursor, which is past the arrears. What they have had is one mark for each boot, so a later note covered the arrears too.

**Fix.** Viewers start at the arrears, as reliable subscribers do.

**Cost.** None.

**Test.** `tests/bugs/fixed/bridge-viewer-skips-arrears.py`.
