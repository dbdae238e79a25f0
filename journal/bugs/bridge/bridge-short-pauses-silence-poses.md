# Short pauses of the bridge added up

**Found by** a model tester of the bridge's fixes.

**How it showed.** With a pause of 0.25 s in every 0.6 s, no pose arrived after 2 s.

**Cause.** A pause that began within half a second of the last was dated at the start of that one, without bound.

**Fix.** Pauses are joined only if the bridge ran for under 0.1 s between them.

**Cost.** None.

**Test.** `tests/bugs/fixed/bridge-short-pauses-silence-poses.py`.
