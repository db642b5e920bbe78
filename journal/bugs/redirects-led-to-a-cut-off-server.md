# Redirects led to a server that was cut off from its peers

**Found by** a model tester of the core.

**Symptom.** Half of the deletes that followed a redirect got 503 at every repetition, although two replicas worked.

**Cause.** Lookups ordered the replicas by heartbeats alone, and every redirect takes the first.

**Fix.** A lookup lists a server that the status calls cut off after the other reachable ones.

**Test.** `TestRedirectedDeleteAvoidsAServerThatIsCutOffFromItsPeers`.

**Cost.** A map lookup for each replica. Not measured.
