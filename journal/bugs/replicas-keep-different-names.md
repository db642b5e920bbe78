# The replicas of a file can keep different names or types

**Found by** a model that compared the manual's limits with the guarantees. The bug is open.

**How it shows.** An upload fails after one replica has stored it. Its retry has the same content and another name or type, and gets 201. That replica serves the first name, and the others the second.
The bytes are equal everywhere. A retry with the same name and type is not affected.

**Cause.** Replicas vote on the content's digest, and one that already has the content keeps its record.

**Failed attempt.** A replica voted `CONFLICT` if its copy had another name or type, and repair replaced a copy whose name or type differed from a holder's. That gave all replicas one name in the test below.
But the retry got 503 instead of 201 when the third replica was down, or had a third name. In the second case the id could never be saved.

**Not built.** Overwriting the earlier record in place of the conflict. The replica cannot know that its earlier vote is in no commit under way, so that needs ballots for the attributes, or their digest in the commit, which has [two bits for each file](../per-file-commit.md).

No rule at the replicas alone closes it. Let replica A have the first name, B the second, and C be down. A retry must get 201 from A and B, so one of them must change its name.
C may have the first name, with a commit for A and C under way, or the second, with one for B and C. A, B and the log are the same in both executions, and in one of them the other name is committed too.

| Design that orders those commits | Why it was not built |
|---|---|
| Ballots for the attributes | A replica must replace a synced record in place of confirming it, and a coordinator must learn whether a higher ballot has won before it answers 201. That changes the disk format and every retried or hedged upload |
| Their digest in the commit | Commits commute, so the log could keep only the least digest, and a name would change after its 201. The first digest needs an ordered commit, which waits for a paused node. Four bytes for each of 4 billion files are also 16 GB at each metadata node |
| Repair alone, as in the failed attempt | It aligns a copy that the commit did not name, but not two holders that differ |

**Test.** `TestRetryWithAnotherNameLeavesOneNameOnAllReplicas` expects the failure.

## Times

**Found by** `TestLostClusterIsRestoredFromADirectory` on an overloaded machine: two restored files were one second younger than their uploads had reported.

**Cause.** Each coordinator took the time from its own clock, so a hedge or a retry of the Go client in a later second left two times.

**Fix.** Every request of one `Upload` or `Put` [states the start of the first attempt](../../docs/formats/wire.md#the-time-of-an-upload), and the coordinator stores that.
Sending it as `ts` was rejected, since a client with a wrong clock would then give its files any past time. A coordinator cannot tell a slow clock from a late request, so it accepts up to a minute of both.

A model tester of the backup noticed that this gave the files of the index's archive the times of the index nodes. With a slow clock, a newer history could then seem older than an outdated index's own, which would serve.
Those uploads therefore state no first attempt. No other decision of the cluster reads a file's time.

**Not fixed.** Separate calls for one id, such as the retries of an HTTP caller, are separate uploads with their own times. So are the attempts of a client whose clock is outside those bounds, and one that a server receives over a minute late.

**Tests.** `TestRetriedUploadHasOneTimeOnAllReplicas`, `TestFirstAttemptIsUsedOnlyIfTheCallerClockIsPlausible`, `TestArchiveFileHasTheTimeOfAVolumeServer`.

**Cost.** About 8 bytes in a request, or 36 over HTTP. The time of a file is as wrong as the clock of its Go client or gateway, within those bounds.
