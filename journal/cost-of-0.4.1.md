# What the fixes of release 0.4.1 cost

`benchmarks/time_breakdown.py bin/smalti --servers 12 --rate 0 --seconds 8` ran releases 0.4.0 and 0.4.1 (at `7b4bef97`) alternately on one machine with 32 vCPUs, in closed loops with 4 KiB files.
No operation failed, and no answer was wrong. A cell has the thousands of operations a second in three runs, each with the percentage of CPU time that the hypervisor took.

| | 0.4.0 | 0.4.1 |
|---|---|---|
| Uploads, Go client, 1,024 in flight | 42 (1), 39 (0), 60 (0) | 36 (0), 40 (0), 56 (0) |
| Reads, Go client, 1,024 in flight | 218 (9), 268 (0), 263 (0) | 249 (0), 248 (0), 221 (6) |
| Uploads, HTTP, 512 in flight | 38 (0), 39 (0), 39 (0) | 39 (0), 39 (0), 37 (1) |

**Reads are about 6% slower** in the runs without stolen time; we have not looked for the cause. HTTP uploads are unchanged. The Go client's uploads vary too much for a conclusion: their median is 5% lower.
At a fixed 40,000 uploads a second on 600 servers, [an earlier commit](where-the-time-goes.md) had the same median latency as 0.4.0. S3, whose writes now pass a fence, was not measured.

An earlier series, at `dc4c845f`, lost up to 40% of its CPU time to the hypervisor. Its quietest pair had reads 16% and HTTP uploads 21% slower, which this series does not confirm.
