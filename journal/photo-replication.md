# Photos and videos from slow phones

## Problem

In 0.1.0 every upload over 256 KiB was streamed to all three replicas, and reserved 1 MiB at each before its content arrived.
Reads shared that memory, 512 MiB. So about 110 slow uploads, or 1,280 slow downloads, made a server refuse photos. A replica that
lagged once was dropped from the upload permanently, so a video failed if two replicas paused at different times. A rolling restart
failed 35 of 143 uploads of 80 s. [Architecture](../docs/architecture.md#photos-and-videos) describes what replaced this.

"Separate machines" below are 12 volume servers of 4 cores, with disks capped at 200 operations/s and 180 MiB/s, 6 load hosts, TLS, and a network of
user-space tunnels. "One machine" had 32 cores and much other work, so its figures are exploratory. Photos are log-uniform from 220 KB to 8 MB.

## Gather or forward

Gathering a photo at its coordinator puts its memory on one server, and makes it one record. We first built only that: on paper,
replicating 2 MB takes 2 ms at 10 Gbit/s, against tens of milliseconds for a hard disk. That was wrong for the tail. The p99 belongs to
the 8 MB files, and one TCP transfer of those took 50 to 240 ms between our machines.

Separate machines, 66 photos/s over HTTPS, three alternating runs of 15 s at f4c65c5:

| | Median of the six hosts' p99, ms | p50 at one host, ms |
|---|---|---|
| Gather, then send | 355; 348; 299 | 43; 43; 42 |
| **Forward while the client is fast** | 332; 257; 240 | 44; 39; 38 |
| 0.1.0, which also writes to the disk while it receives | 260; 314; 175 | 39; 39; 35 |
| SeaweedFS, without TLS, two runs | 470; 462 | 51; 62 |

On one machine, p99 was 92 ms when gathering, 56 when forwarding, and 29 for 0.1.0 (one run each).

So the coordinator does both. It forwards while the client keeps up 8 MiB/s. If the client slows down, it closes the streams, and sends
everything again at the end. Gathering alone is the same code with `isSlow` always set.

**The goal of 150 ms is missed, and the tail is no better than 0.1.0's.** A contiguous record can be written only when its last byte is there,
and 8 MB then take 42 ms at 180 MiB/s. That buys half the device operations, and 740 MB/s instead of 350 to 490 at saturation
([Commit cycle](commit-cycle.md)). Writing a record of known length as it arrives would recover the time; it is not built.

## Memory

2,000 phones that send 8 MB each would hold 16 GB. Options for when memory runs short:

| Option | Outcome |
|---|---|
| Refuse | Fails uploads that are half done |
| Temporary files | Rejected on paper: a second kind of partial file, with its own space accounting and cleanup |
| **Stream early, from 1 MiB** | Chosen. It is the path of videos, and costs such a photo one more seek |

Downloads borrow a large buffer for each read while there is room, and otherwise use 32 KiB. The default limit became a third of the memory.

`test/slowclients` with 2,000 uploads and 5,000 downloads at 100 KB/s, each on a new HTTPS connection, for 32 s against one server in a cgroup of 16 GiB.
One machine, that server's data in memory. Fast clients made 120 requests/s to all three servers.

| | Slow transfers failed | Peak resident | Fast upload p99, idle → loaded | Fast read p99 |
|---|---|---|---|---|
| 0.1.0 | 157,454 of 160,576 | 1.0 GiB | 8 → 35 ms | 5 → 98 ms |
| 110bc8b | 0 of 7,958 | 4.4 GiB | 11 → 45 | 6 → 29 |
| 110bc8b | 0 of 10,043 | 4.2 GiB | 9 → 62 | 4 → 10 |

The fast clients' median rose by 3 to 25%, but **their p99 more than doubled, which misses the goal.** We did not find out how much of that is the wait for a
commit that they share with 200 MB/s of photos. With the server's data on a disk that other work saturated, p99 was 1,087 ms for uploads and 359 for reads, and nothing failed.
Through a gateway, 500 uploads and 2,000 downloads had no failure.

Two causes were found on the way:

- A server forced a collection whenever none had run for 5 s, taking that for idleness. With a heap of 3 GB none does, and each took 90 ms.
- With 256 KiB unsent for each download, the sockets of a 16 GiB machine held 251,000 pages, which is where Linux's default `tcp_mem` starts to restrict them. The bound is now 64 KiB.

On separate machines, before those two fixes, the same load failed: 7,400 of 15,400 transfers on 4 cores and 820 of 6,350 on 8. The logged failures were reset connections and timed-out dials.
The server used 1.5 of the 4 cores, and almost none was idle, since the tunnels run there too. That run was not repeated.

## A replica that falls behind

0.1.0 kept a window in memory and dropped a replica that left it, after probes to make sure that it dropped the right one.
Now each extent is acknowledged, which costs one round trip for 4 MiB. A replica never leaves the upload: what is no longer in memory is read back from
a replica that has written it. That removed the lag limits and their penalties.

A restarted replica starts again from the first byte. Keeping partial uploads across a restart would need names and an expiry for them. It may vote
because its earlier votes are fenced. Without that, gathering would have made rolling restarts worse, since the other replicas do not know of a
slow photo and cannot wait for it. That is still so until an upgrade from 0.1.0 is finalized.

| On real processes | Result |
|---|---|
| 5 GiB over HTTPS; each other replica is paused, and later killed, for 1 GiB | Saved |
| Rolling restart of six servers under uploads of 80 s | 0 of 368 failed |
| The same at a load average of 300, with metadata commits timing out | 218 of 552 failed |
| One disk at 20 operations/s and 10 MiB/s, 66 photos/s, separate machines; HTTPS, Go client, gateway | 0 of 2,970 failed; longest 420 ms |

## Hedging a photo

A hedge after twice the usual latency, as for small files, would double the traffic when the disks are saturated, and gain nothing: every coordinator waits for the
same two disks. So the client hedges when the coordinator misses pings that another replica answers. With 2 MiB files, a pause of 2 s and a kill, the longest
upload took 105 ms with the Go client, 106 through the gateway, and 717 with the client of 0.1.0 (one machine, one run each).

## Batching TLS records

`crypto/tls` makes a system call for each 16 KiB, and its writes were 18% of a profile. We expected batches of 128 KiB to save most of that. They saved little.
Server CPU for a MiB, in ms, alternating runs:

| | Batched | Not batched |
|---|---|---|
| Saturated uploads, separate machines | 11.1; 10.9; 10.5 | 11.6; 10.7; 10.5 |
| Uploads, one machine | 10.4; 11.5; 13.9 | 10.9; 12.9; 13.5 |
| Downloads of 2 MiB, one machine | 1.79; 1.66; 2.24 | 1.93; 2.16; 2.12 |

It stays for the downloads' median, on weak evidence. With TLS, an uploaded MiB is decrypted three times and encrypted twice, and user time doubles, from 2.0 to 2.6 ms to 4.3 to 5.9.
