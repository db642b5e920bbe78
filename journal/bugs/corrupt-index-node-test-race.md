# A test of a corrupt index node failed once in about 100 runs

**Found by** a model developer, on a busy machine.

**Symptom.** In `TestCorruptNodeCompletesARestartedMajority`, the corrupt node waited for a command that neither running peer had, and the three nodes never served.

**Cause.** All five nodes lost power at once. The corrupt node's log had just written a snapshot, and so dropped the commands before it. Its state was discarded, and the two running peers had not yet applied the last of those commands.
Such a command may be on only that node and the two absent ones, so three of five nodes have failed. Nothing is lost, and the index serves once a fourth node runs. The test's expectation held only if no snapshot came just before the power loss.

**Fix.** That test now stops the corrupt node first, so that its peers have all commands of its snapshot. `TestCorruptNodeCatchesUpAfterAPowerLossOfAllNodes` keeps the original fault, and requires the corrupt node to serve with four nodes.

**Cost.** None; the product is unchanged.
