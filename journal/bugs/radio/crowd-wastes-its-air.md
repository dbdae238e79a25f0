# A crowd wastes its air, and claims wait for minutes

**Found by** the swarm, in `hops-95603829` and eight other cases.

**How it showed.** 30 nodes on 87 kbps meet, add a newcomer and reopen one by one. One `Mine` had no answer for 176 s. In `radios-111043225`, claims took 32 s on 656 kbps
while most of the air was idle.

**Causes.**
1. *Snapshots piled up.* Teammates' requests for a snapshot came over 40 s, and the node wrote one every 2 s though the first had not left: 22 of them, 10 kB, at about 100 bytes a round. Its call was behind them.
2. *Bulk had no slot.* Between guarded slots, a node with a backlog waited for a body that fits a frame. A crowd's home slots leave hardly any such body. So bulk only rode in the frames of reports, which come in every second round or less.
3. *The same answer was given every second.* A node asks whether it is level until it is in every type. Each neighbour answered each question with the types that were level already. That is 29 answers, or a whole frame: 48 kB in 20 s.
4. *The table* repeated up to seven entries that all had at first hand, in a home slot of 220 bytes.

**Fix.**
1. A snapshot that is asked for waits while as many bytes as the last had are unsent, for a minute at most.
2. Where home slots take over half of a guarded round, bulk takes them as far as the pacer allows.
3. An answer that has not changed waits for three times its age, but no longer than holds the team's to 2% of the air. A new one leaves at once.
4. In such a round the table repeats one of those entries.

| the slowest call since the last boot, s | before | 2 and 3, in a first form | 1 to 3 | all |
| --- | --- | --- | --- | --- |
| `hops-95603829` | 177 | 74 | 76 | 76 |
| `radios-111043225` | 32 | 38 | 21 | 10 |
| `messages-111010157` | 25 | 25 | 16 | 14 |
| `everything-111023051` | 79 | 52 | 53 | 53 |
| `everything-111034320` | 161 | 91 | 90 | 90 |
| `roles-111039253` | 126 | 68 | 74 | 74 |
| `roles-111036193` | 40 | 29 | 33 | 33 |
| `everything-30` | 53 | 51 | 47 | 47 |
| `everything-111008076` | 25 | 17 | 31 | 31 |
| `slow-claims-in-large-team` | 26 | 23 | 25 | 25 |

The first form gave bulk the home slots only on the slowest radios, but between open slots too. Added to the rest it gained little, and was left out. Alone it took `hops-95603829` to 105 s, and 3 alone to 98 s.

**What is left.** On under 100 kbps the claim messages themselves fill the air. In `hops-95603829` they are 126 kB, two thirds of that in messages of about 16 bytes.
Reports still have no budget of their own.

**Cost.** A lost answer about being level is repeated later in a large team on a slow radio: after up to 24 s with 30 nodes on 87 kbps. Eight nodes on 1 Mbps wait no longer.

**Tests.** `hops-95603829`, `no_snapshot_is_queued_behind_one_that_has_yet_to_leave`, and in `timely`: `bulk_takes_the_home_slots_where_those_leave_it_no_bodies`, whose first seed delivered 0.16 before and 0.54 after,
and `repeated_answers_about_being_level_leave_a_crowd_air_for_its_bulk`, with 0.87 and 0.99.
