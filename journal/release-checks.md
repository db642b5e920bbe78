# The outside check of each release

These are the runs of the [outside check](../docs/testing.md#the-outside-check) before each release.

## Release 0.4.1

`test-faults` ran for 15 minutes at `f689a43`, with seed 5145443560052962640, on an idle machine of 32 cores with 1.4% steal: 125 faults, 151 million operations, and a complete audit.
No answer was wrong, but **it failed with 3,259 violations.** A late upload of the Go client counts twice, with its assign. In every episode the cores were 14 to 32% idle, and some task waited for one in 32 to 68% of the time. Steal reached 8% in single seconds.

| Second | After | Late | Longest | Cause |
|---|---|---|---|---|
| 6 | The start of the deletes, with a server down | 133 deletes | 1.26 s | [Refusals and the newest-first order](bugs/backlog-of-deletes-is-served-out-of-order.md) of the limit on deletes. Fixed |
| 326 | A power loss of all nodes, and later of three | 1 read, which failed | 10 s | Not a saved file. Two uploads with different contents had both got 503 for this id, and reads 404. It then had [the 503 of a failed upload](bugs/failed-upload-keeps-503.md), which is open. The check's probe for that 503 went to a server that was down |
| 349 | A crash of all nodes, and a server's stop | 10 deletes | 1.17 s | As at 6 |
| 413 to 415 | A power loss of all nodes, then of a server | 1,156 deletes | 1.50 s | As at 6 |
| 413 | The same | 99 uploads | 1.13 s | Not established. All were to one volume, and ended 0.25 to 0.35 s after one of its servers lost power, with its last traces. They had already lasted 0.8 s, as had others. That included 0.2 s in which the load generator itself started almost no HTTP upload |
| 472 | No new fault for 45 s; repair of an empty disk | 861 uploads | 1.26 s | One server's commits, probably [the callbacks of a large batch](bugs/callbacks-of-a-batch-run-in-sequence.md). Changed, but the cause is inferred |
| 586 | A power loss of all nodes | 39 deletes | 1.24 s | As at 6 |

With those changes, both checks ran at `553155b`, one after the other, on the same idle machine.

| Run | Seed | Faults | Operations | Longest commit | Verdict |
|---|---|---|---|---|---|
| `test-faults`, 15 minutes | 6084501281861074741 | 185 | 165 million | 0.74 s | Passed, with its audit |
| `test-faults-overlapping`, 15 minutes | 8155320623916828889 | 189 | 32 million | 0.71 s | No violation, but **failed in its last episode, before the final audit** |

In that episode, `admin recover --yes` asked for an inventory, which the check's operator did not pass. 33 s earlier, a stand-in server had registered at a reused address for 0.3 s, and the check had then erased its disks.
The operator removed such a server only while the status failed, so it stayed a member, and [was absent](../docs/recovery.md#absent-servers) in the rebuild. The refusal was right. The operator now always removes a lost server.

## Release 0.4.0

One machine of 32 cores, with the disks on tmpfs. No run lost a saved file or served a wrong byte, but **neither check passed for 15 minutes, and both long runs ended before their final audit was complete.**
`test-faults` had seed 17445860380617335358, except in its first run. `test-faults-overlapping` had seed 20270108, and began with an upgrade from 0.3.0. In the long runs, other work used up to four cores at the lowest priority.

| Run | Commit | Machine | Verdict |
|---|---|---|---|
| `test-faults`, 3 minutes, seed 20270108 | `4c38ef5` | Busy | **Failed:** 930,000 late and 14,000 failed calls, from the [limit on deletes](bulk-deletes.md), and two [moves that were undone](copysets.md). Both were fixed |
| `test-faults`, 3 minutes | `a4f3691` | Idle | **Failed:** five deletes took 1.1 s after a crash of all nodes, and a read of a failed upload 4 s |
| `test-faults`, 15 minutes | `565306f` | Idle | **Failed:** 9,876 of 36 million deletes took 1 to 3.1 s. No upload was late. 178 faults, 163 million operations. The audit stopped at one failed upload whose deletes had reached no server; it now repeats such a delete |
| `test-faults-overlapping`, 20 s | `f52c28c` | Busy | **Failed:** 503s for the ids of failed uploads, and a 400 for an upload during a rebuild, since fixed |
| `test-faults-overlapping`, 2 minutes | `a4f3691` | Idle | **Failed:** late answers for two ids of failed uploads |
| `test-faults-overlapping`, 15 minutes | `565306f` | Idle | **Failed:** three ids of failed uploads got 503 or a late 404. No commit took over 0.71 s. 313 faults, 45 million operations. After the rebuild with a late server, one volume waited for `admin accept-loss`, which ended the run |

- **Failed uploads.** After a restart of a majority, such an id gets 404 only once two initial voters show that they lack it. The check demanded that within a second, also with one of them down.
  It now deletes such an id first if a replica's 503 asks for that. A fault that begins after that probe, a read of a video and an incomplete volume still fail it.
- **Late deletes.** The slow requests that were examined followed a crash or power loss of all nodes, and spent most of their time outside every traced stage, which fits the queue of the delete limit.
  Raising its first value from 128 to 512 did not help: the same crash then made 396 deletes late instead of five. The cause is not established.
- **The incomplete volume** was created after the finalize, and sealed at once by an operator. Why the rebuild lacked its witnesses was not traced.
- Neither check had run since zones, the delete limit and the rules for missing witnesses were added. Three minutes of `test-faults` found two faults that the simulator had not.

`make test-promises` ran for five minutes at `4455125`, on 12 cores beside other tests. Its record of S3, tus, collections, tokens and encoded volumes had no violation through 131 faults, and the native API had four late or failed calls.
**It failed before its audits:** after the second rebuild, two servers waited 10 s for their disks to close, restarted in the same process, found their own lock, and exited. What held the disks was not found. Its seed was 20506526907511461.
A second run, with `-duration=2m` and seed 1068996533216319961, passed with all audits and the restore: 79 faults, no violation. That does not clear the first.

## Release 0.3.0

Release 0.3.0 ran on one machine of 32 cores. No run had a wrong answer, but **`test-faults-overlapping` has not passed for 15 minutes at its full load.**

| Run | Commit | Machine | Verdict |
|---|---|---|---|
| `test-faults`, 15 minutes, seed 17445860380617335358 | `cee42de` | Idle | Passed: 173 faults, 156 million operations, longest commit 0.76 s |
| | `74c4bfe` | Idle | **Failed:** 142 uploads [took up to 1.08 s](bugs/late-uploads-after-an-outage.md). No change since was aimed at that |
| `test-faults-overlapping`, an upgrade from 0.2.0 and 15 minutes, seed 20270108 | `cee42de` | Idle | **Failed:** [late answers](bugs/late-answers-in-the-overlapping-check.md), most of them during the upgrade |
| | `da66c31` | Busy | **Failed:** 46 [late deletes](bugs/deletes-wait-for-a-cut-off-rack.md), since fixed, and 8 downloads that broke off during the upgrade |
| `test-faults-overlapping`, 7 minutes at 1,100 uploads/s with a rebuild, seed 903552439974331911 | `dd1e13f` | Busy | Passed, with delays unchecked: 135 faults, 3 million operations |

## Release 0.2.0

No run lost a file, returned a deleted one or other content, or repeated an id. But **both runs on separate machines failed**, and those on one machine were shorter than the intended 60 minutes.
Each ran once, at `c454f82`, on one machine of 32 cores, or on 11 nodes and 4 or 6 load hosts of 8 cores each.

| Run | Minutes | Faults | Median uploads/s | Operations | Longest commit | Verdict |
|---|---|---|---|---|---|---|
| `test-faults` | 16 | 183 | 40,300 | 170 million | 0.70 s | Passed |
| `test-faults-overlapping`, with the upgrade and an import | 15 | 220 | 8,200 | 35 million | 0.70 s | Passed |
| Separate machines: overlapping faults, 58% HTTP | 20 | 249 | 38,900 | 213 million | 2.6 s | **Failed:** 14,621 late answers, 6 failed long transfers and 1 stale location |
| Separate machines: faults in sequence, 8% HTTP | 17 | 58 | 40,900 | 192 million | 2.0 s | **Failed:** 309 late answers and 2 stale locations |

- Nearly all late answers came in the first 3 s of the load, or within 3 s after a power loss of all nodes. A late upload of the Go client counts twice, with its assign.
- Each stale location followed a server's restart with a full disk. The lookups were probably right: the cluster seems to have moved a replica off that server by itself.

The details are in the entries on [the rounds](outside-check.md) and [the overlapping faults](overlapping-faults.md#the-final-runs).
