# Repair over long and slow links

**Problem.** A repair had one call of 256 KiB in flight for each file, and a video took the memory of all concurrent files. With 30 ms between zones it copied 7.8 MiB/s.
With its first source behind a link of 20 Mbit/s it copied 2.7 MiB/s beside a healthy one: each call took 100 ms, and so never reached the hedge delay of 250 ms.

Method: six servers in network namespaces, disks in memory, videos of 20 MiB, on a machine with a load of 30 to 70. One HTTP connection over the 30 ms link carried 62 to 67 MiB/s.

| MiB/s | 30 ms, default rate of 32 | Slow source, default rate | 30 ms, rate of 256 | Slow source, rate of 256 |
|---|---|---|---|---|
| Before | 7.8 | 2.7 | | |
| A window of up to 32 parts | 31.3 | 30.0 | 53, 54, 57 | 103, 111, 124 |
| **And the choice of the source by latency** | | | 54, 55, 58 | 125, 131, 151 |

The first two columns are single runs.

**A wrong guess:** the slow source was expected to need the choice by latency. The window alone fixed most of it, because its queue on the slow link reaches the hedge delay.
The choice adds a fifth. It stays because a source can be several times slower than another without ever causing a hedge; that case was not measured.

Two flaws of the first version, a fixed window of 24, were found by reading:

- The source waits for its disk to be idle only at the first part of each 4 MiB extent, and reads the extent then. Later parts overtook that one, and went to the disk ahead of the uploads. They now wait for it.
- With only a slow source left, 6 MiB in flight outlast the hedge and then the timeout, so parts are requested twice. The window now halves when a part takes 125 ms.

Fetching alternate parts from both sources was rejected: each would read the whole extent from its disk.

## Hot files

Every client sent a file's reads to one replica, chosen by the key, so that only that one caches it. One photo that was read at 56% of three servers' links took over 1 s in 399 of 801 reads, and the replicas sent 22, 301 and 478 MiB.

| Option | Cost |
|---|---|
| A random replica for every read | A new photo is in the page cache of only two replicas, and a file with three reads takes up to three seeks |
| The replica with the fewest downloads in progress | Not built: a gateway sees only its own, and slow viewers look like a slow server |
| **A random replica once a client has requested the file eight times** | 16 KiB for a hash table with a majority vote in each slot. No clock and no lock |

In three runs, no read took over 1 s, and each replica sent 249 to 284 MiB.
