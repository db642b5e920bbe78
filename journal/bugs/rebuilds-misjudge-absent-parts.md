# Later rebuilds misjudged absent parts

**Found by** a model tester of the import. No release has these bugs.

**Symptoms.** After an incomplete rebuild, a complete one left 40 of 40 forwarded files at 503, if the only part that the last log had was dropped, or if that log had it only from surviving metadata nodes.
Conversely, after a drain and a repair, a second rebuild without the same two servers ended the 503, and 20 of 20 deleted files returned.

**Invariant.** A rebuild that sees every disk of every server ends the doubt. One that still lacks the servers that caused it does not, unless their loss was declared.

**Cause.** Positions had only counts, so each rebuild inferred identities. The [previous fix](returned-part-offsets-absent-part.md) took "no disk saw this part in the last log" for "that log lacked the volume".
Absent servers were known only from replica lists, which repairs rewrite.

**Fix.** Positions identify both causes. A digest of the counted volume ids proves that a rebuild has found exactly those. Otherwise the counts decide, and a dropped part now shows that the log had its volume.
The ids of the absent disks stay in every position until fewer than two of their servers are absent from a rebuild, or the loss is declared.

**What remains.** A rebuild compares the digest only with the whole set that it found. If an uncounted part returns together with a counted one whose disks missed the last log, the 503 lasts until `--declare-loss`.
A position has at most 128 disks of 32 servers; if only those return, the others are noticed only by the count and the replica lists. `TestPositionRemembersEveryAbsentServer` is an expected failure.

**Failed attempt.** The digest can show a superset: the surplus is a subset of the returned volumes whose hashes add up to the difference. A search of all subsets of up to 24 volumes ended that 503,
and kept a lost part from [offsetting an absent one](returned-part-offsets-absent-part.md). With 25 returned volumes, unit tests showed both bugs again, and a real server has more.
Each further volume doubles the time and the chance of a false match, which would forward deleted files; above 64 volumes one is likely. The digest is a sum modulo 2⁶⁴, not an XOR, so Gaussian elimination does not apply.
The change also failed the case "returned before a declared loss" of `TestReturnedPartOffsetsOnlyAnImportThatWasAlreadyAbsent`, whose position has no digest. It was dropped. Commits and heartbeats carry a position, so complete lists of volumes or disks would need their own path to the catalogs. That was not attempted.

**Tests.** `TestPartFromAnEarlierLogCountsOnlyIfThePositionHasItsVolume` in `internal/recovery`; `TestRebuildsRememberAbsentServersThatNoVolumeNames` in `test/fencing`.

**Cost.** Fields of cluster version 3. A position grows by 9 bytes once a part exists, and by up to 1.2 KB during the doubt; the effect on speed is unmeasured.
