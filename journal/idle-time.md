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
phase has five deletes a second, which make the garbage. The wait stays until a disk with one queue has been measured.
