# A large saved map could not be read by any node

## Who found it
A model tester of storage.

## How it showed
A 16 MiB map was rewritten while another write of its key was accepted. It got a receipt, but every node read the value before it.

## Cause
A delta whose base no longer fits is stored with its whole chain, here 17.9 MB. Encoding had no bound, and decoding rejects a body
above 16 MiB. Copies for repair and at a hold's end store whole chains too.

## Fix
A write becomes a delta only if its chain is no longer than the plain payload, or than 64 KiB. So a stored record is within the
size that was checked and charged, to 64 KiB. Chains of 0.4.0 may be longer, so `record::encode` stores one of over 16 MiB plain, and
asserts the size.

Raising the decoder's limit was not taken: such records would exceed the room that full nodes keep for each other. Records that
0.4.0 has already stored too long stay unreadable.

## Cost
Large payloads that code poorly get fewer deltas.

## Test
`a_write_that_loses_its_base_takes_no_more_room_than_its_payload` in `crates/core/tests/calls/deltas.rs`, and
`a_chain_that_is_too_long_to_be_read_is_stored_plain` in `store/record.rs`.
