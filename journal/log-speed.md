# The log alone, beside etcd

## Goals and method

Twenty times etcd's commands per second at a lower p99, no higher latency for one command, and a tenth of its gap when a node
dies. `benchmarks/log` runs five processes of each on one quiet machine (32 cores, one disk), with default settings and one
client: a call for each put of 128 bytes, over 100,000 keys, in a closed loop. Each ordered put checks the version that it
replaced, and all keys are read back. Runs lasted 1 to 6 s. Every run is listed.

## Roofline

A put is about 146 bytes in each of five logs, so a million a second is 730 MB/s on the shared disk, before snapshots. In a
profile at 413,000/s the node's goroutine used 0.3 cores, half of that in the benchmark's own table. The limit had to be the
disk: on a memory file system the same load ran at 1,104,000 to 1,136,000/s.

## Throughput

Thousands of ordered commands per second, with 16,384 outstanding. Each row adds to the one above.

| Change | Three runs | Kept |
|---|---|---|
| Start | 608, 806, 790 | |
| No zeros written ahead of batches of 32 KiB or more | 717, 868, 820 | Yes |
| Segments of 32 MiB, not 4 | 791, 871, 843 | No: the p99 rose from 48–55 ms to 53–64 ms, and idle nodes would use more disk |
| A snapshot for every 256 MiB of log, not 64 | 831, 923, 958 | At 128 MiB, which bounds memory lower |

| Result | Commands per second | p99, ms | Server CPU per command |
|---|---|---|---|
| The log, 24,576 outstanding | 1,033,723; 1,022,786; 1,034,778 | 64.7; 63.2; 63.1 | 7.6 µs |
| etcd 3.4.16, 2,048 outstanding | 43,893; 43,295; 45,896 | 82.2; 91.2; 78.9 | 403 to 415 µs |

That is 23 times etcd's rate, at a lower p99. With the same 2,048 outstanding, an earlier run gave 342,000/s at a p99 of 22 ms.

## One command at a time: missed for ordered commands

| | p50, ms |
|---|---|
| Commutative | 1.08, 1.09, 1.02 |
| etcd, at its leader | 1.36, 1.37, 1.30 |
| Ordered | 1.87, 1.89, 1.77 |

An ordered command needs a skip from each of the other four lanes, and a skip goes through a majority. That is about 60
messages instead of 12, and the skips arrive just after each node has started its sync, so they wait for a second one.

| Tried | p50, ms | Outcome |
|---|---|---|
| Unchanged | 1.94, 2.01, 2.00 | |
| Hold a write for up to 400 µs until the skips have arrived | 1.79, 1.69, 1.56 | A gain, and 12 to 27% less CPU. Not applied: it came after the protocol was frozen for verification, and uploads do not use this path |
| That, with two threads for each node instead of 32 | 1.59, 1.45, 1.52 | The rest is mostly the cost of waking threads ([wake-up-cost.md](wake-up-cost.md)) |
| The hold, with no zeros written ahead at all | 1.85, 1.68, 1.68 | Within the noise |

The last row was a wrong guess. Syncing an overwrite was expected to be three times cheaper than syncing an append, but it
does not show in this latency. Learning skips without a majority would close the gap, and is unsafe once a disk can be lost.

## Pacing did not help

At 40,000 uploads/s and as many reads on 48 volume servers, small batches were suspected of wasting CPU. Two runs each, taken
when that load still saturated the machine:

| Variant | CPU of all servers per upload, µs | Upload p99, ms |
|---|---|---|
| 4 batches and 2 read rounds in flight | 500, 515 | 1,830, 63 |
| 1 and 1 | 494, 483 | 94, 93 |
| At least 1 ms between batches, and between rounds | 492, 517 | 85, 59 |
| 2 ms between batches, 1 ms between rounds | 473, 517 | 93, 59 |
| That, and 1 ms between syncs | 492, 490 | 86, 80 |

No variant differs by more than its own two runs do. The 1,830 ms was the first run on a new machine. A saturated node batches
by itself, so no pacing was added.

## Gap in commits

After a kill, the longest wait of a client at a surviving node was 41.9, 42.0 and 40.1 ms for ordered commands. For etcd, with
its leader killed and puts repeated every 25 ms, it was 1,103, 1,984 and 1,090 ms.

`make test-log-faults` gives the longest delay at a healthy node through a fault and the return from it. No command failed,
was lost or was applied twice. This single run shared the machine with other work, at a load average near 100:

| Fault, of one / two nodes | Ordered, ms | Commutative, ms |
|---|---|---|
| None | 29 / 37 | 29 / 34 |
| Crash for 2 s | 74 / 79 | 45 / 75 |
| Five crashes, 300 ms apart | 57 / 123 | 19 / 58 |
| Pause of 20 ms | 28 / 24 | 18 / 15 |
| Pause of 200 ms | 48 / 54 | 10 / 15 |
| Pause of 2 s | 44 / 87 | 12 / 24 |
| Pause of 10 s | 93 / 189 | 94 / 155 |
| 40 pauses of 40 ms | 62 / 55 | 38 / 16 |
| 200 ms added to each sync | 19 / 53 | 16 / 51 |
| Crash for 2 s, on the quiet machine | 46 / 51 | 20 / 36 |
| 200 ms added to each sync, on the quiet machine | 9 / 9 | 8 / 7 |

Where the two classes are close, the delay is not a wait for revocation, since it hits both. Its cause in the 10 s pause was not
isolated from the machine's load.
