# Dating records across a power cut

## The problem

A power cut starts the kernel's clock again, and a record of unknown age is expired. So a hazard that lives for a day was lost if its rover slept before it met a teammate.
If a teammate had it, a third node that met the origin first still got a gap. The journal called this impossible, since the rover cannot tell a second without power from a day.
A teammate that has kept running can. It need never have heard of the record.

## The choice

- **Sightings belong to a clock, not to a birth note.** The first design put a few teammates' stamps in each note, at 14 bytes each, four times a second. One entry for each clock and teammate,
  renewed every minute, dates all notes of that clock. It has room for every teammate, and the notes keep their format. The price is a thousandth of the time between sighting and birth.
- **Any frame is a sighting.** A stamp that has arrived is a lower bound on its sender's clock from then on. The upper bound after the cut is the session's anchor, as for any part's age.
- **A new clock inherits the last one's sightings,** as if the cut had taken no time. So a rover that wakes alone, writes and sleeps again is dated too, though more loosely.
- **Dates stay in memory.** Rewriting the notes on the new clock would let them outlast a restart without a witness, but would make the first date final, however loose. Now a better witness improves it.
- **A stream is sent anew behind its survivors.** Appending them would have put a backlog ahead of new records. A feed of their own would have needed a second way to confirm them.
  Until its first session a node sends no part of such a stream, or its own greeting would carry a later record to the witness, which would then give a gap.
- **Only types that live over 10 s.** The others have no floors, and a reboot takes longer.

## What it costs

- A table entry of about 35 bytes a minute for each teammate in range, in teams that have such a type. An idle node makes a commit for that.
- After a power cut the origin's living records cross once more, as they do after a restart.
- Undated records are spared from pruning for up to a lifetime of each boot. A type keeps 128 notes of earlier clocks at most.
- Teammates stop relaying an old boot's feed once its survivors come. If those were dated from an inherited sighting, a node that gets only them sees them expire early, by the time without power.
  Survivors do not carry that doubt.

## Tests

`calls/urgent/air/dating.rs`. Seeds 1 to 500 of `--focus restarts`, whose checker demands every record that a witness could date, have no violation but four late deliveries in 1.7 million.
