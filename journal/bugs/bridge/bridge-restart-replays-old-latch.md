# A restart of the bridge published an old latched message again

**Found by** a model tester of the bridge's fixes.

**How it showed.** A publisher that sent during a restart took a silent one's place, whose old message was then written anew.
After a restart all messages outlived their publishers. A restart, or a move, brought back a deleted message.

**Cause.** The state directory had each publisher's number, but neither its place nor whether its message had been saved. A new
run guessed both from the node's payloads.

**Fix.** It has the place and the order too, and a number is stored as reached only after its write. Before the write the one
below is stored, so that no older message can follow. A message moves only if the node still has it.

**Cost.** Latched `latest` topics are subscribed 3 s after the start, and each write takes two small files.

**Test.** `tests/bugs/fixed/bridge-restart-replays-old-latch.py`.

A remainder was found by reading: withdrawn messages were not counted at a start, so the newest of those that were left passed for
the topic's newest, and moved to a free first place. They count now (`a_restart_does_not_make_an_older_message_the_newest`).
