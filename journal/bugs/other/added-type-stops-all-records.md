# A type added on one unicast node stopped all records

**Found by** a model tester of time-sensitive records.

**How it showed.** One node got another type and restarted while it wrote 500-byte warnings at 20 Hz. In 25 s none of 503 warnings and
none of 51 findings crossed a perfect link.

**Cause.** The listener drops parts until it has the sender's type table, and so acknowledges none. The origin saw a backlog and had
bulk make way with every frame. The table counted as bulk, so it never left.

**Fix.** The invariant is that whatever is due gets room within a bounded time.

- Up to 150 bytes of the table go with the greetings, ahead of parts.
- Pauses for a backlog had no limit, so any other backlog that never ends would have stopped claims too. After two seconds on end,
  bulk now has a second in which it does not make way.

**Cost.** None in format or protocol. This landed with three other fixes of time-sensitive records, and was measured with them: `rille sim`, seeds 1 to 5, as
`picture_share` / `delivered_share`. `kestrel-short` went from 82.3 / 75.9 to 82.4 / 76.1, `patchy-short` from 86.4 / 78.9 to 86.2 / 78.4, and
`tube-short` from 71.9 / 48.1 to 71.9 / 47.8. Their late deliveries went from 1 to 0.

**Tests.** `a_stream_of_warnings_does_not_keep_out_the_type_table_that_it_needs` in `crates/core/tests/calls/urgent/air`, and
`a_backlog_that_never_ends_leaves_turns_for_bulk` in the scheduler's tests.
