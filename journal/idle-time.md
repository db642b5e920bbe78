# Background work in a disk's idle time

## The problem

At its limits, background work asks a hard disk for more than uploads do: 32 MiB/s of repair writes, as much again as a source in
reads of 256 KiB, 24 MiB/s for compaction, and 31 scrub reads a second. Upload p99 may at most double meanwhile.

## Options

| Option | Result |
|---|---|
| Lower limits | Not built. A replacement would take longer on an idle cluster too |
| The kernel's idle I/O class | Not built. Only some I/O schedulers honor it, and a repair shares its sync with uploads |
| Each step waits until the disk has had no call for 2 ms, or for three times its own duration at the limit | Chosen |

Four other changes came with it. The source of a repair reads a photo with one request, and is hedged after 250 ms instead of 20. A
repair buffers 8 MiB instead of 16 files, which bounds what it adds to one sync. The scrub reads 1 MiB instead of 260 KiB. A delete
takes the size for its reply from the index.

## Measurement

`SMALTI_TEST_PRIVILEGED=1 go test ./test/lifecycle -run '^$' -bench PhotosOnBusy -benchtime 1x`, at commit 6c095c9 on a busy machine.
Each disk is XFS on an image in memory, capped at 200 operations and 180 MiB a second, and gets 16.5 copies of 220 KB to 8 MB a second.
The busy phase adds as many reads as uploads, a scrub, compaction, and the replacement of one of five servers.

| Build | Idle p99, ms | Busy p99, ms | Ratio | Repair, MB/s |
|---|---|---|---|---|
| 0.1.0, one run | 29 | 130 | 4.5 | 65 |
| All changes | 49, 52, 34 | 46, 35, 32 | 0.9, 0.7, 0.9 | 77, 47, 65 |
| The same without the wait for idle time, one run | 48 | 38 | 0.8 | 50 |

The wait shows no gain of its own here. The gain over 0.1.0 comes from the other changes and from the new write path.

The test is weak in three ways. The cap limits reads and writes separately and has no seeks, so a scrub read never delays a sync,
which is the case that the wait is for. The phases have only about 810 and 220 uploads, so a ratio below 1 is noise. And the idle
phase has five deletes a second, which make the garbage.

## The wait made the repair of small files 30 times slower

The source of a repair waited up to 150 ms for each file, however small, and a disk under a load of small uploads is never idle. With 16 files at once, that is
107 files a second. We had blamed the target's quarter of the rate, which would still have allowed 1,000. The measurement above had only photos, and could not show it.

One of six servers returned on an old disk, under 20,000 uploads/s of files that live for 5 s. One run each:

| Build | Files fetched a second | Still missing after 16 s |
|---|---|---|
| 0.1.0 | 3,400 | None |
| `22f1d6b` | 110 | 61,575 |
| `82a9a9f` | 3,800; the limit is 4,096 | None, from 10 s on |

Four changes went in together. The source's wait is in proportion to the bytes. Either wait ends after 64 calls, since requests that arrive so fast leave no idle time to wait for.
A repair copies up to 128 small files at once. And it no longer charges its rate for files that were deleted since the comparison, which had kept a replica
incomplete long after its last missing file was gone. With only the last, the repair of that disk at 40,000 uploads/s still took 50 s.

## Twelve capped disks

Twelve hosts of 2 cores had one disk each, capped at 200 operations and 180 MiB a second, with TLS. A thirteenth server held a replica of most volumes and was killed. Each phase had
2,310 uploads of 220 KB to 8 MB, at 66 a second, and none failed. The busy phase added 66 reads a second with no popular files, after the page caches were dropped. On each disk it also had about 7 MB/s of scrub,
10 of compaction and 10 to 15 of repair.

| Commit | Idle p99, ms | Busy p99, ms | Ratio | Remark |
|---|---|---|---|---|
| `e290b0c`, before a rebase | 323 | 530 | 1.6 | |
| The same without the wait | 328 | 471 | 1.4 | |
| `82a9a9f` | 942, 2,611, 667 | 4,292, 982, 667 | 4.6, 0.4, 1.0 | One host lost 25 to 43% of its CPU time, and was then replaced |
| `cddc1c8` | 345 | 551 | 1.6 | |
| `cddc1c8` | 302 | 451 | 1.5 | The caps were lifted by mistake for about 10 s |
| `cddc1c8` | 316, 321 | 366, 401 | 1.2, 1.2 | The reader had failed to start, so there were no reads |

The ratio stays under 2 where the hosts were sound. But their CPUs were 50 to 80% busy, mostly with the network, which raises both phases.

## One queue

The same procedure ran on [a model of one head](../experiments/single-queue) instead of the caps. There the uploads alone need 45% of a disk, the reads 12%, and background work at its limits more than the rest.

| Build | Idle p99, ms | Busy p99, ms | Ratio | Scrub, compaction, repair, MB/s for each disk | Remark |
|---|---|---|---|---|---|
| With the wait | 344 | 1,102 | 3.2 | 2, 5, 7 | Two hosts lost a quarter of their CPU time |
| Without | 397 | 928 | 2.3 | 6, 8, 5 | |
| With the wait | 628 | 1,059 | 1.7 | 3, 6, 8 | One such host; no reads |
| Without | 731 | 1,546 | 2.1 | 5, 8, 7 | One such host |

**On this model the goal is missed, and the wait again shows no clear gain.** It slows the scrub and compaction, and repair takes what they leave: its 16 files wait side by side, so their
delays do not add up. An idle gap also says nothing about the next upload, which arrives during the step. One budget of disk time for all background work, which shrinks
as the foreground's share grows, is the next thing to try. The wait stays for now, because these runs are too noisy to remove it on.
