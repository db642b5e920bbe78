# Every write failed while the index's commits were slow

**Found by** a model tester who checked a record of requests, before a release had it.

**Symptom.** With two index nodes down and fsyncs of 150 ms at a third, every S3 PUT got 503, although the log kept committing.

**Cause.** The [fix of backdated writes](index-write-is-backdated.md) made a write wait for the clock reports of a majority. A round discarded the answers that took over 200 ms, and the next round could not use their reports.

**Fix.** Each answer says how old its report is, and counts whenever it arrives. A node starts its next report without waiting for a slow commit. After a write has waited for 200 ms, its node keeps requesting reports for 2 s, so the next attempt finds recent ones. The write's commit has its own timeout. The bound of 625 ms is unchanged.

**Failed attempt.** Only counting late answers. With fsyncs of 300 ms, the reports and the commit together exceeded the second that a gateway allows an attempt.

**Test.** `TestWritesContinueWhileCommitsAreSlow`.

**Cost.** While commits are slow, a node has up to six reports in flight, and can take 1.4 s to refuse a write. With fsyncs of 300 ms, the first write after an idle time took up to 1.8 s in simulated time, and 3.9 s if it opened a lease.

**Open.** A model tester of this fix saw writes succeed with fsyncs of 350 ms and fail with 450 ms, where release 0.4.0 took 11 s. No further fix was tried. `TestWritesContinueWhileSyncsTakeHalfASecond` expects the failure.
