# The gateway

**Problem.** Failover was invisible only to the Go client. Sixteen blocking Python workers behind nginx or HAProxy saved nothing for 1.6 s of a metadata
node's 2 s pause, because each soon waited for that node. A proxy can retry after a timeout, but cannot hedge, and knows nothing about replicas.

**Design.** The Go client behind the HTTP API, on each application host. The volume server's parsing and replies moved to `blobapi`, over a backend interface
of four methods. `/submit` at every node uses the gateway's upload code, which replaced a second client with a fixed hedge delay of 100 ms.

## Tokens

| Option | Why not |
|---|---|
| Give the gateway the token key | Every application host could then issue admin tokens |
| One client for each caller's token | A role belongs to a connection, so each token needs connections to 600 servers, and random tokens cause handshakes |
| Never lend the gateway's token | SeaweedFS's clients send none with an assign |
| Lend to every loopback connection | A local reverse proxy, or a page in a local browser, would have it |

So a metadata node verifies a caller's token, the result is kept for 5 s, and the gateway acts with its own. It lends that only to a loopback request without
signs of a proxy or a browser. nginx's default `proxy_pass` adds no header and rewrites `Host` to the upstream's address; in version 1.22 its HTTP/1.0 is the only sign.
Node's `fetch` sends `Sec-Fetch-Mode`, so only `Sec-Fetch-Site` counts as a browser. A proxy can be configured to leave no sign, hence `--require-token`.

## Buffering

Hedging needs the whole content, so up to 8 MiB is buffered. The first version did so for as long as the sender took. But a routine seal waits only for uploads that
a replica knows of, so a slow upload that began in time could have found its volume sealed. The gateway now switches to streaming before the id expires, and when memory is short.
A form of 1 GiB, uploaded and read back, left its peak resident memory at 56 MiB.

With the client's retries, `/submit` at a node without a majority took 2.6 to 4.3 s to fail. A shorter retry timeout would not do, since two attempts alone take 1.4 s. A slow submit now probes
for a majority, and was refused after 0.79 s. The gateway keeps retrying for 10 s, because its callers have no retry of their own.

## Blocking clients through faults

`make test-http-clients`, three runs on 16 cores of a busy machine, with TLS between the nodes and data in memory. Each language has 16 workers with no timeout and no retry, and all run at once.
The faults last 2 s each: a pause, a silent kill, a partition and a kill of two metadata nodes, then a pause and a kill of a volume server. No upload failed.

| Longest assign and upload, ms | Python (`urllib`) | Node.js (`fetch`) | Java (`HttpClient`) |
|---|---|---|---|
| 20 KB, 200 a second each | 35, 38, 40 | 35, 36, 62 | 35, 46, 56 |
| 2 MiB, 16 a second each | 110, 129, 41 | 37, 150, 116 | 112, 149, 51 |

## CPU

The target was 80 µs for an assign and a 4 KiB upload, and it is missed. The gateway and `smalti bench --protocol http` of 0.1.0 shared a virtual machine with 8 cores; 5 metadata nodes and
12 volume servers ran on four others, with TLS. The figures are the gateway's user and system time over 3 s.

| Uploads a second | 8 threads (default), µs | Variants, µs |
|---|---|---|
| 2,500 | 373, 399, 419 | 1 thread: 242 |
| 10,000 | 213, 213, 215 | Timer slack of 1 ms, as in the systemd unit: 180. 2 threads: 150. 1 thread, saturated: 98, 91, 105 |
| 29,000, a closed loop of 1,024 | 104, 102, 105 | |
| 40,000 offered, which this setup did not sustain | 122, 119, 114 | 3 threads: 89 |

An upload needs three writes and three reads of sockets: two exchanges with the caller, and one with a volume server. In a profile on another machine, at 20,000 a second on 2 threads and 79 µs, system calls
took 45%, the writes alone 36%. Encryption took 3%, allocation 4%, JSON 1%, and none of our functions 1% by itself. So the floor is about 36 µs, and all that exceeds 80 to 100 µs is the cost of waking idle threads.

Following the load with `GOMAXPROCS` would recover much of that. We did not build it: at 10,000 a second on one busy machine, 6, 2 and 1 threads cost 210, 147 and 100 µs, with a p99.9 of 8, 14 and 30 ms (one run each),
and the tail is what the gateway is for. `--threads` offers that trade. An event loop that batches the writes of many connections in one system call is untried.
