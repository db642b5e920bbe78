# A client can take a bad link for a failed node

**Found by** a model tester of the comparison of pings.

**A long queue.** While another program kept a queue of 1 s to the volume servers full, 15 of 24 requests of an idle gateway or a new command failed; 0.2.0 failed 6 of 6.
The timeout of a dial grew only with samples from an open connection. Now a timeout starts a background connect of up to 5 s, which supplies the sample, and at most 400 ms count as distance.
Behind a full `tbf` queue of 1 s, `put` failed 3 of 3 times before, and succeeded 3 of 3 times after, in 11 to 25 s. The cost is one pending connect for each dead host.

**A stall.** When a link with 3% loss dropped all packets for 1.5 s, 14 of 20 long uploads were sent again; all were saved. No release has this case.
A node's silence included the time in which the other nodes were silent too, so the connection that leaves TCP's backoff last was given up.
Resetting a node's prompt rounds at a silent one still gave 9 of 15. Now a node that shared the silence is no evidence for twice its length, and pings end an upload only if another replica answers promptly.
This case was not rerun on real processes, and the timeout from the link estimate can still end such an upload.

**Tests.** `TestNewClientConnectsThroughALongQueue` and `TestNodeThatRecoversLastFromAStallOfTheLinkIsNotLeft`. `TestCongestedLinkNeitherFailsNorRepeatsAnUpload` has its prompt nodes again.

**Open.** On a congested link a silent node is left late, which breaks the promise of one second. `TestSilentNodeIsLeftWithinASecondOnACongestedLink` is an expected failure. Scaling the limit of a prompt ping by the measured queue is untried.
