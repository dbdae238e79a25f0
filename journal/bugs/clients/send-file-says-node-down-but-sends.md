# A cut-off call ended in NodeDown, and had taken effect

**Found by** a model tester.

**How it showed.** So did `send_file`, `remove_file` and `delete_cursor`.

**Cause.** An earlier fix covered only claims and changes of the team.

**Fix.** These, `resume` and `settle_recipient` share that rule now. `acknowledge` keeps `NodeDown`: a cursor that has passed processed records harms nobody, and programs catch that error.

**Cost.** None.

**Test.** `send-file-says-node-down-but-sends`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
