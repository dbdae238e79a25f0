# A crash swapped a value and its copy, and a token got it twice

## Who found it
Seed 23000140 of `--focus room`.

## How it showed
A subscriber was given a value, an older deletion of its key and the value again, as promised. Its node was killed 0.3 s later. From its token it then got that deletion
once more.

## Cause
Read errors had kept the node from entering the origin's run, so a repair sent copies, and those became current. The kill took the entries, which wait up to 5 s
for a commit. The next boot entered the originals first, at places that the token had not passed. In the other order, a token could have passed a value without getting it.

## Fix
While a run and a proxy run of one stream both have records whose entries are not durable, subscribers wait for the next commit, which starts at once (`store/contested`).

Two other ways were weighed. A fixed order of entering would make a copied deletion wait for a run that needs its room. Treating both places as one in the subscription
would need a list of every value's copies, and would misread old tokens.

## Cost
One more commit when a copy and its stream come in together. Reads do not wait.

## Test
`a_token_gets_a_value_once_if_its_copy_overtook_it_just_before_a_crash` in `crates/core/tests/calls/damage/read_errors.rs`, and the case in `crates/sim/tests/regressions`.
