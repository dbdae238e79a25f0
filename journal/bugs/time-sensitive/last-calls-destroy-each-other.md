# Last calls destroyed each other

**Found by** a model, in drawn teams with faint links.

**How it showed.** A fifth of the frames collided for as long as the run lasted.

**Cause.** Last calls left every 12 ms outside the slots, and destroyed hidden nodes' frames, which then needed last calls too.

**Fix.** They [keep a gap of 40 ms](../../hidden-pipes.md#a-storm-of-last-calls). A model tester found that this made records late beside hidden pipes, so there they leave at once as before.

**Cost.** None was measured. Teams with pipes can still have the storm.

**Test.** `last_calls_on_faint_links_do_not_drown_in_their_collisions`, whose runs lost 26% on 338cd33d, and `last_calls_get_through_between_hidden_pipes`.
