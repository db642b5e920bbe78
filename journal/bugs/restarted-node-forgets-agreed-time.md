# One wrong clock changed lifetimes at a restarted metadata node

**Found by** a model's reading of an [earlier fix](one-metadata-clock-changes-lifetimes.md).

**Symptom.** With two nodes down and one wrong clock, a node that restarted issued read tokens that lasted too long or got 503, and expired files late.

**Cause.** Only the process itself knew the last time on which a majority had agreed.

**Fix.** Each clock reading carries that time, advanced by the monotonic clock, and a node that has none adopts it.

**No fix is possible** if all three nodes have restarted. The readings 12:00, 12:00 and 12:04 come from one fast clock at 12:00, and from two slow clocks at 12:04. A lifetime that starts at 12:00 ends early in the second execution, and one that starts at 12:04 ends late in the first. The nodes keep the bytes, and start it at 12:04. With two wrong clocks of three, the agreed time does not decide either, since two right clocks may have been corrected.
Likewise, a rebuild without both replicas that synced an id's expiry sees the same disks for an old file and a new one, and starts its ttl again.

**Test.** `TestRestartedNodeContinuesTheAgreedTimeOfItsPeers`.

**Cost.** Two more numbers in each reading. Not measured.

**Left to try,** as a second model's review found by reading. The two executions differ in the clocks of the volume servers, which the index already takes as witnesses. The metadata nodes could do the same.
