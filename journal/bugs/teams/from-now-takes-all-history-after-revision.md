# An observer took all history despite `--from-now`

**Found by** a model tester.

**How it showed.** A laptop that found a revision at its first contact was sent 50 to 80 of 90 old records.

**Cause.** The reopening dropped the option, within the 5 s in which the present is found.

**Fix.** The next boot goes on with that search, and leaves alone the runs whose present has been found.

**Test.** The script of this name.

**A second cause.** In one of two runs of CI, one laptop of four still took 30 of the 90 records. A test with 20% loss showed old records in 14 of 200 meetings, with a reopening or without, and at most six of 30.
Nothing made a neighbour's word come before its bytes. By reading, an origin's summary without the word also counted as one, which would explain whole streams.

**Its fix.** During the meeting the observer refuses a run until it has the word. Its limit asks for that in every tick, and an origin answers even if it had nothing.

**Cost.** A stream that begins during those 5 s, and whose origin is no neighbour, comes only after them. In 18 of those 200 meetings the next record took over a second, and under two.

**Its test.** `an_observer_that_starts_at_the_present_takes_no_history_on_a_lossy_radio_though_it_reopens`.
