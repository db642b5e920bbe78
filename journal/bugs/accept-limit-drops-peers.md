# The accept limit kept nodes and health checks from connecting

**Found by** a model tester of [the accept limit](reconnections-sustain-overload.md). It is partly fixed.

**Symptom.** One HTTPS client with 4,000 workers and a timeout of 500 ms, against unprivileged nodes that shared one core. 4 to 47% of health checks failed, and `status --check` failed up to 22 of 22 times.

**Cause.** The limit shortens the backlog of the only listener, so the kernel drops the SYNs of all callers. It started while the listen queue still had room.

**Fix.** A volume server starts a limit only if its listen queue is full, and nine in ten accepted connections have no client left.
With that condition, no health check failed in six of seven runs, and `status --check` failed 0 to 3 times. In the seventh the limit started, and half of the health checks failed.

**Failed attempts.** Other work shared the machine in all runs.

- The same condition at metadata nodes. No health check failed, against 24 of 108. But 5 and 134 of about 215 assigns through haproxy failed, against none, and haproxy still marked nodes as down.
- No limit. With callers that hedge without a bound, 12 and 35% of health checks failed, against 67 to 78%. But all uploads stopped, also after the overload, which is worse.

**What remains.** During a limit, which starts as early as before at other nodes, new connections of all callers are dropped.
Without a limit, health checks also fail beside a client with 4,000 workers and a timeout of 60 s. `overdueFilter` refuses a health check with the backlog that it is in,
but that is not the whole cause: 15 of 109 still failed with an exemption, which was not kept.

**Tests.** `TestVolumeServerLimitsAcceptsOnlyWithAFullQueueOfAbandonedConnections`. Expected failures: `TestHealthCheckConnectsDuringAnAcceptLimit` and `TestHealthCheckIsServedInABacklogOfOverdueHandshakes`.

**Cost.** Without a limit, the reconnecting client gets almost no answers from a volume server, as before the limit existed.
