# A crowd whose frames collide lost a third of its bulk

**Found by** a model tester, in the first fix for [idle air in crowds](crowd-leaves-air-idle.md). No release had it.

**How it showed.** 27 nodes with carrier sense and 10% loss delivered 7.5% in place of 13.2.

**Cause.** Only writers of time-sensitive records shortened the queue. Where many frames are lost, all nodes contend.

**Fix.** The others [count too](../../crowd-losses.md) from 12 to 18% of measured loss on.

**Cost.** Half a point more idle air in `crowd`, whose 10% of loss is sometimes measured higher.

**Test.** `a_crowd_with_few_writers_keeps_a_short_queue_while_its_frames_collide`.
