# An open wait made an observer sync without end

**Found by** a model tester of records.

**How it showed.** A rover waited for a long-lived record with only an observer in range. That made nine commits a second, and both sent nine frames a second.

**Cause.** The writer asked although no neighbour's answer could end the wait, and each repeated answer waited for a commit of its own.

**Fix.** A wait is asked about only beside a node whose answer counts. A question that has had its commit is answered again without one.

**Cost.** None.

**Test.** The script of this name.
