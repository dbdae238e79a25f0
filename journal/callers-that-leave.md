# Callers that leave during a pause or an fsync

**The problem.** A caller that gives up withdraws its command or its claim. After a pause of the node, 19 of 25 such commands ran all the same.
Frames, a commit's outcome and the hang-up were all there at once, and Tokio polls the driver before any task.

**Invariant.** What a caller did over 20 ms ago is known to the node before it takes a frame or a commit's outcome. And no answer that leaves the node releases a command whose caller it knows to have left.

## The order of inputs

| option | result |
| --- | --- |
| Ask the kernel about the caller's socket when the node decides | Not built. It sees a closed socket, but not a `CANCEL` among unread frames, nor a gRPC reset. |
| After any rest of over 20 ms, wait until a task has yielded seven times, so that all others have run | Right, but it starves the driver. Beside 30,000 pipelined writes, a warning took 5.6 to 6.6 s against 0.21 to 0.27 s. |
| **The same, for at most an eighth of that rest, in processor time** | 0.24 to 0.35 s against 0.25 to 0.38 s, in three runs each. |

My wrong guess was that the wait costs only what the API had to do anyway. I did not trace why so large a backlog then takes seconds.
The limit is in processor time, so that a busy host does not cut the wait short. It grows with the stall, so a long pause gets time for the calls that have piled up.
A hang-up can still be missed behind more calls than the node can take in an eighth of its pause.

An idle node of the dev build took 2.9 to 3.2 ms of processor time a second, against 2.5 to 2.8 ms, on a loaded host. The node cannot tell a pause from its own wait, so each wake-up paid. [Now only those do](full-host.md#each-change-by-itself) at which such a call is open.

## The release

A release was final once it was staged. Answering the question again would take another fsync, and a robot ignores a second answer to one question.
So the answer is narrowed where it lies: before the commit, in it, or with the courier. The disk keeps the wider range, which is the safe side.
If the withdrawn command is the first, the range begins behind it. Ending the range before it, as for the others, would cost a round trip after each ordinary reply, which ends a wait too.

The simulator does not run the daemon, and has no callers that leave. The core's test gives up at each 2 ms of a handshake, and a test on processes covers the order.

## What remains

A pause can begin after the driver's last look and before the answer or the frame leaves. With claims in a tight loop, 2 of 160 pauses left a task held, in each of two runs, against 28 of 410 before.
That they hit this window is an inference from its length. No earlier look can close it. A `CANCEL` after the answer proves that the client has not taken it, so the node could still withdraw the grant then.
But the claims promise that nobody is told of a grant that may yet be withdrawn, and another call may have been told by then. So it is [released instead](bugs/claims/claim-given-up-during-pause-stays-held.md), if no other call can have been told.
