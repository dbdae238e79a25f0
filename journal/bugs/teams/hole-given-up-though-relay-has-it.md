# A record was given up although an absent relay was known to have it

**Found by** a model that read the manual.

**How it showed.** The writer lost its disk while the relay was out of reach, and the team made a gap of the rest of a record that the relay had begun to deliver.

**Cause.** Inquiries excused every absent guest.

**Fix.** A node that has heard a guest acknowledge the bytes signs only after that guest. Status names whom an inquiry waits for. A guest that nobody has heard of in this way is still excused: waiting for all would make every dead relay need retiring.

`roles` seed 53 then showed a deadlock beside it. A voter had signed the second round about a retired origin, and so refused guests. The relay came back with the bytes, and would not sign. That round now needs no guest.

**Cost.** A dead relay that is known to have had the only copy must be retired.

**Test.** `a_hole_waits_for_an_absent_relay_that_is_known_to_have_its_bytes`.
