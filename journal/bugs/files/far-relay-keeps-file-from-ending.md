# A lost file never ends at a recipient that does not meet every relay

**Found by** a model tester.

**How it showed.** In a line of two relays, a base and the lander, a retired rover's file stayed `receiving`.

**Cause.** A relay writes no notes, so only a direct link shows that it carries no more.

**Fix.** None was tried. A relay's acknowledgements reach the recipient, but do not say that they are from after the loss.

**Cost.** None.

**Test.** `far-relay-keeps-file-from-ending`, which is expected to fail.
