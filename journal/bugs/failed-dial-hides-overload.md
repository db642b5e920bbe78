# A failed dial hid another node's overload

Found by a model tester of the commands and clients.

**Symptom.** With one node down and the others overloaded, a call returned `ErrUnavailable` and "connection refused" in place of `ErrOverloaded`. Its first retries skipped the delay for overloads.

**Cause.** The last failure was reported, and a node that is down is tried last. Uploads and downloads over HTTP had the same mistake.

**Fix.** `rpc.KeepOverload` wraps both errors under the code `Overloaded`. The client still looks the replicas up again after a failed dial.

**Tests.** `TestFailedDialHidesNoOverloadAndRefreshesTheLocations`.

**Cost.** Such a call waits at least 100 ms before its retry, as in any overload.
