# 0.6.0 beside its peers and its past

The manual's figures were of 0.3.0 to 0.5.0. This entry has every run behind the new ones, the worse and the discarded too.
All hosts are 32-core AMD EPYC virtual machines. *Idle* is a fresh one that ran nothing else, with ext4, on which two commits took turns, three times each.
Both were built with thin LTO and 16 codegen units. 0.5.0 is c0373c2d, and the first version is 1122ea1. Shares are picture / delivered.
