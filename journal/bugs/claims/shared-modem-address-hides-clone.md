# A shared address hid a clone, and a swapped card made one

**Found by** a model that read other projects' reports. No real device was tried: all tests have a made-up `/sys`.

**Cause.** Every value weighed the same. One shared value in a source hid all differences there, and proved one machine. One differing source outweighed all others.
And a boot forgot a card that it had not seen, if it saw another.

**Fix.** Telling apart and proving are now separate (`claims/src/fingerprint.rs`).

- Any value tells apart. A card or a disk that has been *replaced* is a difference, whatever else is shared.
- Only a witness proves. The daemon marks all that is not on a short list as doubted: it trusts an SD card's CID, an NVMe serial, a world-wide name, a board's serial and the address of a card on PCI, SDIO or the platform bus, unless that is behind USB, is a modem, or looks like a placeholder.
- A disk proves alone. A board or a card needs a second witness, since a default address or a batch's serial number can look real.
- Two witnesses outweigh a swapped card. Nothing outweighs another board or a wholly other disk.
- If all cards are others, witnesses prove nothing. An independent test found that two boards with one serial number and one CID shared a task and its fencing number, though 0.7.0 had told them apart by their cards (`--counterfeit`).
  Now such a boot is like a virtual machine's: it [renews](../../endings-and-renewals.md) the tasks that its disk held, and waits if its node has others. So swapping a robot's only card raises its fencing numbers.
- That rule asked for *all* cards to be others, so a shared modem brought the find back (`shared-modem-hides-counterfeit-clone`). One replaced card is now enough, as for a difference.

**Weighed and not built.** A list of known shared addresses is never complete. Counting any two shared values fails for a USB bridge beside a modem.
Letting the board alone outweigh a card would have made a clone of two boards with one placeholder, which 0.7.0 told apart.

**Cost.** Five bytes for each doubted value, in the source that already marked kept ones. A robot with fewer than two witnesses needs `rille resume --claims` after one of several cards is swapped: that looks exactly like the clone with the modem. So does a swapped second disk, which 0.7.0 let pass.

**What is left.** Two robots whose counterfeit SD cards have one CID, and that show nothing else that differs, pass for one. If their boards share a serial number too, other cards no longer make a clone wait for the tasks that its image held, as they did in 0.7.0.

**Tests.** `shared-modem-address-hides-clone` with its variants fails on 0.7.0. Also `an_address_that_two_robots_share_neither_hides_a_clone_nor_shows_that_a_run_has_ended`, `a_card_that_is_swapped_or_found_late_needs_no_operator`, and those of `daemon/src/fingerprint.rs`.
