# A file was called lost while a mule was bringing it

**Found by** a model tester.

**How it showed.** `receive_file` failed for good, and the file was whole 8 s later.

**Cause.** The origin's note of the loss, or its retirement, passes the chunks that teammates carry.

**Fix.** `lost` is a saved, final stage, after which no chunk is taken. A recipient enters it only once each unretired voter and member has answered the loss with a note, its lane lacks no known record, and nothing has come for 5 s. Those 5 s only keep it from giving up early: the answer is true in any case. A last marker from the origin was not used, since a retired one writes none, and an absent mule would not be waited for.

**Cost.** One note from each voter and member for each lost file. `lost` comes 5 s later, and waits for absent teammates, which status names.

**Test.** `file-of-wiped-origin-is-called-lost-and-arrives`. The tester saw it fail on 6bbf6871, before the fix. It held in ten runs of ten on e736d685.
