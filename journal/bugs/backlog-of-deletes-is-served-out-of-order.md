# A backlog of deletes was served out of order

**Found by** `make test-faults`, before [two releases](../release-checks.md).

**Symptom.** At 40,000 deletes a second, some deletes of the Go client took 1 to 1.5 s, mostly just after a restart of all nodes. The mean of the same period was 0.15 to 0.4 s.

**Cause.** A volume server refused a delete that had waited for 250 ms, and after 16 refusals served the newest first. The client repeated it 100 to 400 ms later, at the end of the queue, so a few deletes lost several times in a row.
The capacity sufficed. Pairing the sorted start times of the history with its sorted end times gives the delays of the same completions in the order of arrival:

| Second of the run | Longest delete | In the order of arrival |
|---|---|---|
| 6 | 1.26 s | 0.36 s |
| 349 | 1.17 s | 0.26 s |
| 413 | 1.50 s | 0.34 s |
| 586 | 1.24 s | 0.48 s |

The limit also fell to its minimum during an outage that the server survived, since deletes waited and none ended in time. Only a test in simulated time shows that.

**Fix.** The deletes of Go clients have their own queue, which always serves the oldest first, and refuses after 700 ms or beyond 8,192. It takes turns with the queue of HTTP deletes, which is unchanged.
The limit falls only while some delete succeeds.

**Rejected.** Admitting overdue deletes beyond the limit would take the CPU from uploads, which were at 0.6 s themselves. A higher first limit had [already failed](../release-checks.md#release-040).

**Tests.** `TestBacklogOfDeleteCallsDrainsOldestFirst`, `TestServerThatHasJustStartedAdmitsItsBacklogOfDeletes` and `TestOverloadOfDeleteCallsIsRefusedInTimeAndEndsWithItsLoad`.

**Cost.** During a purge beyond the capacity, every delete of a Go client waits for up to 700 ms, also one that is refused.
In one run each of the `client` case of `make test-purge`, on a busy machine at 10,000 deletes a second, no upload or read failed, and 48% of the deletes succeeded before the fix and 74% after.
The `gateway` case failed on that machine, at a load average of 150, with both binaries: 8,000 and 11,600 of 13,500 uploads failed before the fix, and 9,100 and 13,100 after. It needs a run on idle cores.

A model tester of this fix suspected that a purge through a gateway had become slower. In three pairs of that case of `test/purge`, side by side on a nearly idle machine, it deleted 46,000, 59,000 and 56,000 files, and 49,000, 54,000 and 47,000 before. One run of each build failed: 3 requests with the fix, and 154 without.
