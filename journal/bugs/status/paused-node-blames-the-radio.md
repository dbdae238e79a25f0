# A paused node blamed the radio

**Found by** a model tester. After a pause of five minutes, status said that a link lost 73% of its frames, and that a long dead rover had been heard a second ago.

**Cause.** The frames in the socket kept the link up, so those that the full socket had dropped counted as lost. And a frame was dated by when the node read it.

**Fix.** Frames count as lost only if the sender's stamps on both sides of them are close enough for a running listener to have kept the link. Status dates a frame by when it reached the host.

**Cost.** None. A pause of a few seconds under heavy traffic still counts, and is forgotten within a hundred frames.

**Test.** `a_paused_node_blames_no_radio_and_dates_the_frames_that_waited_for_it`, seen to fail without the first part.
