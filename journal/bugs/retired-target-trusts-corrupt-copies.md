# A rolled-back target erased the last intact copy of a file

Found by a model tester of the fixes. Release 0.2.0 has the bug too.

**How it showed.** A target copied a volume, stopped, and was rolled back. One file then became corrupt on both remaining replicas. The target returned and erased its replica, and the file was lost.

**Cause.** A retired target erases a file once another replica answers with its digest. That replica took the digest from the record's header, which corrupt content does not change.

**Fix.** The request of a retired target sets `verifies_content`. The other replica then reads each file, and omits the digest of one that it cannot read. The target keeps such a file as a displaced copy. Nothing repairs the other replicas from that copy.

**Not covered.** Earlier releases ignore the field. For original replicas, see [a later fix](replaced-source-erases-last-copy.md).

**Test.** `TestRetiredTargetKeepsAFileThatIsCorruptOnEveryOtherReplica`.

**Cost.** When any replica that a move created is retired, another replica reads the volume's live files once. `--repair-rate` does not limit that read, and the space is freed after it. Unmeasured.

**Failed attempt at a rate.** The retired replica waited after each page, for 32 MiB/s. On real processes, its 382 MiB were then erased after 17.9 s instead of 0.3 s, and so was a dropped volume on the same disk:
one goroutine erases them all. A second goroutine, which we did not build, would still leave a full source waiting as long again as the move took, or longer after parallel moves.
The check therefore only waits for its own disk's idle time. `TestComparisonForARetiredTargetKeepsTheRepairRate` shows it as an expected failure.
