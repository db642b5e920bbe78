# A caller's pool stayed collapsed after an outage

**Found by** a model tester of outages. With `net/http` and `MaxConnsPerHost`, uploads through a gateway kept failing for all 12 s after a partition had healed, in about a third of the runs.

**Cause.** Each request got its connection just before its deadline, expired and closed it, and the reconnects used up the caller's CPU. The refusals that empty such a queue started only if the gateway itself was short of CPU. It used 0.3 to 0.8 of its core.

**Fix.** The gateway also refuses, on new connections only, while one request in eight is closed by its client before a prompt answer (`internal/net/admission/expired.go`). A reset tells such a client from one that has closed only its own side. A threshold of one in three was missed in many windows of a collapse. No refusal helps a caller that lacks the CPU for its load without any fault.

**Test.** `TestIdleNodeRefusesNewConnectionsWhileLocalRequestsExpire`.

**Cost.** A system call for each connection of a gateway without TLS; not measured. A local program that keeps causing such a collapse also gets the new connections of others refused.
