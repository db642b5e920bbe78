# The check before a retired replica's erasure ignored `repair-rate`

**Found by** a model that read the code.

**How it showed.** Before a server erased a replica that a move had created, or that was replaced while unreachable, another replica read all live files of the volume at full speed.

**Cause.** The comparison waited only for an idle disk, at most a second for each 64 files.

**Fix.** Before each page of the comparison, the retired replica's disk charges the page's bytes to its repair rate.

**Rejected.** A wait at the replica that reads. The caller's timeout assumes 8 MiB/s, also in release 0.4.0, so under a low or busy rate no comparison would end.

**Test.** `TestComparisonForARetiredTargetKeepsTheRepairRate` in `test/fencing`.

**Cost.** Such a replica is erased later: by calculation, 16 minutes for 30 GiB at the default, one replica at a time on each disk. The rate is that of the retired disk,
so several of them can together read one disk faster. Not measured.
