# What a wake-up costs

## The problem

At 200 uploads/s the five metadata nodes used 2.4 cores, and at 40,000/s on a saturated machine 2.0. CPU follows the
number of batches, not of requests, and every loop in the system starts its next batch as soon as it can.

A lone upload, counted from the nodes' metrics and `/proc/PID/io` at 200 uploads/s: 2 read rounds, 1.5 batches, 10.6 WAL
fsyncs (four other lanes skip, each through a majority) and 72 writes by the metadata nodes. On this virtual machine
that is about 150 µs of CPU for each write, of which little is our code: no Go function had 1% of the profile. The Go
runtime's monitor thread made 46% of all context switches.

## Tried

Clusters of 12 servers ran at the same time on one busy machine, so that they saw the same noise. CPU seconds in 6 s.

| Variant | Metadata nodes, 400 operations/s | Upload p99, ms | Metadata nodes, 8,200/s, two runs | Upload p99, ms |
|---|---|---|---|---|
| As committed | 17.4 | 10 | 21.6, 22.0 | 43, 31 |
| Skip after 60 ms instead of 5 | 16.5 | 191 | 20.2, 20.8 | 64, 52 |
| That, one read round and one batch in flight | 16.9 | 190 | 20.2, 20.6 | 45, 31 |

We had guessed that the skips were most of the cost. They are about 5%, and delaying them delays whatever waits for the
total order, so the code is unchanged.

A timer slack of 400 µs, which slows the monitor thread's 20 µs sleeps, did help at equal latency: at 8,200
operations/s the metadata nodes went from 35.5 and 36.2 to 32.5 and 33.3 CPU seconds, and the volume servers from 26.6
and 27.4 to 22.6 and 22.7.

## Later

[Proxy skips](proxy-skips.md) removed the skips' messages and fsyncs without delaying anything, and a busy node now sends a read round to
two peers ([log-speed.md](log-speed.md)). Accepts still go to all four: a commit would otherwise wait for the slowest of three disks.

Stack growth was 6% of the servers' CPU in a profile of the fault check. Growing each request's stack to 16 KiB before its first call
gained nothing in three alternating runs of 3 s through the Go client: reads cost 42, 43 and 47 µs before and 44, 48 and 44 after, and
deletes 81, 84 and 73 against 81, 83 and 80. It was not kept.

## Threads that follow the load

At 2,500 uploads/s, a gateway with one thread took half the CPU of one with eight. [An experiment](../experiments/adaptive-threads) adapts `GOMAXPROCS`: it halves after a second whose load would fill
at most 60% of half the threads, and returns in full after 20 ms at 85%. A gateway on eight cores of an otherwise idle machine, in alternating runs of 4 s:

| | Eight threads | Adaptive |
|---|---|---|
| 2,500 uploads/s of 4 KiB: CPU for each, µs | 363, 423, 352 | 303, 291, 168 |
| ... p99, ms | 3.7, 10.4, 3.4 | 9.8, 5.3, 3.2 |
| 60 photos/s, one run: CPU for each, ms | 3.2 | 2.7 |
| ... p99, ms | 27 | 42 |

The goal of 180 µs was met in one run of three. The likely cause in the others is a burst that restored all threads, after which the count needs 3 s to fall to one; the count was not recorded.
With few threads, small requests and photos wait behind each photo's checksum and encryption. A gain of at most half a core on an application host does not pay for a longer tail of the main job, so it is not in the product.
