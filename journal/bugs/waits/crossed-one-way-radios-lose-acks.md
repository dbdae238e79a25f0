# Acknowledgements were not passed on to a node that seemed to hear them

**Found by** two model testers, of radios and of records.

**How it showed.** With one-way links on two radios, a wait had no answer in 90 s beside a good relay. With a faint link, waits that needed probes took 47 s or more.

**Cause.** The relay saw that each node heard the other, and took them for neighbours. Probes for a neighbour went only directly, however faint it was.

**Fix.** A question is always answered, and a node asks about the debts of one that it hears but that does not hear it. Probes for a neighbour that is better reached through others are carried. The faint link's waits still took 27 s in one run, so that script stays open.

Rewriting a test showed the same silence elsewhere: two neighbours of a recipient each counted one of its lost disks as setback 1, so a carrier kept the old figure for good. A nearer node's lower figure is now answered too.

**Cost.** A few bytes of hearsay on such links.

**Test.** The script of this name, `faint-link-holds-up-waits`, and `a_carrier_passes_a_stretch_that_a_restored_recipient_has_skipped`.
