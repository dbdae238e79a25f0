# A file with a damaged state was lost, and stayed for good

**Found by** a model tester, after the first fixes of this kind.

**How it showed.** `rille check` went on exiting with 3 after the file had been sent again. The intact bytes beside the state could not be taken or sent.

**Cause.** A start passed over a state that did not decode.

**Fix.** The state is made anew from the manifest in the log. An origin sends from the start, and a recipient checks the bytes. Whether a program has had a later file of the name is then unknown, so the file keeps its name only if it is the last.

**Cost.** None measured by itself.

**Test.** `check-never-passes-after-damaged-state` and `damaged-state-loses-intact-file`, also with `--origin`. Each failed before the fix, and held in ten runs of ten after it.
