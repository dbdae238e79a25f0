# The bridge's last losses

This follows [bridge-on-librcl.md](bridge-on-librcl.md). Runs were on Jazzy with Fast DDS, on 32 cores at a load of 60 to 80, unless they say otherwise.

## A restarted bridge waits for the subscribers that it had

A subscriber once lacked the 3 s of warnings after a restart of the bridge. The guess was that it had found the bridge late, and the bridge was given
forty initial announcements. With those, 1 of 120 restarts lost the same 3 s, for all three of its subscribers.

It is the bridge that finds the subscriber late. In a capture the subscriber answered the bridge's first announcement within a millisecond, and the bridge
took no notice until the subscriber's next periodic one, 3 s later. Presumably Fast DDS announces itself before it listens. A program answers only the
first announcement, so more of them change nothing. Of 60 starts of the bridge 19 took over a second to match, and the slowest 3.4 s. A plain publisher took up to 3.0 s.
The bridge held its messages for exactly 3 s, and then gave them to nobody.

The other direction does no harm. With the bridge's publisher hidden from a reliable subscriber for 8 s (`--one-way`), the old bridge lost nothing on Jazzy or Kilted.
The publisher keeps all from the moment of its own match. So that match is the proof, and what the bridge lacked was knowing whom to expect.

| Option | Why not |
| --- | --- |
| More announcements | Measured above. They are gone. |
| Hold messages for 4 s | It covers this race, and is kept for a first start. A program that is busy for longer still loses. |
| Hold living messages whenever a topic has no subscriber | A second subscriber still loses. |
| Note the number of subscribers | A newcomer would stand in for a late one. |
| Note their GIDs | Each boot of the robot would wait out the limit, since all are new. |
| **Note their nodes' names, less a process id or address at the end** | Chosen. |

The limit is 20 s, the lease after which a running bridge gives a silent program up too. That is also the cost: if a subscriber ends for good while the bridge is down, its
topic waits that long, or for half of each warning's life. Backlogs and current values had the same loss, and wait too. Poses do not, as the next one replaces them.

`bridge-restart-loses-to-slow-subscriber` freezes one of two subscribers through the restart. It lost 68 to 73 messages in each of three variants before, and loses none now. None of 120 further restarts lost any.
