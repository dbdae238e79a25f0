# A roaming rover keeps its old source address (open)

**Found by** a model tester.

**How it showed.** 57 of 200 warnings were lost after the move. 0.8.0 lost none.

**Cause,** from reading. The rover goes on sending from the modem's address, now by Wi-Fi. Its copy from the right address comes second, and the base drops that as a repeat until `SILENCE` is over.

**Test.** `tests/bugs/open/roaming-rover-keeps-old-source.py`.
