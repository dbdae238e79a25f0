# An outage and a long way passed for a queue in a node's own radio

**Found by** `brief_outages_do_not_get_a_steady_flow_refused`, which failed on seed 2 after changes to greetings had played it anew.

**How it showed.** A steady flow of 3% of the radio's rate had eight writes refused as a flood, behind a "queue" of 120 ms. No frame had waited for more than 20.

**Cause.** A node takes its parts to wait in its radio for as long as neighbours speak without acknowledging any. That counted the steady delay of the way there and back, here 70 ms, and the outage into which the parts had gone.

**Fix.** The wait counts from when an acknowledgement could first have come, and from the end of that neighbour's last run of lost frames.
