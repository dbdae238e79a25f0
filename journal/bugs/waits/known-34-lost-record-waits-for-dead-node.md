# A lost boot held up a stream for as long as one teammate was dead

Fixed for tokens and one silent teammate. What is left has no fix but `rille retire`.

**Found by** the project's own records, and shown on real processes by a model tester of claims.

**How it showed.** A node read a record of its own that never left it, and lost its disk. From that token its subscriber got none
of the node's later records, because one of four nodes was dead and not retired.

**Cause.** A mark may imply earlier ones that the token has dropped. Marks were dropped once three disks knew the boot, and two may be lost,
so only the word of every teammate showed that an unknown mark implies nothing.

**Fix.** For `all` types a mark is dropped only once one more disk knows the boot. The word of all teammates but one is then enough, and
the subscriber goes on. The query stays open, for waits and in case the boot turns up.

I first wanted to let the boots since a noticed fault go on at once. That repeats records if an image of that disk is put back later.

**What is left.** A hole in a stream has two histories: the silent node is dead, or it sleeps with the only copy of a replicated
record. Every other node sees the same. A gap is right in the first and loses data in the second, so the stream waits, and status names
the node. A token still waits for two silent nodes, for a silent
newcomer, in a team of three or one that has retired a node, and for `latest` types, whose boots need not all have marks. Its two histories:
the boot never left its node, or the silent node alone still knows that it follows boots which the subscriber has read.
`tests/bugs/open/known-34-token-waits-in-team-of-three.py` shows it.

Two further narrowings were weighed and not built. Trusting the one teammate of three that has noticed no fault repeats records if that one runs an image, and
tokens are promised to survive two lost disks. A mark could say that it implies no other, which would tell the two histories apart. But a mark comes to imply others
through a later boot's event, which by the `.proto` cannot change it, so that takes a new rule for tokens in every client.

**Cost.** Tokens keep their marks until four disks know the boot. A token that 0.4.0 made when only three did can repeat records if two of
those are lost and the third is silent.

**Tests.** `one_dead_teammate_holds_up_no_token_whose_boot_was_lost` and
`a_token_repeats_nothing_when_two_disks_are_lost_and_the_third_that_knew_is_away`.

A later review found [a design that would remove it](../../impossible.md#those-that-do-not-stand).

Two forms of it need no new rule in the clients. Neither is built.

| form | why not |
| --- | --- |
| The first token has a note that no mark was dropped, and the first drop replaces that | It would pass the script, and help no token that is older than two boots. |
| A token keeps the mark of each chain's first boot, so a chain without a mark is unread | It frees a subscriber after a wipe, but not after a backup, whose new boots share that first one. Older tokens have dropped those marks, so stamps need a flag, which cursors must merge. A slip repeats records, and the stall would stay for backups. |

It has since been fixed by [links](../../links.md), for a subscriber whose lost boots were its own node's, or had been read before it last subscribed. No number of dead teammates holds that one up.
`no_number_of_dead_teammates_holds_up_a_token_whose_own_last_boots_were_lost` failed without them, and `known-34-token-waits-in-team-of-three` held in ten runs of ten.
