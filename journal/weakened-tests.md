# A review of the tests that were loosened before 0.2.0

A model that had written none of these changes judged each. "Read" means that the verdict rests on the diff and the code, with no run. All runs were on a busy machine, so none judges a real delay.

## Restored, or replaced by a stricter check

| Change | Verdict | Now |
|---|---|---|
| The fault check restarted a metadata node after a full disk | The system was wrong, and [is fixed](bugs/full-disk-stops-metadata-node.md) | No restart, and an exit fails the check. Five runs of only that fault passed |
| `72df503`: the source of a move may keep uncommitted uploads | The old test was wrong: [such a copy may be a saved file](erasure.md). But the replacement never required its erasure | The test also deletes those ids, and then requires that the source has no file of the volume. Five runs passed, three with such ids |
| `acdb8cd`: `TestGuide` bounds the space only at full size | The old bound of twice the initial size was wrong. It ignored the uploads during the run, and that a chunked file is stored three times for a while. It failed one of two runs, at 311 MiB for 155. But nothing replaced it | 1.75 times at every size, with those two terms added. Five runs peaked at 70 to 85% of that. A guide with one batch for all volumes failed it |
| `aeb8094`: `go test ./...` does not check the second | A bound in real time is wrong on shared cores. But the replacement is behind a flag that CI does not set | `test/fencing` checks both bounds in simulated time, with three metadata nodes. `/submit` and real processes still need `make test-faults-short` |
| `fc6ed8b`: a photo gets 0.1 s for each MB past the first | The old check was wrong to count a transfer as a commit's delay. But the allowance was granted also when the transfer was fast | The allowance is at most the measured time of the transfer. For the Go client's uploads, that is from its first read of the content to its last |
| `aa5ea56`: every mutant of `TestMutations` in `test/fencing` also lacks the commit's holder check | That check is a second defense, which hides the mutants. But its own test fails without it, so "a scripted test found the bug" could not fail | Only the mutants that give two contents lack the check, as they did before it existed, and its test does not count. The seed and the test that find a bug must pass in a build that differs only by the bug |

## Still weaker than the promise

| Change | Verdict (read) | What is needed |
|---|---|---|
| `aeb8094`: the default fault schedule has seed 1 | CI never draws a new schedule on real processes | `make test-faults-short` on an idle machine, before each release |
| `5b72600`: a cut on separate machines is 50 ms shorter at each end | The old check was wrong, since it compared the clocks of two machines. The margin is in no code here; one machine has none, and neither has the simulated test above. But only the printed ones of the 20 reported assigns were examined | A run in which the recorder's host times the cuts |
| `f3d8434`: `TestLosingContentIsNeverServed` repeats the read that starts a repair | The old test was wrong: it held a call past its timeout, in a model with no background repair. Every read still checks the content, but a first repair that is dropped would now pass | Simulated time in that package |

## The old test was wrong, and the new one is as strict as the promise

| Change | Reason (read, unless runs are given) |
|---|---|
| `fc6ed8b`: a gateway's id may precede a cut by 200 ms | That is the client's `maxPrefetchedAge`. A majority issued the id, and its upload still needs one. The allowance also covered the gateway's uploads and deletes, and now covers only assigns |
| `8257717`: 4 MiB of fixed space for each disk | The fixed files are per disk. With one disk for each server the limit is unchanged |
| A second replica's fault during a repair is an outage | The promises cover the loss of one replica. Wrong answers still fail the check |
| `898eb34`, `0a78a90`: one test of the key pool waits for a refresh | Its exact bound on the spread depended on the order of two events at one instant. The assertions are unchanged, and the other tests still race |
| `15b69a6`: a read during a removal bypasses HTTP | A redirect is right once the server knows of the removal. The test now always reads from the removed replica, and still checks the redirect |
| `f89e30b`, `dcf1160`: the repair of 100 files, not 1,000 | The first version sleeps in a sync under a mutex, which stops simulated time: it hung. The second failed 13 of 30 runs, with 637 to 999 files in its 500 ms, which no promise requires. The present one allows three reads' time for all files of a volume. No test here bounds the rate over several volumes |
| The overload test is 16 times smaller | The limit and the size shrank alike, with the same 40 uploads and assertions |
| `b52e605`, `1f7b394`, `9f4b61b`, `894c09e` | Each waits for a precondition or removes a race of the test's own hook. None drops an assertion, and the last injects more faults |

## The intended answer changed

| Change | Reason | Now |
|---|---|---|
| `87b454b`: `TestClusterResumesWithHalfOfItsServers` picks two servers that both have the file | It had also required 200 when only one of them had it. One replica [cannot rule out a lost delete](bugs/undetected-restore.md), so that case now gets 503. The old test was right for its time: this is a loss of availability | `TestVolumeWithOneReplicaAmongHalfOfTheServersAwaitsASecond` requires that 503, and 200 once a second replica returns |

## The changes since 0.2.0

Another model, which had written none of them, read every changed or removed line of the tests, harnesses and make targets from `8eb666f` to `a605827`. No test was deleted. These verdicts rest on reading.

| Change | Verdict |
|---|---|
| `a3b83ec`: the fault check accepted 202 for a wrong cookie after a timeout of the old cluster | It was weaker, and is reverted: the system was wrong, and [is fixed](bugs/fault-check-rejects-unchecked-cookie.md) |
| `ec89596`: `outvoteSavedContent` stops the holder before it syncs its mark | **Narrower timing,** which keeps the case without a proof. `TestRecoveryChoosesTheContentWithACommitMark` has the later stop, and requires the saved content |
| `73e918b`: after a finalize, a volume server of 0.2.0 may start | As documented: it must be refused, and not be ready. The check of 0.1.0 is unchanged, and `make test-upgrade` runs both |
| `cf81b42`: the fault check forces the end of the forwarding | Its ids have a gap. `TestForwardingStopsOnlyAfterTheLastVolume` checks the refusal |
| 503 for a delete at one replica (`669fc2b`), a lost commit (`87b454b`) and an upload to a dropped volume | Each replaces a definite answer that had no proof, and is asserted as exactly |
| `468d4dc`: the undetected restore seals before two replicas run | They would now repeat the uploads, which a new test requires. The old assertions stay |
| Seals and compactions wait longer (`f4c5326`); a rebuild doubts a verified copy (`a16a007`) and a drop without a secret (`82d7279`); an import refuses a vacuumed delete with two replicas | Each keeps bytes in doubt. The old input is still tested, with the new answer |
| `TestTwoVolumesWithOneID` lost its input of `8eb666f`, a second volume whose only stored key is deleted | **Was weaker.** That input no longer gets an error, since such a volume has no file, but nothing tested its new answer. It is back, and requires the other volume with its file |
| `6a7a52b`: `TestRetiredTargetSuppliesAFileThatNoReplicaIdentifies` waits only for the erasure of the `.data` file | **Was weaker,** and passed without that commit's fix. It now requires the `displaced-` file as the only one left; three of its four cases fail without the fix |
| `217c5ed`: test gateways lend their token | It was the default. `testLending` checks the new one |
| `fillDisks`, `isCutOff`, `excuseDownload`, `corruptCopy`, `TestMutations`, `TestGuide` | Stricter |
| `Disk.Fill` syncs the removal; `oldvolume` writes the cookie in a tombstone; `reloadNodes`; the tick's phase follows the seed; changed signatures, counts and formats | As strict |

## A flaky test found meanwhile

`TestFileWhoseCommitWasLostIsNotErased` needs a restore that stays undetected, and a seal before the upload is repeated. The phase of the servers' periodic tasks differs between processes, so `-count` never varies it.
With a tick just after the upload, the restore was rightly detected (5 of 400 processes). With one just after the restart, the file was rightly saved again (3 of 93 phases).
The test now starts both steps just after a tick, with the same assertions. To look for such a flake, run the test binary many times.

## A test that failed in 5 of 280 runs

`TestFileWhoseMarksWereLostIsServedOnceTheAbsentDiskReturnsOrIsReplaced` required all moves to end within 40 s. In those runs, the rebuilt metadata had created volumes on the absent server before its replacement.
Their moves wait for the minute in which their ids are good, and ended after 63 s. The test keeps the 40 s for every volume from before the rebuild, and then waits for the others.

## The changes since 0.4.0

A model that had written none of them read every changed or removed line of the tests, harnesses and make targets since `4c38ef50`.

| Change that was weaker | Now |
|---|---|
| The harnesses of `test/fencing` and `test/simulation` set `outage-reads`, so one test there had the default | One seed in four has the default, and requires that no replica serves a file without the majority. `make test-default-reads` runs `test/fencing` with it |
| The simulation accepted an unavailable file in the index's archive after every round | Only after the loss of two servers |
| The simulation allowed late orphans in any round after a restore of the index | Only after a later round that can restart the metadata majority |
| Four tests of a rebuild waived before their first read of a deleted file | They also read it before the waiver |
| `TestPartThatARecoveryLacksIsNotTakenForDropped` required the refusal of a delete for an id without a file | The id has a saved file. That delete now takes effect although it gets 503, which the old test excluded and the promises allow |
| Two tests of the limiter of deletes covered only the gateway's | They cover the volume server's too |
| `TestSalvagesTheDisksOfEachRelease` accepted the missing catalog of 0.1.0 for every release | Only for 0.1.0 |
| `TestTenMillionFilesOnOneServer` allowed 24 resident bytes a file after a crash before the seals, instead of 4 | The limit of 4 is back as an expected failure, beside the documented one. This was not run |

| Still weaker | Reason |
|---|---|
| `TestCorruptNodeCompletesARestartedMajority` stops the corrupt node first | The old fault is [three failures of five](bugs/corrupt-index-node-test-race.md). Its own test requires service from four nodes, not three |
| After a rebuild without two servers, saved files get 200 only after a waiver | [The intended answer changed](bugs/rebuild-from-replaced-servers.md) |
| After an outage, the workload deletes an undecided id before it reads it | The [503 of a failed upload](../docs/confirmation.md#single-ids-that-wait) is open. A saved file still fails the check |
| `make simulate-system-mutations` tries the first round of those of 4,000 seeds that start with a relevant fault, instead of three rounds of 1,000 | It measures the simulation, not the product. [The score has no margin](reintroduced-bugs.md) |
| The tests on modeled hard disks give each server a memory limit of 16 GiB | A pass has smaller batches under a lower limit, which they no longer cover |
