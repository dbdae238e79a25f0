# An edited list of newcomers swapped two nodes' names

**Found by** a model tester of the operator's tools.

**How it showed.** The two tables of a node's `newcomers.toml` were put in the other order. The node then named the wrong holder of a task, and `rille retire` retired the wrong node.

**Cause.** The list was compared with the roster only by its length.

**Fix.** The names are compared too. The node writes the roster's list and reopens its log, as for a growth. A newcomer that the list has put in another's place [stops](misplaced-newcomer-takes-anothers-task.md) instead.

**What is left.** A node knows better only once its roster has the place in which the list is wrong. On an intact disk that is at once.

**Cost.** None. **Test.** `a_list_that_contradicts_the_roster_is_replaced`.
