# A token or floor that named a newcomer was `Invalid` on an old disk

**Found by** model testers of clients, of claims and of the operator's tools.

**How it showed.** On a founder's blank or restored directory, which lists no newcomer, open subscriptions died with
`Invalid: unknown node`, and so did stored tokens and reads with floors.

**Cause.** The API took its own list of nodes for the whole team's.

**Fix.** An unknown name is a mistake only once the boot has recovered its claims, which shows every roster. Until then a
subscription starts, and hands the marks back in its token. It can deliver nothing of that node before the next boot, to which the
client presents them again. A read with such a floor, and a wait for such a node, fail with `CatchingUp`.

Dropping the marks would repeat the newcomer's records. Refusing the subscription would end one that should wait.

**Cost.** A misspelt node gives `CatchingUp` in place of `Invalid` on a node that has not recovered. A cursor that is acknowledged
in that time does not keep such marks, until its next acknowledgement after the node has learned of the newcomer.

**Test.** `tokens_and_floors_that_name_a_newcomer_outlast_a_directory_that_is_made_anew`, on real processes.
