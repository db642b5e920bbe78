# The log alone, beside etcd

## Goals and method

Twenty times etcd's commands per second at a lower p99, no higher latency for one command, and a tenth of its gap when a node
dies. `benchmarks/log` runs five processes of each on one quiet machine (32 cores, one disk), with default settings and one
client: a call for each put of 128 bytes, over 100,000 keys, in a closed loop. Each ordered put checks the version that it
replaced, and all keys are read back. Runs lasted 1 to 6 s. Every run is listed.

## Final figures

Commit `218c14e`, three runs on the quiet machine. The throughput runs lasted 20 s, and the others 3 s. The host was busy in the first.

| | The log | etcd 3.4.16 |
|---|---|---|
| Ordered commands a second (24,576 and 2,048 outstanding) | 860,475; 969,211; 1,056,040 | 40,021; 45,039; 45,722 |
| p99 at that rate, ms | 76.1; 67.3; 61.6 | 91.8; 81.0; 79.1 |
| One ordered command, p50, ms | 1.16; 1.12; 1.10 | 1.54; 1.40; 1.39 |
| Its p99, ms | 1.61; 1.58; 1.52 | 2.40; 2.29; 2.15 |
| One commutative command, p50, ms | 1.14; 1.06; 1.05 | |
| Gap when a node (etcd: the leader) is killed, ms | 41.8; 42.3; 41.9 | 1,501; 1,197; 995 |

All three goals are met. The sections below say how.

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

## One command at a time

| | p50, ms |
|---|---|
| Commutative | 1.08, 1.09, 1.02 |
| etcd, at its leader | 1.36, 1.37, 1.30 |
| Ordered | 1.87, 1.89, 1.77 |

At first an ordered command needed a skip from each of the other four lanes, and a skip goes through a majority. That was about 60
messages instead of 12, and the skips arrived just after each node had started its sync, so they waited for a second one.

| Tried | p50, ms | Outcome |
|---|---|---|
| Unchanged | 1.94, 2.01, 2.00 | |
| Hold a write for up to 400 µs until the skips have arrived | 1.79, 1.69, 1.56 | A gain, and 12 to 27% less CPU. Not applied: it came after the protocol was frozen for verification, and uploads do not use this path |
| That, with two threads for each node instead of 32 | 1.59, 1.45, 1.52 | The rest is mostly the cost of waking threads ([wake-up-cost.md](wake-up-cost.md)) |
| The hold, with no zeros written ahead at all | 1.85, 1.68, 1.68 | Within the noise |

The last row was a wrong guess. Syncing an overwrite was expected to be three times cheaper than syncing an append, but it
does not show in this latency. Learning skips without a majority would close the gap, and is unsafe once a disk can be lost.

[proxy-skips.md](proxy-skips.md) closed it safely.

## Fewer messages at peak load

At 40,000 uploads/s and as many reads the five nodes ran 13,000 read rounds a second, of 8 messages each, and used 7 cores.
Three alternating runs of 4 s on 48 volume servers; the machine had about 8 idle cores. The last four rows each add to the second.

| Variant | Cores of the metadata nodes | Rounds a second | Read round, mean ms | Commit, mean ms | Kept |
|---|---|---|---|---|---|
| Before | (4.6); 7.0; 6.9 | (7,550); 13,505; 13,047 | (0.95); 0.62; 0.65 | (4.07); 2.67; 3.01 | |
| Proxy skips; a busy node asks two peers, and its commits wait for its next message | 5.9; 6.1; 6.2 | 9,657; 10,705; 11,342 | 1.02; 0.89; 0.85 | 2.78; 2.28; 2.37 | Yes |
| One round in flight, not two | 5.7; 5.6; 5.8 | 7,629; 7,377; 7,653 | 1.06; 1.09; 1.01 | 2.59; 2.70; 2.33 | No |
| 1 ms between rounds | 5.5; 5.3; 5.5 | 5,783; 5,493; 5,958 | 1.16; 1.28; 1.11 | 2.52; 3.11; 2.39 | As `Limits.ReadInterval`, off |
| That, and the node runs on the goroutine that received the message or finished the sync | 5.5; 5.6; 5.5 | 5,815; 5,758; 5,752 | 1.13; 1.16; 1.14 | 2.49; 2.58; 2.37 | No |
| 1 ms between rounds, and one batch in flight, not four | 4.7; 4.9; 5.1 | 5,046; 5,093; 5,464 | 1.29; 1.26; 1.13 | 4.38; 4.25; 3.26 | No; it is `Limits.PipelineDepth` |

The run in parentheses was the first on a new machine and fell a second behind its schedule. The upload p99 ranged from 39 to 149 ms
in the others, with no order among the variants. In a run at half the load on 18 cores, 0.35% of the commits and 0.07% of the rounds took
over 4 ms while the upload p99 was 10.5 ms, so the tail is not the log's.

- A round that waits for two given peers is slower than one that takes the first two of four. It still left the median read
  where it was (2.4 to 2.6 ms before, 2.5 to 3.1 after). One or two rounds in a hundred are hedged. An idle node keeps asking everyone, so
  that a failure costs it nothing.
- **Wrong guess: the hand-off to the log's goroutine matters.** Removing it saved 7 to 11% of the CPU time of a lone command, and nothing
  under load or in latency. The runtime already runs a woken goroutine on the same thread, and the step wakes the socket writers anyway.
- **Wrong guess: the timer slack delays rounds,** since the scheduler sleeps for 3 µs before it steals a goroutine. With 1 µs of slack on all
  threads but the monitor, a round took 0.95 ms against 1.06, for 0.6 cores more (one run each).
- What remains, in a profile of the nodes: socket writes 21%, the scheduler 19%, socket reads 11%, syncs 13%, and the node's own
  goroutine 24%, most of it callbacks and encoding. A sync is already one overwrite and one flush.

## Pacing did not help on a saturated machine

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
was lost or was applied twice. Each column is a single run. The first shared the machine at a load average near 100, and the second had
18 cores to itself and a shared disk.

| Fault, of one / two nodes | Ordered at first, ms | Commutative at first, ms | Ordered now, ms | Commutative now, ms |
|---|---|---|---|---|
| None | 29 / 37 | 29 / 34 | 11 / 17 | 11 / 14 |
| Crash for 2 s | 74 / 79 | 45 / 75 | 40 / 130 | 17 / 118 |
| Five crashes, 300 ms apart | 57 / 123 | 19 / 58 | 44 / 54 | 22 / 13 |
| Pause of 20 ms | 28 / 24 | 18 / 15 | 23 / 24 | 6 / 21 |
| Pause of 200 ms | 48 / 54 | 10 / 15 | 40 / 52 | 6 / 7 |
| Pause of 2 s | 44 / 87 | 12 / 24 | 44 / 53 | 13 / 12 |
| Pause of 10 s | 93 / 189 | 94 / 155 | 42 / 52 | 27 / 22 |
| 40 pauses of 40 ms | 62 / 55 | 38 / 16 | 47 / 47 | 13 / 14 |
| 200 ms added to each sync | 19 / 53 | 16 / 51 | 13 / 12 | 13 / 12 |

On the quiet machine the first code gave 46 / 51 and 20 / 36 ms for the crash, and 9 / 9 and 8 / 7 ms for the slow syncs.
Where the two classes are close, the delay is not a wait for revocation, since it hits both. In the 10 s pause it was a flood of
fetches ([log-bugs.md](log-bugs.md)). The cause of the 118 ms with two crashed nodes was not isolated from the shared disk.
