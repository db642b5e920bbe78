# A test of `go test ./...` needed root

**Found by** a model's run of the README's commands as an ordinary user on two cores. All other tests passed, in 26 minutes.

**Symptom.** `TestOnlyAReachableClientsDelayedWriteTakesEffect` failed with "operation not permitted".

**Cause.** It dropped a client's incoming packets with a socket filter, which that kernel refused without root. CI runs as root.

**Fix.** It sets `IP_MINTTL` to 255 instead.

**Test.** It passed ten times without root, and fails if the option is 0.

**Cost.** None.
