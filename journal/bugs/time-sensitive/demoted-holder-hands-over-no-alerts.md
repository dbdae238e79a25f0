# A demoted node hands over no confirmed time-sensitive records

**Found by** a model tester.

**How it showed.** The holder of 20 confirmed alerts became an observer and was switched off. Their writer lost its disk while the other voter restarted. Neither had any.

**Cause.** A handover counts only bulk runs, and a copy is logged only when a wait asks for it.

**Fix.** None tried. The demoted node would have to ask a voter or member to log its copies, and hand over only then.

**Cost.** None.

**Test.** `demoted-holder-hands-over-no-alerts`, which is expected to fail.
