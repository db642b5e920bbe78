# Timer slack

**Problem.** The Go runtime's monitor thread was a tenth of the servers' CPU in a profile of reads. It sleeps for 20 µs at a
time while a process makes system calls, and every node has one. Avoiding the calls that wake it gained nothing ([rpc.md](rpc.md)).

**Option.** Linux lets a sleep end late by the thread's timer slack, 50 µs by default. A larger slack slows the monitor down. It
also delays every other timer, and the handoff of a processor whose thread is in a blocking call, so latency might suffer.

Three rounds of 1 to 4 s on 32 cores, with the slack set for the servers only. The host was busy in the first round.

| Slack | 4 KiB reads over HTTP, per second | Their CPU, µs | Upload p99 at 40,000/s with as many reads, ms | One upload at a time, p50, ms |
|---|---|---|---|---|
| 50 µs | 133,196; 158,415; 164,104 | 124; 107; 105 | 3,234; 211; 56 | 3.7; 3.3; 3.3 |
| 300 µs | 131,471; 163,743; 163,976 | 109; 101; 102 | 168; 30; 38 | 3.7; 3.0; 2.9 |
| 1 ms | 127,320; 177,271; 174,961 | 110; 90; 91 | 581; 52; 29 | 3.8; 2.8; 3.3 |

**Decision.** 1 ms, in `smalti dev` and in the systemd units. It saved 12 to 16% of a read's CPU in every round, and the feared
cost in latency did not appear. The p99 at peak load is too noisy here to rank 300 µs against 1 ms.
It was not measured with one node per machine.

A node cannot set the slack for itself, because the monitor thread exists before `main` and only a privileged process may change
another thread's slack. A node that is started by hand, or from `cluster.json`, therefore runs with its parent's.
