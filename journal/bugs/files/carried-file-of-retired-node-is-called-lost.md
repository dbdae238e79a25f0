# A retired node's file is called lost, and then arrives

**Found by** reading the code.

**How it showed.** A mule had the whole file, and was away at the retirement.

**Cause.** A recipient takes the origin's retirement for the file's end. It cannot ask whether any teammate has more of that stream.

**Fix.** None tried yet. The core would have to say when every unretired voter and member has told the end of a retired origin's runs.

**Cost.** None.

**Test.** `carried-file-of-retired-node-is-called-lost`, which is expected to fail.
