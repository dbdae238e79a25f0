# Broadcasts kept pipes from starting

**Found by** two model testers, before a release. A line of five delivered 9% where 0.8.0 had 16, and a yard under half of its usual in one run of five.

**Cause.** Between guarded slots, a broadcast of bulk was polled first and filled each body. Only a pipe with a backlog held broadcasts back, and it needed bodies to get one.
In 0.8.0 pipes mostly began before the bulk did. The doubt about meshes had put them off for half a second.

**Fix.** Probes go first, and so do bursts until the pacer leaves them room. Scouts do only once a pipe has been seen, so radios without fast links play as before.

**Tests.** `broadcasts_of_bulk_leave_bodies_for_a_pipe_to_begin` and `fast_links_get_the_air_of_a_yard_in_every_run`.
