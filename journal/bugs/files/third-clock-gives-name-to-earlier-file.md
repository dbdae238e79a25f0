# One fast clock put everybody's files out of order

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** After one unrelated file from a node whose clock was a day ahead, two parted nodes' files were ordered by how many each had sent.

**Cause.** A file's time was raised above that of every known file.

**Fix.** It is raised only above the origin's own files and those of its name. Files that have the fast node's name, and their origins' later ones, still carry its time: they must outrank it.

**Cost.** None measured by itself.

**Test.** `third-clock-gives-name-to-earlier-file` failed before the fix, and held in ten runs of ten after it.
