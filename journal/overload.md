# Past capacity

## Problem

The goal is 80% of the peak throughput at twice the saturating load. The first design had only a memory limit on the
servers, and we expected that to be enough. In an open loop at twice the peak, almost no upload succeeded after the first
second, while the servers stayed far below the limit and refused almost nothing.

The queue was not in the servers. It was in the client's send buffers and the sockets. Once it was longer than the hedge
delay, every upload was sent to all three replicas; once it was longer than the timeout, all work was for callers that had
left; and each abandoned id then cost a delete.

## Options

| Option | Outcome |
|---|---|
| Only refuse at the server | Rejected on paper for the Go client: the server cannot see that queue, and each refusal is retried with its content. |
| A limit in the client, newest call first | Rejected on paper: a closed loop with many goroutines would starve its oldest calls. |
| A limit in the client that fails calls after a short wait | Rejected on paper: the same loop would get errors from a healthy cluster. |
| **A limit in the client that follows latency, oldest first, and does not send a call that cannot meet its deadline** | Chosen: `client/limiter.go`. |
| **503 at a server with 512 small uploads in progress whose last one took over 250 ms** | Added for HTTP clients. |

## Measurements

Three metadata nodes and three volume servers on one core and a RAM disk, on a machine that was busy with other work, so the
peaks vary. 1 KiB uploads with a 1 s timeout. Each row is a new cluster: a closed loop finds the peak, then an open loop runs
at twice that for 5 s. The versions alternated. The figure is the mean of the last four seconds.

| Client | Without both changes: peak, at 2x (uploads/s) | With them |
|---|---|---|
| Go | 18,900, **0** | 18,000, **22,400** |
| | 18,800, **0** | 21,700, **19,000** |
| | 20,300, **0** | 15,300, **23,600** |
| HTTP | 5,900, **4,400** (74%) | 7,900, **4,400** (55%) |
| | 8,700, **4,500** (52%) | 8,200, **5,900** (72%) |
| | 6,200, **4,600** (75%) | 6,100, **5,300** (87%) |

The Go client meets the goal; it can exceed its own peak because batches are larger with more calls in flight. Plain HTTP
does not. The server's refusal, the only change that affects it, is worth about 15% at most, which is within this noise. A
refused HTTP upload still costs an assign, the reading of its request and a reply, and one that times out costs a new
connection, all on the cores that the accepted ones need. Refusing at the assign would save part of that, and was not tried.

## The limiter's own collapse

The trials above ran on one core. On 32 idle cores, at 200,000 uploads/s against a peak of 108,000, the Go client saved
163, 0 and 0 a second while most cores idled. We first blamed the load generator's limit on calls in flight; raising it
changed nothing. With over 100,000 callers, those that waited and retried held up the limiter's mutex, which a call also
needs to end. Callers past 20,480 are now refused by an atomic counter, and wait the longest backoff before they retry:
80,535, 93,726 and 94,519 a second in alternating runs of 3 s. The two changes were not measured separately.
