# After a fast clock was set, new files were forgotten at once

**Found by** a model tester.

**How it showed.** A rover had ended 1,010 files an hour ahead. With the right time, it forgot each new file within a second of its delivery. A cancel was refused, and the name gave the wrong plan.

**Cause.** Ended files were ordered by the versions of their notes, which had fallen with the clock.

**Fix.** A file is forgotten only once it is neither among the last 1,000 to end nor among the last 1,000 to be sent. The times of sending never fall.

**Cost.** Up to 2,000 files are listed until the time has caught up.

**Test.** `corrected-clock-forgets-new-files`.
