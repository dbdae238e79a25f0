# A token lost its place in a type that one start lacked

**Found by** a model tester of upkeep. Version 0.4.0 has it too.

**How it showed.** For one start the team file lacked a type, and the program stored its token as usual. With the type back, it got all its records again.

**Cause.** The node dropped the marks of unknown types, and a client begins with the token that the node sends back.

**Fix.** Those marks go back to the subscriber as they came, like those of unknown nodes.

**Cost.** A token keeps the marks of a type that has left for good.

**Tests.** `a_token_keeps_its_place_in_a_type_that_one_start_lacks` in `tests/client/endings.rs`.
