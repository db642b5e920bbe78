# The runs behind the capacity formulas

All are from development builds of release 0.1.0. [docs/capacity.md](../docs/capacity.md) has the formulas, and
[full-size-metadata.md](full-size-metadata.md) the changes that led to these results. The collapse under handshakes at the end
led to [admission](admission.md).

## Full-size metadata, with simulated volume servers

`make test-metadata-scale` loads 4 billion files through the five-node log, deletes a quarter of them at random, and starts
five `smalti metadata` processes on the result. The simulated servers have no files, but register, list their volumes,
send heartbeats and reports, and read bitmaps over their own connections.

The load is an open loop of 40,000 assign calls/s, each followed by a commit, with 4,000 lookups/s, 2,000 deletes/s and a
status poll. All processes shared one machine with 32 virtual cores (AMD EPYC) and one disk. No call failed. Each column is
one run at 418eb4c, of 15 s, or 10 s with a rack. The make targets run for 30 s.

| Simulated | 1,000 volumes | 300,000 volumes | 1,000, assigns name a rack | 300,000, assigns name a rack | Headroom |
|---|---|---|---|---|---|
| Assign p50, p99, ms | 2.4, 5.3 | 2.2, 5.2 | 2.4, 5.2 | 2.3, 5.8 | 2.2, 8.3 |
| Lookup p99, ms | 5.1 | 5.0 | 4.9 | 5.6 | 7.9 |
| Commit p99.9, ms | 7.9 | 8.0 | 9.3 | 22.2 | 11.4 |
| Commit p99.9 of each second, ms | 5 to 11 | 5 to 11 | 5 to 12 | 6 to 14, and one second at 28 | 9 to 15 |
| Cores per node | 2.3 | 2.4 | 2.0 | 2.5 | 2.6 |
| Live heap, MiB | 145 | 1,555 | 127 | 1,528 | 2,018 |
| Peak resident, MiB | | 2,357 | | 2,280 | 3,190 |
| Ready after SIGKILL, s | | 4.3 | | 3.6 | 8.8 |

The headroom run (`make test-metadata-headroom`) has 2,000 servers, 1,000,000 volumes and 4 billion files. It assigns and
commits 400,000 ids/s, in 25,000 calls of 16. Add `ARGS=-rack` for the rack columns, and `ARGS="-cache-directory DIR"` to
load the state only once.

The tests fail if assign or lookup p99 exceeds 1.5 times its value at 1,000 volumes, a node reaches 4 GiB, or a restart takes
over 10 s.

### Snapshots

Each run above includes two to four snapshots per node. The test also forces the most expensive case: it changes the bitmaps
of every volume, so that all five nodes rewrite and merge their whole snapshot at once, on the disk that their logs sync on.
That took 71 s. Commit p99.9 was 9.1 ms against 8.5 ms before, and 17 ms in the worst second (one run, at ee1374d). The test
allows 1.5 times the steady value.

### Reconnect storms

All 600 servers stop sending and two nodes are paused until the log has been truncated past them. Then all return at once,
under the load above. The table covers eleven storms in a row, which followed the run with 300,000 volumes. No assign failed,
no replica was moved, the log had at most 171 MiB after a storm, and resident memory peaked at 3,752 MiB.

| The simulated servers | Storms | All servers current after | Assign p99 in the first 10 s | Until both nodes are ready | Longest assign |
|---|---|---|---|---|---|
| Each send a full report | 10 | 7.8 to 8.3 s | 6.9 to 9.2 ms | 7.1 to 8.7 ms | 56 ms |
| Only reconnect | 1 | 0.7 s | 7.3 ms | 7.2 ms | 18 ms |

The limits are 10 s and twice the steady p99, here 10.4 ms. Single seconds had a p99 of up to 40 ms. The two nodes were ready
after 13 to 22 s, which they spent downloading a snapshot at up to 200 MiB/s and loading it. A node takes in about 64,000
replica statuses per second, so the time for full reports grows with the number of volumes.

A restart of all servers at once is slower than a partition: it invalidates every prefetched key, and each server reads the
bitmaps of all its replicas. No assign failed, but p99 was 181 ms in the first 10 s (one run, on 18 cores of a shared machine).

### Saturation

`make test-metadata-saturation` runs closed loops over the connections of 600 simulated servers, with 300,000 volumes, on the
same machine. With reads, every server sends one `Sync` call after another. It never has two in flight, so that is the most
load that any read rate causes, 20 per upload or more. Each row is one step of 2 s at 418eb4c.

| Simulated: loops × ids per call | Uploads/s | Assign p99, commit p99, ms | `Sync` calls/s | `Sync` p99, ms | Log busy | Cores per node |
|---|---|---|---|---|---|---|
| 2,400 × 1 | 200,000 | 13, 18 | | | 58% | 3.1 |
| 9,600 × 1 | 423,000 | 30, 29 | | | 73% | 3.2 |
| 38,400 × 1 | 529,000 | 90, 111 | | | 85% | 3.1 |
| 9,600 × 16 | 4,350,000 | 107, 44 | | | 78% | 2.8 |
| 38,400 × 16 | 5,540,000 | 181, 164 | | | 89% | 2.8 |
| Reads alone | | | 210,000 | 6 | 23% | 2.2 |
| 600 × 1, with reads | 54,000 | 10, 14 | 136,000 | 10 | 42% | 2.4 |
| 9,600 × 1, with reads | 351,000 | 23, 29 | 54,000 | 23 | 76% | 2.9 |
| 38,400 × 1, with reads | 498,000 | 69, 77 | 19,000 | 66 | 89% | 3.0 |

The tier saturates at about 500,000 uploads/s when each has its own assign and commit call, with or without reads. The limit
is the goroutine that runs a node's log (`smalti_log_busy_seconds_total`). Half of its time goes to decoding and applying the
commit calls of the whole cluster, about 1 µs each, so larger calls raise the limit and more nodes or cores do not. Reads
do not saturate the tier: as `Sync` calls get slower, more reads share each one. The generator took 8 to 9 of the cores.

## Separate machines

These figures are from commit 32daac8, with TLS and tokens, on virtual machines (AMD EPYC): five metadata hosts and four load
hosts with 8 cores each, and volume hosts with 4. Their traffic passes through user-space tunnels, which add 2 ms or more to
a round trip and use the hosts' cores. Processor speeds differ between hosts by up to a factor of two.

### 600 real volume servers through faults

Twenty hosts ran 30 servers each (`--disk-size 2GiB --threads 2`), with `--volume-size 256MiB`. Each load host ran:

```sh
smalti bench --mix upload=20,read=20,delete=1 --rate 20500 --concurrency 16384 --sizes 512B-4KiB --duration 300s --warmup 3s
```

That is 40,000 uploads/s in all, in an open loop. One run; the ranges are over the load hosts.

| Operation | Succeeded | Failed or wrong | p50, ms | p99, ms | p99.9, ms | Longest, ms |
|---|---|---|---|---|---|---|
| Upload | 12,002,395 | 0 | 19 to 22 | 57 to 66 | 89 to 120 | 269 |
| Read | 11,997,899 | 0 | 13 to 15 | 41 to 45 | 63 to 89 | 220 |
| Delete | 599,706 | 0 | 10 to 13 | 30 to 37 | 45 to 85 | 210 |

| Second | Event at the metadata nodes | Highest upload p99.9 of a second and a load host, until 3 s later |
|---|---|---|
| 0 to 50 | None | 107 ms |
| 51, 53 | One is paused, and resumes | 102 ms, 63 ms |
| 76, 86 | One loses power, and another is killed | 91 ms, 100 ms |
| 136, 146 | They restart | 109 ms, 81 ms |
| 186, 246 | Two others are cut off from everything, and return | 136 ms, 106 ms |

The worst seconds, at 211 to 244 ms, came 35 s into the partition. Before the first fault, a metadata node used 1.2 to 1.4
cores and 160 MB. Each second it made 460 to 1,960 log syncs, wrote 4 to 6 MB to its log and sockets, and read 3 MB.

### Throughput by cluster size

Each volume host ran one server. The load was a closed loop of 1 KiB uploads for 15 s (`smalti bench --sizes 1KiB
--concurrency N`). The sizes alternated, and the two smaller ones used other hosts in each run. Efficiency is relative to
the mean for 3 hosts. No upload failed.

| Volume hosts | Uploads/s, 1,024 in flight per host | Efficiency | Uploads/s, 2,560 in flight per host | Efficiency |
|---|---|---|---|---|
| 3 | 83,000 / 81,900 / 73,300 | | 82,700 / 90,800 / 91,000 | |
| 6 | 156,500 / 156,600 / 151,000 | 99 / 99 / 95% | 114,500 / 150,200 / 110,900 | **65** / 85 / **63%** |
| 12 | 311,600 / 307,400 / 296,900 | 98 / 97 / 94% | 274,200 / 303,500 / 311,100 | **78** / 86 / 88% |

The deeper loop is an overload: on 6 and 12 hosts it gains no throughput, and its p99 is 410 to 780 ms instead of 80 to 200.

### Limits of the metadata tier

Real volume servers saturate first. With 20 reads per upload, spread over all 600 servers, a closed loop reached 257,000
reads/s and 12,900 uploads/s. Most volume hosts were then 82 to 91% busy, and the log's goroutine 17 to 21%, with 46,000
`Sync` calls/s. The reference cluster's 800,000 reads/s were not reached on these hosts.

`go run ./benchmarks/metadata -sync` stands in for the volume servers, and ran on 24 hosts against empty metadata nodes.
Each row is one closed loop of 10 s, in which every server also sends one `Sync` call after another.

| Simulated: servers, loops × ids per call | Uploads/s | p99 of assign + commit | `Sync` calls/s | `Sync` p99 | Log busy | Cores per node |
|---|---|---|---|---|---|---|
| 600, 49,152 × 1 | 464,000 | 214 ms | 12,000 | 107 ms | 64 to 83% | 3.1 to 3.7 |
| 6,000, 384 × 256 | 1,240,000 | 176 ms | 155,000 | 86 ms | 36 to 43% | 2.8 to 3.2 |

The first row agrees with the [saturation on one machine](#saturation). Ten times the reference load, 400,000 uploads/s, is
close to that limit unless calls are batched, as the Go client and the volume servers batch them.

HTTPS clients must keep their connections. On four-core metadata nodes, 16,384 connections that were opened at once, and
opened again after each timeout of 500 ms, kept the nodes in handshakes: almost no assign over HTTPS succeeded, and uploads
over established connections waited 670 ms for their metadata calls.

[separate-machines.md](separate-machines.md) has earlier runs, and the gain of each change.
