# A file with a damaged state stays for good

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** `rille check` went on exiting with 3 after the file had been sent again.

**Cause.** A start passes over a state that does not decode, and nothing removes it or its bytes.

**Fix.** None yet. The bytes may be the only copy, so they should go only when the file is cancelled or removed.

**Test.** `check-never-passes-after-damaged-state`.
