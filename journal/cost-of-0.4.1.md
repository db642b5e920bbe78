# What the fixes of release 0.4.1 cost

`benchmarks/time_breakdown.py bin/smalti --servers 12 --rate 0 --seconds 8` ran releases 0.4.0 and 0.4.1 (at `4288327`) alternately on one machine with 32 vCPUs, in closed loops with 4 KiB files.
No operation failed, and no answer was wrong. A cell has the thousands of operations a second in three runs, each with the percentage of CPU time that the hypervisor took.

| | 0.4.0 | 0.4.1 |
|---|---|---|
| Uploads, Go client, 1,024 in flight | 36 (0), 38 (2), 45 (4) | 36 (1), 64 (0), 42 (1) |
| Reads, Go client, 1,024 in flight | 251 (6), 268 (0), 264 (0) | 270 (0), 265 (0), 205 (10) |
| Uploads, HTTP, 512 in flight | 39 (1), 41 (0), 41 (0) | 31 (10), 35 (6), 38 (0) |

**HTTP uploads are slower:** by 14% in the median, and by 6% in the one run without stolen time. We have not looked for the cause. Reads are unchanged in the runs without stolen time. The Go client's uploads vary too much for a conclusion.
At a fixed 40,000 uploads a second on 600 servers, [an earlier commit](where-the-time-goes.md) had the same median latency as 0.4.0.
S3 writes now pass a fence and [wait for witnesses](bugs/index-rollback-of-last-seconds.md), and were not compared with 0.4.0.

A series at `7b4bef9` had reads 6% slower and HTTP uploads unchanged. One at `dc4c845` lost up to 40% of its CPU time to the hypervisor; its quietest pair had reads 16% and HTTP uploads 21% slower.
