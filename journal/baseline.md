# Baseline

The tag `baseline` is commit `63537a2`: the first at which the README's commands, real media through all three
interfaces, the crash test and the refusal of bad input had all been seen to work. It uses `net/http`, buffered
per-volume appends, and no pacing of batches.

The figures below were measured at `1f9cb87`, two commits earlier; the commits between add tests and change how
replica moves start. Machine: 32 AMD EPYC vCPUs and one virtual disk, shared by all servers and the load generator.
Each cell lists three runs.

## The rate that it holds through failures

`make compare ARGS="peak-faults --extra='--mix upload --sizes 4KiB --rate 40000 --warmup 1s'"`: 48 volume servers, Go client,
open loop, every file read back. No upload failed and no answer was wrong.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Uploads/s | 40,000 | 40,000 | 40,000 |
| p50 / p99, ms | 19.3 / 713 | 8.5 / 16.8 | 7.8 / 15.4 |
| Longest gap, ms | 74 | 14 | 12 |
| p99.9 of the 3 s with no fault, ms | 1,163 | 23.6 | 38.7 |
| ... after a 2 s pause | 41.5 | 21.6 | 22.3 |
| ... after a kill | 45.3 | 18.3 | 21.8 |
| ... after the restart | 52.2 | 18.9 | 17.9 |
| ... after a partition | 57.6 | 25.6 | 24.3 |
| ... after the heal | 94.7 | 51.7 | 32.4 |

In run 1 the virtual CPUs waited 199 s for the host's, against 4 s and 1 s in the others; its slow period came before
any fault. 40,000/s is the highest rate that was tried with faults.

## Closed loop

12 volume servers, 3 s a run, which is too short for a sustained rate.

| Operation | Per second | Server CPU, µs each |
|---|---|---|
| Upload 4 KiB, Go client | 64,607 / 74,094 / 73,154 | 191 / 168 / 166 |
| Upload 4 KiB, HTTP | 42,021 / 47,417 / 46,485 | 425 / 401 / 407 |
| Read 4 KiB, Go client | 147,166 / 148,288 / 154,655 | 111 / 113 / 111 |
| Read 4 KiB, HTTP | 56,418 / 55,904 / 68,635 | 178 / 168 / 151 |
| Assign, Go client | 411,975 / 460,527 / 462,861 | 1.8 / 1.7 / 1.6 |
| Assign, HTTP | 184,958 / 201,271 / 202,031 | 79 / 75 / 75 |

With 40,000 uploads, 40,000 reads and 2,000 deletes a second on 48 servers (`peak`, 4 s), upload p50 was 22.2 / 12.6 /
14.7 ms and p99 80 / 55 / 69 ms, at about 500 µs of server CPU for an upload and a read: the machine was out of CPU.

## A wrong guess

We expected fsync to limit the first version, and planned the storage trade-offs first. The first limit was CPU, and
most of it went to waking threads for batches of one or two requests.

## The total since

| | Baseline | `fc6e4e6` or `49d6630` |
|---|---|---|
| Mixed peak, upload p50, ms (alternating runs of 10 and 20 s) | 22.3 / 14.2 / 20.3 | 13.9 / 12.2 / 21.6 |
| Mixed peak, upload p99, ms | 90 / 68 / 77 | 41 / 37 / 143 |
| Server CPU for an upload and a read, µs | 509 / 499 / 478 | 447 / 466 / 407 |

The host was busy during the third run on the right. The closed-loop figures of `docs/performance.md` were then 1.5 times the
baseline's for 4 KiB uploads through the Go client, 1.6 over HTTP, 1.9 and 3.6 for 4 KiB reads, and 7.4 and 1.5 for
assigns. Those were not alternating runs, and the later ones have 2 times as many requests in flight (the Go client's
assigns: the same), so part of that gain is the load, not the code.

### At `32daac8`

Alternating with the baseline on an idle machine, each with its own load generator, and the same number of requests in flight.

| | Baseline | `32daac8` |
|---|---|---|
| Mixed peak for 20 s, upload p50, ms | 997 / 14.0 / 14.5 | 9.6 / 6.5 / 6.9 |
| Mixed peak, upload p99, ms | 1,533 / 63 / 64 | 28 / 19 / 18 |
| Mixed peak, upload p99.9, ms | 1,872 / 91 / 89 | 44 / 28 / 30 |
| Server CPU for an upload and a read, µs | 341 / 504 / 505 | 417 / 429 / 422 |
| Upload 4 KiB for 4 s, Go client | 90,758 / 106,103 / 98,607 | 129,778 / 133,592 / 126,514 |
| Upload 4 KiB for 4 s, HTTP | 50,881 / 64,994 / 64,505 | 73,628 / 83,193 / 83,307 |

The host took 9 cores during the baseline's first run, and 1 during the other's. Part of the gain in the tail is the generator's
([roofline.md](roofline.md)). At equal load, the closed-loop gain is 1.3 times, less than the comparison above suggests.

### At `ff1ff8b`

Not alternating with the baseline, whose figures are those above. In the one run of three with a quiet host, the mixed peak had a p50 of 8.9, a p99 of 21.5 and a p99.9 of 29 ms, against
the baseline's 14, 63 and 90. So the changes since `32daac8` did not lower that latency. They gained in cold reads, video ranges and behaviour near saturation.

### At `0290906`

Medians against the first tables above, and for the mixed peak against the baseline's runs beside `32daac8`. These are not alternating runs: the machines differ, the closed loops
last 20 s and not 3, and most have more requests in flight. So part of each gain is the load, and the Go client's uploads include the disk's slow phase (112,886/s in runs of 8 s).

| | Baseline | `0290906` | Ratio | Server CPU, µs: before, after |
|---|---|---|---|---|
| Mixed peak, upload p99, ms | 64 | 28 | 0.44 | 504, 433 |
| Upload 4 KiB, Go client | 73,154 | 73,559 | 1.0 | 168, 87 |
| Upload 4 KiB, HTTP | 46,485 | 66,441 | 1.4 | 407, 230 |
| Read 4 KiB, Go client | 148,288 | 349,871 | 2.4 | 111, 35 |
| Read 4 KiB, HTTP | 56,418 | 285,265 | 5.1 | 168, 49 |
| Assign, Go client | 460,527 | 2,273,401 | 4.9 | 1.7, 0.7 |
| Assign, HTTP | 201,271 | 272,118 | 1.4 | 75, 38 |

### At `cb6e4da`

The headline figures, as medians. The columns are from different machines and did not alternate, so a difference is not a gain of the code.

| | `0290906` | `cb6e4da` |
|---|---|---|
| Time with no upload saved after a kill, ms (SeaweedFS) | 5 (15,770) | 10 (15,597) |
| Uploads that failed then (SeaweedFS) | 0 (44,854) | 0 (43,926) |
| Upload p99.9 in the 3 s after a kill at the mixed peak, ms: range of six runs on disk | 18 to 45 | 17 to 38 |
| Mixed peak, upload p99, ms: all runs | 30 / 27 / 28 | 28 / 57 / 17 |
| Upload 4 KiB, HTTP (SeaweedFS) | 66,441 (16,148) | 72,250 (16,990) |
| Read 4 KiB, HTTP (SeaweedFS) | 285,265 (146,166) | 303,695 (158,755) |
| Read 4 KiB, Go client | 349,871 | 389,646 |
| Assign, HTTP (SeaweedFS) | 272,118 (112,888) | 206,410 (87,848) |
| Ordered commands of the log alone (etcd) | 1,020,608 (44,376) | 972,295 (40,693) |

**Uploads alone looked like a regression.** Their p99 at 40,000/s was 39 / 54 / 17 ms, against 11 / 8.6 / 11 before. The vCPUs waited for their host for 6, 10 and 1% of their
CPU time, and SeaweedFS's assigns fell by a fifth or more in the first two rounds too. But the quiet round was also worse, so we alternated the commits on another machine, in runs of 10 s:

| `^peak-uploads`, Go client | `0290906` | `cb6e4da` |
|---|---|---|
| p50, ms | 6.6 / 6.1 / 7.7 | 5.6 / 5.9 / 7.5 |
| p99, ms | 11.6 / 11.9 / 13.5 | 9.3 / 10.0 / 12.1 |
| p99.9, ms | 18.5 / 17.2 / 21.9 | 12.8 / 15.8 / 16.8 |

The new commit is ahead in each pair. Uploads alone over HTTP were worse too (a p99 of 115 / 328 / 49 ms against 33 / 32 / 28), and were not alternated.

Other surprises:

- The disk's slow phase reached a rested run of `^peak-faults`, the first on its machine: 434 MB/s in the heal's window, and a p99.9 of 1,245 ms. The three runs after 16 to 22 GB of
  other writes stayed at 664 MB/s or more in every window, with 35 / 63 / 160 ms. So the bytes just written do not predict when that phase starts.
- Warm ranges varied threefold, 52,496 / 61,905 / 20,967 a second, while SeaweedFS's stayed within 8%. The slow run took 657 µs of server CPU for a range, and the others 240 and 264.
  [The cause is still unknown](read-path.md#warm-ranges-vary-with-the-run).
- Cold ranges were 0.47 of SeaweedFS's, against 0.70 before; the two commits were not alternated.
- Uploads of 1 GiB went from 2.0 to 3.0 times SeaweedFS's. The device's mean was 1.7 GB/s against 1.0, and no change was aimed at that path.
