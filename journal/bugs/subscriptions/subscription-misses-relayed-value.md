# Subscribers never got a living value that `get` showed

**Found by** a model tester of the clients' changes. Version 0.4.0 has it too.

**How it showed.** An origin wrote a time-sensitive key, restarted, and wrote another. A node got the second first, and the first from a relay. Its reads showed
both, and its subscriptions only the second.

**Cause.** A subscription withheld every record of a boot once it had given one of a later boot. That is right for a numbered stream. Of a `latest` type a later boot
outdates only the keys that it writes.

**Fix.** A value that is older than those given of the other boot now passes, and the board refuses a lower version of its key. Dropping the rule for `latest` types
altogether let a version go back (disks 71): an origin that has lost its disk may start low, after the board has forgotten the key.

**Cost.** None. A token of version 0.4.0 has no marks of keys, so the one subscription that starts from it still skips the values of earlier boots.

**Tests.** `a_living_value_of_an_earlier_boot_reaches_subscribers_after_another_key_of_a_later_one` in `crates/core/tests/calls/subscribers.rs`.
