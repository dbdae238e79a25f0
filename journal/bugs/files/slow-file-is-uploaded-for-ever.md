# A file that is slow to read was uploaded for ever

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** `send` looped in silence if a reading took over a minute.

**Cause.** The second reading, which finds changes through a mapping, outlasted the node's patience with an upload.

**Fix.** The clients send empty pieces meanwhile. A first version read the last piece again for each of those, and was too slow for the test. Reading the whole file first would have delayed the refusal of one that is too large.

**Test.** `slow-file-is-uploaded-for-ever`.
