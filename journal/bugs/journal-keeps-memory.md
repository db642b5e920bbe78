# An open journal kept over 1 MB, and made a memory test fail now and then

**Found by** a run of CI, in which `TestMemoryAndStartupReadsAreUnderOneBytePerFile` measured 587,056 bytes against its limit of 200,000. It then passed 100 runs alone.

**Cause.** A disk opens its journal after 100 small batches in a second. That test usually makes large batches, but their size depends on scheduling. An open
journal held a frame buffer of 528,384 bytes, which is 90% of the figure of that run. Its queue also kept pointers to finished batches, with their maps.
With the journal opened on purpose, the heap grew by 1.2 MB; without the buffer, by 0.6 to 1.1 MB. The failing run itself was not reproduced.

**Fix.** The frame comes from a pool and returns after its sync, and the queue is cleared. The test and its limit are unchanged.

**Also examined.** The commit cycle and the committer drop their queues when they are idle.

**Test.** `TestJournalKeepsNoMemoryBetweenFrames`. It and the original passed 150 runs each, in six processes on four cores.

**Cost.** Two pool operations for each frame; unmeasured.
