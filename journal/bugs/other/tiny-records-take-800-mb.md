# One request of empty records took 800 MB

**Found by** a model tester of clients.

**How it showed.** A write of 8.9 million empty records, under 17 MiB, took the node to 792 MB before it was refused.

**Cause.** The records were counted after decoding. Floors, marks and the columns of a group were not counted at all.

**Fix.** Every request above 512 KiB is walked before it is decoded, and is refused if it has more than 524,288 items.

**Cost.** One pass over the field headers of a large request.

**Tests.** `a_request_of_very_many_items_is_refused_before_it_is_decoded` in `tests/node/requests.rs`.
