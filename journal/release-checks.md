# The outside check of each release

These are the runs of the [outside check](../docs/testing.md#the-outside-check) before each release.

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
