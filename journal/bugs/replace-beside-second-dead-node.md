# a replacement does not finish while a second node is dead

**Found by** an independent tester (a model), on five real nodes with five replicas.

**Symptom.** Two nodes were down beyond the dead node timeout. `node replace` of one never returned, in 2 of 2 runs. Replacing the other too finished both changes within 11 s.

**Cause.** `NodePool.isEvicted` treats leaving and dead nodes alike. The new node takes the other dead node's replicas or vote, and the leaving one has no destination.

**Fix.** None was tried, because it was found in the release's final check. The planners could prefer a leaving node.

**Test.** The expected failure `LayoutPlannerTest.replacementOfEitherOfTwoDeadNodesFinishes`.

**Fixed later.** Among failed nodes, a leaving one now loses its replicas and its root vote first, and a root voter that is only silent or dead takes no destination that a leaving one needs.
The test is no longer an expected failure. It covers the planner, and no real processes ran.
