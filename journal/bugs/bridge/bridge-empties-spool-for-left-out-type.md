# A type that was left out for a moment emptied the spool

**Found by** a model tester. 0.6.0 has it too.

**How it showed.** The node started once with the topic's type misspelt, and the bridge dropped all 20 spooled notes.

**Cause.** Each `Invalid` passed for the message's own fault.

**Fix.** It is waited out like a full disk. Only a message that is too large, or a retired node's, is dropped. An open write also stays open while the node
lacks the type, where it used to count as unsaved.

**Cost.** A robot whose role never lets it write the type fills its spool, and retries five times a second.

**Test.** `bridge-empties-spool-for-left-out-type`, which fails without the fix. It held in ten runs of ten on Jazzy, and in one on Kilted.
