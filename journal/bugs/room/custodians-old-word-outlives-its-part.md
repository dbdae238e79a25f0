# A custodian's word outlived its duty

**Found by** a model tester of the first fix for custodians.

**How it showed.** Two revisions gave the duty to another lander and back. They heard each other only through a rover, and the second pruned the only copies.

**Cause.** It went by the first lander's old word, which hearsay could not take back.

**Fix.** A word has its revision, and relieves no node with a later one. The words of nodes that are no custodians are forgotten.

**Cost.** After each revision, a rover prunes for a custodian only once it has heard from it again.

**Test.** The script of this name.
