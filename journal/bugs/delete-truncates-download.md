# A delete truncated a download in progress

**Found by** the fault tests, which then excused it, and again by a model tester of client histories.

**Symptom.** 2 of 5 downloads of 20 MiB had their 200, and broke off after the file's delete.

**Cause.** A reader holds no lock. Once the store had the tombstone, a compaction or the drop of the volume freed the bytes. A download from the
read cache, or one relayed from another replica, failed at its next block.

**Fix.** A replica counts the readers of each file. It refuses new reads at once, but gives the store the tombstone only when the last reader closes, so a compaction moves the file
like a live one. A retired replica is erased after its last reader. A relaying server renews a lease of 4 s at the other replicas. The catalog has the tombstone throughout.

**Rejected.** Delaying the compaction lets one slow reader keep all of a volume's garbage. An open descriptor does not protect against punched holes.

**What remains.** A download whose server fails after the delete cannot resume, since the next request gets 404. The same holds for a file that is
forwarded to SeaweedFS, or relayed from another part of an imported volume. The workload now excuses only downloads through a gateway and those of SeaweedFS ids.

**Test.** `TestDownloadOutlastsTheDeleteOfItsFile` in `test/fencing`.

**Cost.** Two map updates for each read, not measured. A moved or dropped replica keeps its space until its last download ends.
