# Python's `delete(kind, None)` deleted the empty key

**Found by** a model tester of the clients.

**Cause.** Protobuf takes `None` for an empty string. Only `write` checked its key.

**Fix.** `delete`, `get` and `get_each_origin` raise `TypeError` too. The node already refuses an empty name of a task or a cursor.

**Test.** `test_none_is_not_taken_for_the_empty_key` in `python/tests/test_records.py`.
