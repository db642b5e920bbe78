# The slowest 1% of uploads at the mixed peak

## The problem

With no fault, p99 at 40,000 uploads/s with as many reads was 18 to 28 ms against the goal of 15. Single seconds reached 12 to 15,
and [two earlier attempts](roofline.md) had not found what raised the others.

## The profile

A temporary build logged the start and the length of each stage in every process, and the end of each garbage collection. Each event was then
weighted by the number of the slowest 1% of uploads that were in flight during it. One run of 6 s on an idle 32-core machine, in ms:

| Stage | p50 | p99 | Mean while slow uploads are in flight |
|---|---|---|---|
| The whole upload, from its scheduled time | 7.4 | 17.8 | 16.4 |
| The generator's delay before it starts an operation | 0.0 | 1.1 | 2.2 |
| Two votes | 3.4 | 8.2 | 6.2 |
| ... one sync of a volume server | 1.1 | 3.3 | 1.8 |
| The commit | 2.9 | 6.8 | 4.4 |
| ... one sync of the log | 0.9 | 2.3 | 1.1 |

| Collections of | Per second | Slow uploads in flight at their end, against the mean, in 18 runs of the options below |
|---|---|---|
| The generator | 0.2 | **59 to 123 times** |
| The metadata nodes | 4 | 0 to 2.6 times |
| The volume servers | 6 | 0 to 3.7 times |

The slow uploads cluster around the generator's one collection in 5 s. We had declared that fixed when its marking fell to 10 to 16 ms. But a
collection runs on every idle thread, and the generator had 32, on the cores of the servers. Checkpoints, snapshots and volume creation were not logged.

The rest is two stages of the same shape, each about three times its sync: a wait for the sync in progress, the sync, and two to four messages
that each wake a thread. A sync is slow because the device's one queue takes 22,800 writes and 2,800 flushes a second, at 0.5 and 0.33 ms.
With the data in memory, p50 was 3.7 ms and p99 9.6, while the host was busy.

The host matters too. The same build gave a p99 of 20.8 ms while the virtual CPUs waited for the host's for 8% of their time, and 15.9 to 17.7 at under 0.4%.

## Options

Single runs of 6 s, with the host quiet. Threads were 7 for a metadata node, 2 for a volume server and 32 for the generator.

| Change | p50 | p99 | Server CPU for an upload, µs |
|---|---|---|---|
| None | 7.4, 7.8 | 17.7, 15.9 | 411, 429 |
| 8 threads for the generator | 7.9 | 17.6 | 444 |
| That, and 2 for a metadata node | 7.9 | 16.7 | 357 |
| 8 for the generator, 3 for a metadata node, 4 for a volume server | 7.4 | **14.1** | 432 |
| Timer slack of 100 µs, not 1 ms | 8.1 | 15.9 | 461 |
| 8 times the volume servers' heap headroom: 0.4 collections a second | 8.0 | 16.9 | 434 |
| Payloads not recycled: 23 collections a second | 7.5 | 16.3 | 430 |
| No journal | 7.7 | 15.9 | 424 |
| Journal for batches up to 400 KiB, not 128 | 7.7 | 17.3 | 414 |
| Half as many active volumes | 7.5 | 18.9 | 410 |
| That, with 3 and 4 threads for the nodes | 7.4 | 15.2 | 417 |
| One commit call in flight, not four | 8.7 | 18.0 | 418 |

Only the threads stand out from the spread. Our guess is that a volume server with two has none left while its journal and a log both sync,
until the runtime's monitor thread takes one back.

Not built: sending the commit before the votes, to overlap the two syncs. A commit says that two copies are durable, so it would
need a second record or a recovery protocol for commits whose copies never arrived.

## Decision

On 32 cores, `smalti dev` gives 4 threads to a metadata node and 4 to a volume server. The peak scenarios give the generator 8 (`smalti bench --threads`);
that changes the measurement, not the store, so it has its own row. The generator's collector stays on, because the Go client's garbage is part of its cost.

Three alternating runs of 12 s then checked that choice, but **the host was busy**, by a different amount in each run. The last column is the time for which the virtual CPUs
waited for the host, as a share of their CPU time, over 45 s that include the runs of two rows.

| | p50 | p99 | p99.9 | Waiting for the host |
|---|---|---|---|---|
| Threads as before | 10.1 / 8.8 / 9.3 | 22.0 / 22.6 / 21.3 | 33 / 38 / 43 | 4 / 3 / 6% |
| 4 and 4 for the nodes | 7.8 / 8.1 / 10.5 | 17.3 / 18.0 / 25.5 | 37 / 28 / 49 | 4 / 3 / 6% |
| That, and 8 for the generator | 12.6 / 12.1 / 9.3 | 26.8 / 27.4 / 23.4 | 38 / 35 / 33 | 15 / 9 / 2% |
| That, with the generator's collector off | 13.2 / 8.4 / 7.3 | 31.3 / 15.9 / 14.6 | 41 / 22 / 21 | 15 / 9 / 2% |

**The goal is not met.** The nodes' threads gained in two runs of three. The generator's 8 threads halve the concentration of slow uploads at its collections
(21 to 48 times the mean, against 46 to 105), but this series shows no gain in p99 from them: the third row is the worst. Its syncs were slower too, which the
generator's threads do not explain. Over these 12 runs p99 follows the disk: it is 3.6 to 4.3 times the p99 of one volume server's sync, which ranged from 3.8 to 8.3 ms.
So 15 ms needs a sync p99 under about 3.8 ms, which this disk gives only at its best.

### What the threads cost

4 KiB uploads over HTTP on 12 volume servers, which had 3 threads each. Runs of 3 s in the same series, always in this order:

| Threads: metadata node, volume server | Uploads/s | Server CPU, µs |
|---|---|---|
| 7, 3 | 68,115 / 65,976 / 78,863 | 227 / 232 / 205 |
| 4, 4 | 66,398 / 61,091 / 76,888 | 232 / 241 / 212 |

The new default is 2 to 4% worse in CPU here, and 3 to 7% in throughput. The choice of 4 and 4 was an interpolation, and probably a wrong guess for this load: in the earlier series,
3 and 3 gave 81,267/s at 194 µs, against 75,700/s at 216 µs for 7 and 3 (one run each).

Three more alternating runs, on a machine whose host was busy, did not separate the three settings, so the default stays:

| Threads | Mixed peak for 6 s, p99 in ms | 4 KiB over HTTP for 4 s, uploads/s | Its CPU, µs |
|---|---|---|---|
| 4, 4 | 31 / 222 / 63 | 60,282 / 48,429 / 44,860 | 276 / 326 / 336 |
| 4, 3 | 28 / 41 / 48 | 57,624 / 50,610 / 49,965 | 278 / 303 / 309 |
| 3, 3 | 23 / 45 / 49 | 39,481 / 46,708 / 48,250 | 324 / 313 / 306 |

## The disk is what stops it

Three alternating runs of `^peak-faults` at `5a90d86`, on an idle machine with a quiet host:

| Data | p50 | p99 of the run, faults included | Worst p99.9 of the five faults |
|---|---|---|---|
| On disk | 7.6 / 7.9 / 9.2 | 20.6 / 23.5 / 22.6 | 31 / 40 / 37 |
| In memory | 2.5 / 3.2 / 3.3 | 5.9 / 7.7 / 8.2 | 15 / 28 / 22 |

With the same CPU, messages and generator, the goal of 15 ms is met with room to spare once a sync is free.

### The spike after the heal

Single runs have had a p99.9 of 159 to 709 ms after the heal, and we had looked for the cause in the log. The heal is also the last fault, 21 to 24 s after the load
starts, when it has written 15 to 18 GB: about where [the disk slows](sustained-writes.md) to 500 MB/s, which is less than the load needs. In the run with 709 ms, no upload was saved for 160 ms, as in the
closed loops during that phase (150 to 180 ms). No spike occurred in the six runs above. We then ran the peak with no fault, twice, after 16 GB of plain writes. In one, the
device kept its rate and p99 was 26 ms. In the other it fell to 345 MB/s, with a gap of 215 ms and a p99 of 2.7 s. So the disk alone can produce the symptom. The device's rate was not recorded in the
runs with faults, so this is the likely cause of those spikes, not a proven one.

#### With the device's rate, at `0290906`

"After writes" means right after 10 s of plain synced appends (16 to 18 GB), and "rested" after at least 60 s with few writes. Upload p99.9 in ms:

| Run | The heal's 3 s (no fault: the worst second from 18 s on) | Device's slowest second in that window, MB/s |
|---|---|---|
| Faults, in memory | 13 / 8 / 18 | |
| Faults, rested | 55 / 37 / 40 | 641 / 719 / 724 |
| No fault, rested | 47 / 30 / 32 | |
| Faults, after writes | **401 / 171 / 463** | 601 / 656 / 584 |
| No fault, after writes | 30 / 41 / 31 | |

That looked like the heal: three spikes of three, and none in the control. But the control was a poor one. It lasts 20 s against 21, and always ran second. So we ran both for 32 s
after writes, in alternating order, on another machine (`--extra='--duration 32s --interval 1s'`), and read `/sys/block/vda/stat` each second. The heal is at 18 s.
Outside the slow phase the device took 600 to 800 MB/s, with a mean write latency of 0.4 to 1.1 ms. All seconds with a p99.9 over 100 ms:

| Run | Seconds | Worst p99.9, ms | Device then, MB/s | Its write latency, ms |
|---|---|---|---|---|
| No fault, 1 | None | 67 | | |
| No fault, 2 | 29 to the end | 1,090 | 460 to 590 | 2.5 to 14 |
| No fault, 3 | 30 to the end | 782 | 380 to 550 | 2.8 to 23 |
| Faults, 1 | 20 | 116 | 670 | 0.8 |
| Faults, 2 | 18 | 226 | 650 | 1.1 |
| ... the same run, after 5 s at 28 to 57 ms | 24 to the end | 2,916 | 400 to 480 | 5 to 50 |
| Faults, 3 | 20 to 22 | 1,024 | 320 at its lowest | 38 at its highest |

**Every second over 250 ms coincides with the disk's slow phase, and that phase gives the same spike with no fault.** So the disk accounts for a spike of the size of 709 ms.
No request failed in any of these runs.

**That did not clear the heal.** Two spikes, of 116 and 226 ms, fell in its window while the device's means for the second were normal; a shorter stall of the device would not show in them. And after
writes, the heal's window had a spike in six runs of six, where no run without a fault had one before 29 s. Our untested guess is that the returning node's catch-up adds writes and syncs to a disk
that is near its limit. In memory, and on a rested disk, the heal stays within the goal.

So we reordered the faults: the partition at 3 s, the heal at 6 s, and no fault in the last window. Alternating runs after writes, on a third machine:

| Order | p99.9 after the heal, ms | p99.9 from 18 s on, ms | Device's slowest second from 18 s on, MB/s |
|---|---|---|---|
| The heal at 18 s | 938 / 537 / 946 | the same | 436 / 573 / 563 |
| The heal at 6 s | **23 / 33 / 45** | 44 / 404 / 483 | 714 / 577 / 582 |

**The spike stays with the time and the device, not with the heal.** An early heal is within the goal, and the last window spikes with no fault in exactly
the runs whose device fell below 600 MB/s. A heal during the slow phase may still double the spike.

The first rested run with faults was also the first load on its machine. It had a p99.9 of 510 ms before any fault, with the device at 600 MB/s or more. We suspect untouched memory, and did not check.
