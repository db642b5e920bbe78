# A client can take a bad link for a failed node

**Found by** a model tester of the comparison of pings. Both cases are open.

**A long queue.** While another program kept a queue of 1 s to the volume servers full, 15 of 24 requests of an idle gateway or a new command failed; 0.2.0 failed 6 of 6.
The timeout of a dial grows only with samples from an open connection. Doubling it once dials to all replicas have timed out is untried.

**A stall.** When a link with 3% loss dropped all packets for 1.5 s, 14 of 20 long uploads were sent again; all were saved. No release has this case.
A node's silence includes the time in which the other nodes were silent too, so the connection that leaves TCP's backoff last is given up.
Resetting a node's prompt rounds at a silent one still gave 9 of 15. Adding the common silence to the required one is untried.

**Tests.** `TestNewClientConnectsThroughALongQueue` and `TestNodeThatRecoversLastFromAStallOfTheLinkIsNotLeft`, both expected failures.
