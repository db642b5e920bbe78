# A server with replicas was reported as drained

**Found by** model testers of the status page, of replication and of the operator's tools.

**Symptom.** After the drain of one disk, the status called the whole server "drained". `admin drain ADDRESS` printed "Done." at once, with every replica left, if a stopped server had once had that address.

**Cause.** The status looked only at the drain's remaining count. The metadata node drained the last server with the address, and the command watched the first.

**Fix.** The status says "1 disk drained". The command follows, by id, every draining server that its argument names, so a change of address does not lose it either.
Elsewhere: `admin move` follows its source by replica id, and `admin remove-server ADDRESS` chooses a stopped server over the running one.

**Tests.** `TestEachFaultOfAServerIsNamed` in `internal/statuspage`, and `internal/cli/admin_jobs_test.go`.

**Cost.** None.
