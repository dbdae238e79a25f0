# `rille receive` never tried a file again

**Found by** a model tester, on 0.6.0.

**How it showed.** A file whose name was taken for a moment was never saved.

**Cause.** Each id was tried once.

**Fix.** It is tried every two seconds while its name is free.

**Test.** `receive-never-tries-file-again`.
