# A metadata node without a majority accepted /submit

**Found by** `TestAsymmetricPartitions/node_reaches_one_peer` of `make test-privileged`, which also fails with 0.2.0.

**Symptom.** A metadata node that reached only one peer refused assigns and lookups, but answered `/submit` with 201. A majority had committed those files, so nothing was lost.

**Cause.** `/submit` uses the Go client, which got its id from the one reachable peer. That peer had a majority.

**Fix.** A metadata node runs a read round of its own before a `/submit`, as it does before an assign. Volume servers and gateways have no vote, and still use any metadata node.

**Test.** `TestSubmitAtAMetadataNodeNeedsItsOwnMajority` (internal/volumeserver), and the test above.

**Cost.** One read round for each `/submit` at a metadata node, not measured. Its callers get 503 when that round fails, and must use another node.
