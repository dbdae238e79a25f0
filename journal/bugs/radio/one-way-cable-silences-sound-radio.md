# A cable that worked one way silenced a sound radio

**Found by** a model tester.

**How it showed.** Up to 88% of warnings never came.

**Cause.** The other interface was used only while the peer was silent.

**Fix.** See [choosing a path](../../paths.md).

**Test.** `tests/bugs/fixed/one-way-cable-silences-sound-radio.py`.
