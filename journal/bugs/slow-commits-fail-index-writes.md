# Every write failed while the index's commits were slow

**Found by** a model tester who checked a record of requests, before a release had it.

**Symptom.** With two index nodes down and fsyncs of 150 ms at a third, every S3 PUT got 503, although the log kept committing.

**Cause.** The [fix of backdated writes](index-write-is-backdated.md) made a write wait for the clock reports of a majority. A round discarded the answers that took over 200 ms, and the next round could not use their reports.

**Fix.** Each answer says how old its report is, and counts whenever it arrives. A node starts its next report without waiting for a slow commit. After a write has waited for 200 ms, its node keeps requesting reports for 2 s, so the next attempt finds recent ones. The write's commit has its own timeout. The bound of 625 ms is unchanged.

A model tester of that fix saw writes fail with fsyncs of 450 ms, where release 0.4.0 took 11 s. A commit waits for the sync in progress and for its own, which exceeded the 0.7 s of a proposal and the second of a gateway's attempt.
So a node that reaches a majority allows a commit 2 s, and a gateway accepts an attempt's result for 4 s, while it still starts the next after one. The status had allowed the readiness check 0.4 s, and now allows the 0.7 s of a query.

**Failed attempt.** Only counting late answers. With fsyncs of 300 ms, the reports and the commit together exceeded the second that a gateway allows an attempt.

**Tests.** `TestWritesContinueWhileCommitsAreSlow`, `TestWritesContinueWhileSyncsTakeHalfASecond`, `TestIndexNodeThatAnswersQueriesInTimeIsReady`.

**Cost.** While commits are slow, a node has up to 16 reports in flight, and can take 2.7 s to refuse a write. With fsyncs of 300 ms, the first write after an idle time took up to 1.8 s in simulated time, and 3.9 s if it opened a lease.
On real processes with fsyncs of 500 ms, a PUT takes 3.5 s, and 3 of 10 statuses still reported no ready node. With 300 ms, none did.
