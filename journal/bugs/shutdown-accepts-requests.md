# A stopping server accepted downloads and then cut them

**Found by** a model tester of request histories.

**Symptom.** While a peer streamed a video to it, a volume server that got SIGTERM kept accepting requests. At `shutdown-timeout` it aborted them all, also those that had just begun.

**Cause.** The listener closed only after the service's drain, which waits for the transfers of peers.

**Fix.** Two seconds into a drain, new HTTP requests for the service get 503 and their connection closes. Health checks, metrics and RPC connections, which those transfers need, still work.

**Test.** `TestLongDrainRefusesNewRequests` (internal/node).

**Cost.** A direct HTTP caller that holds the stopping server's URL must use another replica sooner.
