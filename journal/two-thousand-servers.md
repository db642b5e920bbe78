# 2,000 servers in three zones

## The question

Do 2,000 volume servers, which all take uploads, hold 120,000 uploads/s beside 300,000 reads/s through gateways, with no failed upload, a p99.9 under 250 ms in each second after
a node, a rack or a zone fails or returns, and no upload over 1 s? If not, what grows with the number of servers?

One machine cannot answer it. At the site's rate little is batched, so an upload costs about 1 ms of CPU over all roles and a read about 0.4 ms: over 200 cores.
A ninth of the hosts first gives the CPU for each host, from which the full cluster is sized.

## Sizing

Virtual machines with tunnelled traffic (a round trip of 2 ms or more), TLS and tokens, files of 512 B to 4 KiB. Small files normally go to a few volumes, so these builds set `filesPerSecondPerVolume`
to 7, which spreads them as photos of 2.25 MB are spread. Nine volume hosts and five application hosts of four cores, one run each:

| Servers on a host, and their threads | Offered requests/s | Result | Volume hosts |
|---|---|---|---|
| 25, 2 threads | 46,700, the target for each server | 47% of the uploads failed; the application hosts were saturated too | 86 to 99% busy or stolen |
| 25, 2 threads | 20,000 | None failed; upload p50 61 ms, p99.9 233 ms | 81 to 92% |
| 12, 1 thread | 22,400, the target for each server | None failed; p50 39 ms, p99.9 289 ms | 53 to 75% |

The guess of 200 cores was five times too low for these machines. A volume server's profile is flat, with 28% in system calls and 16% in the scheduler; the servers took half of their hosts' busy time, and tunnels, loop devices and the kernel the rest.
So the question needs 162 volume hosts of four cores with 13 servers each, 64 application hosts of six cores, and five metadata hosts of eight.

## The second question

A zone's return stopped most requests for 8 to 13 s. Which calls saturate the metadata nodes then, and do bounds on them end it? That needs over 2,000 real servers, but fewer reads:
108 volume hosts with 20 servers each, and 32 application hosts.
