# What the fixes of release 0.4.1 cost

`benchmarks/time_breakdown.py` ran releases 0.4.0 and 0.4.1 (at `dc4c845f`) alternately on one machine with 32 vCPUs, in closed loops of 5 s, with 4 KiB files. No operation failed, and no answer was wrong.
A cell has the thousands of operations a second in three runs, each with the percentage of CPU time that the hypervisor took.

| | 0.4.0 | 0.4.1 |
|---|---|---|
| Uploads, Go client, 600 servers, 4,096 in flight | 49 (15), 31 (19), 35 (2) | 44 (40), 76 (19), 89 (2) |
| Reads, Go client, 12 servers, 1,024 in flight | 227 (5), 147 (18), 273 (1) | 97 (23), 167 (13), 230 (1) |
| Uploads, HTTP, 12 servers, 512 in flight | 36 (1), 27 (10), 42 (0) | 25 (13), 31 (5), 34 (1) |

**The host was too noisy for a conclusion.** In the quietest pair, reads were 16% and HTTP uploads 21% slower, but 0.4.0's own runs with little stolen time differ by as much. We have no explanation for the higher rate on 600 servers.
At a fixed 40,000 uploads a second, [an earlier commit](where-the-time-goes.md) had the same median latency as 0.4.0. S3, whose writes now pass a fence, was not measured.
