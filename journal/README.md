# The journal

One file for each design decision: the problem, what was tried with its numbers, and the choice. An entry stays when its design is
replaced. Entries name files as they were then. `bugs/` has a file for each bug, by area, and
[results-0.6](results-0.6.md) the goals of that release beside what was measured, after [earlier tallies](progress-0.6.md).
[results-0.7](results-0.7.md) has what the fixes of 0.7.0 cost, and [results-0.8](results-0.8.md) the goals of 0.8.0 beside what was measured. [results-0.9](results-0.9.md) has the same for the fixes since. [common-causes](common-causes.md) has the ten commonest causes of bugs, with the rule that prevents each,
and [six-crates](six-crates.md) why the protocol is cut as it is.

## Storage

| entry | question | choice |
| --- | --- | --- |
| [byte-runs](byte-runs.md) | What is replicated? | Ranges of one sequence of bytes for each origin and type. |
| [log](log.md) | How is that stored? | Checksummed segments with a small table. |
| [filler](filler.md) | What tells zeroed commits from a torn write? | A pattern ahead of the log's end, and a second sync beyond it. |
| [boots](boots.md) | What does a restart add? | A row, and not a run. |
| [long-missions](long-missions.md) | What grows in a year? | Its runs at rest were replaced by [boots](boots.md). |
| [batches](batches.md) | How is a large batch whole or absent? | Early pieces go to the log under a mark. |
| [history](history.md) | Which history is pruned first? | Large key types. The newest mission-critical records are spared. |
| [slow-clocks](slow-clocks.md) | What becomes of a slow clock's write under a deleted prefix? | Its origin keeps it as a conflict. |
| [superseded](superseded.md) | When does an old version go? | Once any teammate is past its successor. |
| [level-with](level-with.md) | What can a read say of unheard teammates? | When it was last level with each. |
| [backup](backup.md) | How is a running node copied? | From outside, up to the commit that `synced` names. |
| [sealed-length](sealed-length.md) | What does a seal do with the filler? | It pads over it, and never shortens the file. |
| [withheld-room](withheld-room.md) | What if a removed segment frees nothing? | The node takes it back from its own readers, and otherwise stops pruning. |
| [full-disks](full-disks.md) | How do full nodes drain? | They agree on one stretch of one run. |
| [compression](compression.md), [grid-coder](grid-coder.md), [deltas](deltas.md), [pose-coding](pose-coding.md), [table-coder](table-coder.md), [small-messages](small-messages.md) | How are payloads made smaller? | A coder for grids, deltas on earlier versions, and deflate for the rest. |

## Identity and disk faults

| entry | question | choice |
| --- | --- | --- |
| [values](values.md) | Which `latest` value wins after a disk fault? | Raised versions. Replaced by [epochs](epochs.md). |
| [epochs](epochs.md) | The same. | A hold until a teammate has answered, and then a new epoch. |
| [lifting](lifting.md) | How does a write that has missed a fault win by its time? | Whichever node found it beside an earlier one copied it into that one's epoch. Taken out again. |
| [conflicts](conflicts.md) | What becomes of a later write that loses by its epoch? | Reads give it beside the winner, and no deletion destroys it. |
| [prefixes](prefixes.md) | How do deleted keys and ended files free their room? | One tombstone for a prefix, which absorbs those under it. |
| [late-losers](late-losers.md) | What becomes of a later time-sensitive write that loses to a lead? | Reads compare the ages, and report it. |
| [version-limits](version-limits.md) | How does `chown -R` after a crash start no epoch? | The disk notes limits for its versions, under a file's birth time. |
| [unsaved-values](unsaved-values.md) | What may leave before its fsync? | Brief values, on a disk that has been slow. No stream. |
| [lineage](lineage.md) | What orders the boots of a time-sensitive stream? | A list of the earlier boots. No record changes. |
| [finer-versions](finer-versions.md) | How does a busy key stay with the clock? | A counter within each millisecond, and no pacing. An old value that is later than a new one is copied above it. |
| [durable records](durable-records.md) | Who saves a time-sensitive record? | Every voter and member, if it lives over 10 s. Nobody asks again after a fault. |
| [dating](dating.md) | How old is a record after a power cut? | The clock of a teammate that kept running bounds its age. |
| [one-comparison](one-comparison.md) | How do neighbours find the values in which they differ? | One walk of a tree for each type. |
| [acknowledgements](acknowledgements.md) | What does an acknowledgement prove? | It is a pair, and says from where the node holds records. |
| [copies](copies.md) | Who counts as a copy of pruned bytes, or of values behind a hole? | Only a node that says that it holds them. |
| [recalls](recalls.md) | What does a new disk get of pruned history? | All that a voter or member still holds, through the nodes that have pruned it. |
| [drain](drain.md) | How long will a backlog take? | It is measured at the acknowledgements, for each origin and hop. |
| [endings-and-renewals](endings-and-renewals.md) | How does a release outlast a restart, and what does an identical clone get? | It is saved with its grant. The clone gets a higher fencing number. |
| [withdrawals-and-choices](withdrawals-and-choices.md) | How is a claim given up, and one of several tasks claimed? | The withdrawal names the ballots of its call. A choice begins with an inventory. |
| [closing-tasks](closing-tasks.md) | How does a team forget finished tasks? | The roster lists closed prefixes, whose names are never granted again. |
| [survey-example](survey-example.md) | How should six rovers share a tube? | Each passage is two tasks, and only the landers vote. |
| [commands-and-their-callers](commands-and-their-callers.md) | How does a caller withdraw a command, even by dying? | It is released only while its caller waits. |
| [callers-that-leave](callers-that-leave.md) | How does a node learn in time that a caller has left during a pause? | After a stall the API runs first, for a share of that stall. |
| [tail-room](tail-room.md) | How is a copy in place noticed after a power cut, without a second sync? | It frees the room that the tail keeps beyond its end, or fills its hole. |
| [waiting-for-pruning](waiting-for-pruning.md) | Should a write wait for the room that history takes? | A patch does that, and is not in the product. |
| [fingerprints](fingerprints.md) | How is a clone told from a restore? | By its hardware and its path. |
| [assumptions](assumptions.md) | What does the code assume of the kernel and its libraries? | |

## The air

| entry | question | choice |
| --- | --- | --- |
| [baseline](baseline.md) | What does the simplest design deliver? | The figures that later ones are compared with. |
| [channel-access](channel-access.md), [link-up](link-up.md), [sender-choice](sender-choice.md) | Who sends when? | Turns and windows. Replaced by [scheduler](scheduler.md). |
| [scheduler](scheduler.md) | The same. | Home slots, and an election for the rest of each round. |
| [unicast-probes](unicast-probes.md) | The same, without broadcast. | Receipts and tries. |
| [coding](coding.md) | What does a frame carry? | The XOR of what different listeners lack. |
| [link-quality](link-quality.md), [map-levels](map-levels.md), [hot-values](hot-values.md), [other-workloads](other-workloads.md) | Which bytes go first, and for whom? | Weights by type, link and place. |
| [long-rounds](long-rounds.md) | What do small frames cost a team of 10 to 20? | Most of the air. In a calm, each node lengthens its open slots' round by itself. |
| [crowd-air](crowd-air.md) | Where does a crowd's air go, and what is the limit? | |
| [summaries](summaries.md) | What does control traffic cost a large team? | |
| [recipients](recipients.md) | What do nodes do with a type that is not for them? | They carry `all` records, and keep `latest` values. |
| [urgent](urgent.md), [urgent-tries](urgent-tries.md), [late-records](late-records.md), [late-records-in-0.5](late-records-in-0.5.md) | How do records arrive within 500 ms? | As many tries as the measured loss needs, mostly in frames that leave anyway. |
| [parity](parity.md) | How does a crowd repair poses without acknowledgements? | Linear combinations, on which each listener says whether it relies. |
| [wire-format-6](wire-format-6.md) | How do frames get room for new items, 128 nodes and fast links, at no cost? | A range of tags for each kind, a key for each sender, and sets that are sized by their members. |
| [prompts](prompts.md) | How soon is a write replicated on idle air? | In a round trip, if its writer waits and says so. |
| [settled-feeds](settled-feeds.md) | What does an old boot cost? | Nothing: feedback that has not changed is left out. |
| [failed-greetings](failed-greetings.md) | Who brings records while a greeting is lost? | The common neighbours, as help. |
| [crowd-meetings](crowd-meetings.md) | Why is a crowd late when it starts or joins? | Needless echoes, and help from all at once. Both are bounded. |
| [crowd-losses](crowd-losses.md) | Why did some crowds deliver less than in 0.7.0? | A queue that was short for few writers too, and a frame counted for several versions. |
| [depots](depots.md) | Who sends what a sleeper has missed? | The nodes that lack nothing themselves. |
| [serial-radio](serial-radio.md) | Must slots be guarded where frames never collide? | No: a hub sees hidden nodes wait for each other. |
| [split-teams](split-teams.md) | How do groups out of hearing share one channel in time? | Each learns of the others from its neighbours' waits. |
| [late-tail](late-tail.md) | Why are a few poses of a shift nearly late? | A skipped home slot, and last tries that wait together. |
| [air-account](air-account.md) | How much picture can a better choice of frames still give? | About a point, in a model that knows everything. |
| [faint-links](faint-links.md) | Who repeats a record for a listener that barely hears its origin? | The neighbours between them. |
| [turns](turns.md) | How do bytes cross that never make the best mix? | By turns. |
| [lone-sender](lone-sender.md) | Why did one sender leave a fast radio idle? | Its search stopped at its own new losses. |
| [overload](overload.md) | What if they do not fit? | Each node reports its demand, and all work out the same shares. |

## Claims

| entry | question | choice |
| --- | --- | --- |
| [claims-on-full-and-old-disks](claims-on-full-and-old-disks.md) | How does a full node end its tasks, and which missed boot voids an ending? | In batches, with no name saved twice. Only one that has confirmed a grant. |
| [rounds-wait-for-room](rounds-wait-for-room.md) | How do renewals go on a full disk? | They wait above the last room, and a seal leaves some for its checkpoint. |
| [claims](claims.md) | How is a task granted once, with no leader? | Majority rounds, whose messages are records. |
| [rosters](rosters.md) | How does the team change? | The next roster is chosen like a task's owner. |
| [old-settings](old-settings.md) | What may a node decide by settings that may be old? | Nothing for good. One gate holds pruning, and the log remembers `"always"`. |
| [revisions](revisions.md) | How do a running team's types and budgets change? | The roster has them, and each node reopens. |
| [roles](roles.md) | Who votes, and who is waited for? | Roles in the roster. Relays and observers count only while they are in reach. |
| [large-teams](large-teams.md) | How do 128 nodes fit, and how far does a pose go? | Distances are told as they change. A feed counts the hops that it has left. Slots, timers and limits follow the nodes that are near, and every third hop sends at once. |

## Interfaces

| entry | question | choice |
| --- | --- | --- |
| [daemon](daemon.md), [local-speed](local-speed.md) | How does a node serve its programs? | One thread, and one for commits. |
| [node-cost](node-cost.md) | Where do a node's processor time and wear go? | To wake-ups and whole blocks. Nothing that keeps the promises has cut them much. |
| [guided-build](guided-build.md) | How are packages built? | With thin LTO and a profile of running nodes, which saves over a fifth. |
| [plain-transport](plain-transport.md) | What does HTTP/2 cost a node and its clients? | A twelfth of a node and most of a Python call, so the clients do without it. |
| [fair-connections](fair-connections.md) | What keeps one program's large calls from stopping others? | Half of the room for its requests, and turns for its reads. |
| [hundred-fifty-teams](hundred-fifty-teams.md) | What makes 150 teams late, and what has helped? | Turns at the disk above all, a longer lease and fewer calls. |
| [gathering](gathering.md) | May a node read its frames by the clock? | Not yet. It saves a seventh of its time, and costs 0.5% of the goodput. |
| [where-the-air-goes](where-the-air-goes.md) | What does a whole shift wait for? | The air. |
| [four-limits](four-limits.md) | Can no design avoid these? | Three outcomes can be avoided, at a price. |
| [where-the-time-goes](where-the-time-goes.md) | What do 150 teams wait for? | The disk, and then the processors. |
| [large-team-on-one-host](large-team-on-one-host.md) | Are 128 real nodes in time? | With a fifth of `fleet`'s maps. With all, 32 cores are too few. |
| [full-host](full-host.md) | What else makes a node cheaper, and are 200 teams in time? | One codegen unit and huge pages for the heap save a twelfth. Not quite. |
| [disk-turns](disk-turns.md) | Why does a busy host get half of its disk? | The write-back throttle. So the nodes of a run take 64 turns. |
| [bounded-steps](bounded-steps.md) | What keeps a step of that thread from growing with the data? | Its work is counted, and the simulator has a limit. |
| [clients](clients.md) | What do clients do beyond gRPC? | Tokens, floors, expiry and reconnection. |
| [c-library](c-library.md) | How do C programs get that? | A wrapper of the Rust client, on the caller's thread. |
| [commands-handshake-outside-streams](commands-handshake-outside-streams.md) | How does a robot ask for its commands? | By a window, in an item that replaces the last one and waits behind nothing. |
| [commands](commands.md) | What keeps a command from coming twice? | A cursor, and a test of how far back the disk remembers. |
| [key-change](key-change.md) | Which key seals a frame during a change? | The old one only for a listener that lacks the new. |
| [team-view](team-view.md) | How does an operator see far nodes? | By bulletins that spread only while somebody asks. |
| [files](files.md) | How does a large file cross? | A client inside the daemon, with a window and markers. |
| [wants](wants.md) | How does a needed value pass the backlog? | It keeps its place in its run, and is shown early. |
| [ros2-bridge](ros2-bridge.md) | How do ROS 2 topics cross? | Its own DDS was replaced by [bridge-on-librcl](bridge-on-librcl.md). |
| [bridge-on-librcl](bridge-on-librcl.md) | The same. | The robot's own `librcl`, loaded at run time. |
| [bridge-last-losses](bridge-last-losses.md) | Why did a restart or a pause of the bridge lose messages? | A new run waits for the subscribers of the last. After a long pause it joins anew. |
| [bridge-joins-anew](bridge-joins-anew.md) | Why were messages lost after a lease ran out? | Both ROS nodes listen for 20 s. A program that is half found makes the bridge join anew. |

## Testing

| entry | question |
| --- | --- |
| [simulator](simulator.md), [checker](checker.md), [carrier-sense-radio](carrier-sense-radio.md) | How is a shift played in virtual time, and judged? |
| [several-radios](several-radios.md) | How does a node use several radios, and measure each link's rate? |
| [trains](trains.md) | How does a broadcast radio use a fast link to one neighbour? |
| [pipes](pipes.md) | How is a broadcast radio to use all its fast links? |
| [hidden-pipes](hidden-pipes.md) | Where does the air go among hidden nodes? |
| [floods](floods.md) | What should nodes do on a mesh that repeats each broadcast? |
| [hubs](hubs.md) | How do many writers share a radio without broadcast? |
| [auto-start](auto-start.md) | What is sent while a radio's rate is unknown, or has just fallen? |
| [regressions-of-speed](regressions-of-speed.md) | What did the work on the air make worse than 0.8.0, and what cured it? |
| [auto-evidence](auto-evidence.md) | For which channel, listener and burst does a measured rate count? |
| [paths](paths.md) | Which address and interface does a frame take? | The way back, and every other in turn until the teammate hears it. |
| [addresses](addresses.md) | How do IPv6, host names and unlisted nodes work? |
| [fast-links](fast-links.md) | What limits a cable, and a good link beside a slow one? |
| [serial](serial.md) | How is a serial modem driven? |
| [slow-radios](slow-radios.md) | What limits a team at 50 kbit/s and below? |
| [simulated-restarts](simulated-restarts.md), [scenario-radios](scenario-radios.md) | How are restarts under a running program played, and several radios? |
| [swarm](swarm.md), [swarm-after-the-fixes](swarm-after-the-fixes.md), [swarm-0.6](swarm-0.6.md), [swarm-0.7](swarm-0.7.md) | What have random teams and faults found? |
| [running-real-processes](running-real-processes.md), [audit](audit.md) | The same on real processes, and with a second checker. |
| [record-check](record-check.md) | What does an independent record of real teams under faults show? |
| [release-check](release-check.md) | Do old data, old programs and the packages work with 0.8.0, and what does a new user meet? |
| [figures-0.6](figures-0.6.md) | How does 0.6.0 compare with its peers, with 0.5.0 and with the first version? |
| [peers-on-wifi](peers-on-wifi.md) | How are other systems measured beside Rille? |
| [build-and-ci](build-and-ci.md) | What makes the build and the tests quick? |
| [carriers](carriers.md) | When does a carrier's word count, and what does its room yield to? |
| [retention](retention.md) | When does history go, and who waits for an observer? |
| [breaks](breaks.md) | What is a subscriber told when a disk fault breaks the order of a stream? |
| [manual](manual.md) | What belongs in the manual, and does its architecture page lead to the code? |
| [impossible](impossible.md) | Which known issues can no design remove, and which break no promise? |
| [test-corrections](test-corrections.md) | Which tests were changed, why, and who checked that? |
