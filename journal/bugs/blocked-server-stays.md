# A server that could not be called was never replaced, and a copy could displace it

**Found by** a model, from the limits of [an earlier fix](stalled-moves.md).

**Symptom.** The volumes of a server behind a firewall had two usable replicas until an operator stopped or drained it. A copy of its disk could register while it ran.

**Cause.** Its heartbeats said only that it was leaving. Each restarted the grace period, and a leaving server gives up its disks.

**Fix.** From cluster version 3 on, they also say that it cannot be called. Those count as silence for the grace period, and as a running server for a registration.
As for any outage, nothing is replaced while most servers are unreachable.

**Tests.** `TestServerThatCannotBeCalledIsReplaced`, and `TestCloneIsRefusedWhileTheOriginalCannotBeCalled` in `test/fencing`.

**Cost.** One field in such a heartbeat.
