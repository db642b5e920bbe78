# `admin rebalance` printed "Done." from a cut-off node's state

**Found by** a model tester of the operator's tools.

**Symptom.** A waiting command moved on to a node that lacked its command. A rebalance exited with 0 with moves left, and a drain said that it was canceled.

**Cause.** The cluster status is a node's local view, and the commands took it for the cluster's.

**Fix.** Before each poll, they make a linearizable call to the same node. That also works against older nodes. `admin move` and `admin compact` already used linearizable calls.

**Tests.** `TestWaitingCommandsRefuseTheStatusOfANodeWithoutAMajority`.

**Cost.** One read round for each poll.
