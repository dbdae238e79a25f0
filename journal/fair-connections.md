# One connection's large calls and the others'

Large requests and replies share a fixed amount of memory, in the order of asking. A model's tests showed three ways in which one program
could stop the rest: frozen with 12 large writes (60 s for another's write), frozen with 80 large reads (40 s for a small one), and busy with 600 writes (another's subscription was refused).
The invariant is now that no connection can hold all of a shared limit by standing still.

| option | verdict |
| --- | --- |
| Give up all calls of a connection when one stalls | Not built. A gRPC client that is slow on one stream would lose the writes on its others. |
| Less patience for a connection that has stalled once | Not built. The wait still grows with the number of its calls. |
| A connection's calls queue one at a time | Chosen for reads, where a stall costs 1 s. The other's read waited 1 s. For writes it would be 10 s each. |
| A connection's arriving messages take at most half | Chosen for writes. The other's write waited 0 s. It does not suit replies: each first takes the largest share, so a connection could not read one while another leaves. |
| One place for each connection beside the shared queue | Chosen. The subscription outlasted ten restarts. |

The figures are from one run of each script in `tests/bugs/fixed`. What this costs a single client's large writes and reads has not been timed.
Two frozen programs can still hold both halves, for 10 s at a time.
