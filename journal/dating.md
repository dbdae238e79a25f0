# Dating records across a power cut

## The problem

A power cut starts the kernel's clock again, and a record of unknown age is expired. So a hazard that lives for a day was lost if its rover slept before it met a teammate.
If a teammate had it, a third node that met the origin first still got a gap. The journal called this impossible, since the rover cannot tell a second without power from a day.
A teammate that has kept running can. It need never have heard of the record.

## The first design

[The second](#any-chain-of-clocks) replaced its inherited sightings and its dates in memory.

- **Sightings belong to a clock, not to a birth note.** The first design put a few teammates' stamps in each note, at 14 bytes each, four times a second. One entry for each clock and teammate,
  renewed every minute, dates all notes of that clock. It has room for every teammate, and the notes keep their format. The price is a thousandth of the time between sighting and birth.
- **Any frame is a sighting.** A stamp that has arrived is a lower bound on its sender's clock from then on. The upper bound after the cut is the session's anchor, as for any part's age.
- **A new clock inherits the last one's sightings,** as if the cut had taken no time. So a rover that wakes alone, writes and sleeps again is dated too, though more loosely.
- **Dates stay in memory.** Rewriting the notes on the new clock would let them outlast a restart without a witness, but would make the first date final, however loose. Now a better witness improves it.
- **A stream is sent anew behind its survivors.** Appending them would have put a backlog ahead of new records. A feed of their own would have needed a second way to confirm them.
  Until its first session a node sends no part of such a stream, or its own greeting would carry a later record to the witness, which would then give a gap.
- **Only types that live over 10 s.** The others have no floors, and a reboot takes longer.

### What it cost

- A table entry of about 35 bytes a minute for each teammate in range, in teams that have such a type. An idle node makes a commit for that.
- After a power cut the origin's living records cross once more, as they do after a restart.
- Undated records are spared from pruning for up to a lifetime of each boot. A type keeps 128 notes of earlier clocks at most.
- Teammates stop relaying an old boot's feed once its survivors come. If those were dated from an inherited sighting, a node that gets only them sees them expire early, by the time without power.
  Survivors do not carry that doubt.

### Tests

`calls/urgent/air/dating.rs`. Seeds 1 to 500 of `--focus restarts`, whose checker demands every record that a witness could date, have no violation but four late deliveries in 1.7 million.

## Any chain of clocks

The first design needed one boot of one teammate to span the whole time. A lander whose process restarted dated nothing, and nor did rovers that sleep in turns.

| option | why not |
| --- | --- |
| Greetings carry the name of the kernel's clock | About 13 bytes in each greeting, where one byte had made poses late when 32 nodes meet. It covers only restarts of the process. Not built. |
| Gossip every bound between two clocks, and take shortest paths | Complete, but the facts grow with the square of the team, times its boots. Not built. |
| A node that is asked about its own boot starts to seek that one's date | Built. After a time when no clock ran, two nodes kept each other asking for good, about ever older boots. |
| **Ask neighbours for the dates of boots. Each node seeks those of its last two clocks** | Chosen. |

A clock is tied to its own boots and to those that it has sighted. A neighbour knows the date of every boot that it has had a session with or been told of, and of its own. A node saves
each date on its present clock, so chains form one link at a time, and a date outlasts its witness. A better one still replaces it.

A clock that has sighted nobody is dated by the last reading of the one before. Inheriting that one's sightings had also lost all the time that it ran alone: 300 s in the test, against under 10 now.
What is left is the time without power, which [nobody can know](impossible.md).

Two faults made loose dates worse than they had to be. The board refused a value's better date as a duplicate. And a loosely dated survivor ended the relaying of a well dated copy. A doubt in
each survivor would have told, but the holder of both can just compare their expiries.

It costs an entry of about 40 bytes every 2 s in commits that are made anyway, and a commit a minute in an idle node. While a clock is undated, its node asks each 30 s, 7 bytes for each teammate, within 2% of the air.
Teams with no type that lives over 10 s pay nothing.

## Records behind a hole

A new record passes a backlog, so a listener can hold it behind a hole. If the origin then lost power or its disk, nothing said that the hole would stay. Swarm seed `restarts` 61011219 showed it.

| option | why not |
| --- | --- |
| A timeout | An origin that has only left range would lose its backlog to a gap. |
| The origin's neighbour calls the hole dead | That spreads to nodes which hold some of it, and they drop their copies. |
| Each boot starts each stream with an empty record | A new disk cannot know that it has written, so every boot of every node would need a feed of every type. |
| **The holder asks** | Chosen, as the questions for dates were there. It costs nothing without a hole. |

An origin that never comes back keeps such records waiting until they expire or it is retired, as with [any hole](impossible.md).
