# Requests that outlast a restart, and clones that look like one

## The problems

Out of range, `rille complete` said "The request stands", and the next restart forgot it. The task then stayed held for good (`forgotten-complete`).

A virtual machine that was cloned after a claim was told that it held the task, with its original's fencing number (`clone-takes-task-that-its-disk-held`).

The two answers meet, since one names a grant by its number and the other raises that.

## Saved endings

A shared design had a page for each task, with the grant that a majority had confirmed and the endings asked for. Its model check gave the three rules that [the manual](../crates/claims/protocol.md#calls) has.
Two more of its rules are for withdrawals, which [came later](withdrawals-and-choices.md).

I left the noted grant out. The register already has the chosen value, so the ending is a function of that and of the task's jobs, and `held()` is the registers less the endings.
That saves an entry for each grant, and the list is right from the first start after an upgrade, where the design's was empty until a majority had been heard.
Where the disk is known to be behind, `held()` refuses and no request is called saved.

No mechanism could be mended instead of the new saved key: calls were only ever in memory. An ending starts a commit at once, and is called saved only after that.

A disk that hears of a boot that it has missed drops its inherited endings, even if that boot was a clone which was granted nothing. The task is then listed again.
[Confirmers](claims-on-full-and-old-disks.md) have since narrowed that rule, and endings have moved into their tasks' entries.

## The two histories of a clone

A virtual machine holds a task with number 1. Its disk is at state S.

- (a) It loses power, and boots again.
- (b) An image of S boots with the same addresses, while the machine runs on out of range.

The new boot has the same disk, sees the same devices and a new boot id, and hears the same frames. In (a) it must get its task back unattended. So it does in (b), and two robots work on it.

What can differ is the number. The new boot *renews* the grant, so a resource that checks numbers refuses the original from the clone's first use. The original stops answering once it hears of the clone.
Status says on which machines this holds.

| option | why not |
| --- | --- |
| Renew at every boot of a kernel | A robot that knows its disk again has no copy, and 0.7.0 promised it the same number. |
| Wait for an operator | Every rover in a virtual machine would need one at each waking. |
| Raise the number, and add nothing to the value | A renewal that a crash cuts off can be chosen later. An ending saved meanwhile names the old number, and is lost (`EndNoRenewal`). |
| Let an ending name a range of numbers | The higher one may be a new grant, which a backup of the ending would then end. Only reasoned. |

So a renewed value says how far it was raised, in a new variant that other values do not pay for. The duty to renew is saved, since the takeover ends the doubt before the renewal is chosen, and a restart between them would forget it (`ForgetSharedFences`).

**Cost.** One round for each held task after a reboot, only on such machines. A `revoke` with the old number is then refused, and names the holder.

**What is left.** A copy of a machine's memory has its kernel's boot too, and is the same run to everybody. A clone that lost its log before its renewal kept the old number, [which is mended](bugs/claims/clone-keeps-number-after-lost-disk.md).

## Renewing at every reboot

The first row of that table was wrong: a robot does not know its disk again, only its serial number, and cards of one counterfeit batch share that. So now every boot of a kernel takes over and renews. Hardware only decides whether a disk that is behind waits for the operator.

The grants are listed after the takeover and no longer at the start, which also covers an image from before the claim. A copy is told of a grant only by a majority, and the takeover's listeners meet that.
So the list need not be saved: the duty and the boots that have known of it are enough.

The random clones found one mistake on the way. A claim whose intent was accepted went on after a second takeover, and announced a renewed number under the intent's ballot. Listing a task now starts its job over. Each of the four plays of clones then held in 30,000 seeds.

**What no node can tell.**

| one history | the other | what the node does |
| --- | --- | --- |
| A robot is switched off, and its only network card is swapped. | Its image boots on a second board with the same serial numbers and that card. | Disk, devices and frames are the same, so both keep the disk's tasks under higher numbers. Status warns. Waiting, as 0.7.0 did, would strand a repaired robot's tasks. |
| A machine runs on. | Its memory is copied, and both run on. | The program already has its number, and asks nobody. If both make the same claim, they have one ballot. A run that hears of a round or a barrier that it has not begun stops, and renews after the operator's word. |
| A node's process restarts. | It does so on a copy of the machine's memory. | The kernel's boot is the same. Renewing at each restart would cover this, but not the row above, and would change the numbers at every revision. Not built. |

## The check

`claims/src/tests/endings.rs` searches every order of calls, restarts, reboots, backups, wipes and restores, on the real state machine. Besides safety it demands that a request which was called saved takes effect,
that `held()` is right while no disk has had a fault, and that a rebooted node is told a new number. Its deep run visits 335,376 states, within five moves, or seven for the change of role. It objects to each of five planted mistakes:

| mistake | objection |
| --- | --- |
| An ending names no grant | A double grant |
| A disk keeps its endings after a missed boot | A double grant |
| A relay drops its endings | A saved request is lost |
| An ending does not cover a renewal | A saved request is lost |
| A restart ends the duty to renew | A copy may have that number |

`a_clone_of_a_holder_never_has_its_originals_fencing_number` plays both machines at once, and held in 40,000 seeds.

## An independent check by a model

The two histories are alike: disk, devices and frames are the same, and a new boot id comes in both. The honest answer is built. On real processes the number rose after a reboot, after `chown -R` with one, and after an upgrade from 0.7.0 with one.
Saved endings outlasted those and a moved directory. A backup that had them ended neither a later grant nor one that a new disk had confirmed. A program that uses no fencing number is not helped.

A second pair of histories had no honest answer: a swapped card, and [a second board with counterfeit serial numbers](bugs/claims/shared-modem-address-hides-clone.md). It now has the same one, but status does not announce it.
The oracle allowed any number of renewals after one such reboot. It now allows them only until the next answer.
The changed tests of `copies.rs` and of the daemon's fingerprint are as strict as before. `shared-modem-address-hides-clone --swapped` now demands the number 2 in place of 1, which needs a second reader.
