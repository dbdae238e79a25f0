# A file that was sent again kept its first time

**Found by** a model tester.

**How it showed.** A, a teammate's B and A again gave B.

**Cause.** A repeat was merged with the file on its way, time and all.

**Fix.** The merged file gets the new time, and recipients take that from its note. Sending a second file would make a repeated call cost its whole air again.

**Cost.** One note for each repeat.

**Test.** `resent-file-loses-name-to-earlier-one`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
