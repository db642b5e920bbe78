# A metadata node exited when its disk was full

**Found by** a model tester of request histories. A model tester of the metadata nodes suspected the part about merges.

**Symptom.** A node exited within a second of its disk filling, even for a moment.

**Cause.** Every error of a disk job stopped the node. A merge of snapshot layers that had filled the disk also left `merge.tmp`, which only the next merge removed, so a restart found the disk still full.

**Fix.** A running log repeats each call that fails for lack of space, descriptors or memory. To the node that is a slow disk, which it already tolerates: its votes wait. `/readyz` and the status name the cause.
A merge does not wait, since its own file may hold the last space: it removes the file, and is tried again after a minute. A start removes temporary layers before it writes.
A node whose snapshot is blocked drops its peers' messages after 512 MiB, as during a slow download, so its memory stays bounded.

**Unchanged.** A failed sync still stops the node, because the kernel may have dropped its pages.

**A restart on a full disk** was suspected to exit. In 8 restarts on ext4 and XFS that another program kept full, the node waited, named the cause, and became ready once space was freed.
By reading, one case did exit: the sync mark after a last frame that ends near a block boundary needs a new block. A start now omits that mark (`TestLogOpensWithoutSpaceForItsSyncMark`).

**Tests.** `TestNodeVotesAgainAfterAShortage`, `TestNodeWithFullDiskBoundsItsMemoryAndStops`, `TestMergeWithoutSpaceIsPostponed`, `TestStartRemovesTheFileOfAnInterruptedMerge`.

**Cost.** None in format. While merges do not fit, the layers grow, and each attempt fills the disk for a moment.
