# A node with a corrupt snapshot layer never caught up

**Found by** a model tester of the metadata nodes.

**Symptom.** After one bit flipped in a layer that all nodes share, a lagging node rejected thousands of downloads in 30 s, and blamed each peer in turn.

**Cause.** A download skips the layers that the node has. After a failed verification it removed only the layers outside the node's own snapshot, so the damaged one stayed.

**Fix.** It now verifies each layer, and also removes the damaged ones, which the next attempt copies, half a second later. That loses nothing: a restart
treats a missing layer like a corrupt one, and recovers from the peers. A read error removes nothing.

**Also examined.** A merge that meets a corrupt layer stops the node, whose next start recovers from the peers.

**Test.** `TestDownloadReplacesACorruptLayerThatThePeersShare`.

**Cost.** One more read of the snapshot after a failed verification.
