# The last intact copy of a file was kept, but not used

**Found by** a model tester of the scheduler, as a lead after [that copy was no longer erased](retired-target-trusts-corrupt-copies.md).

**How it showed.** A rolled-back target returned with a file that was corrupt on every replica. It kept the content as a `displaced-` file, and reads of the file got 503 for good.

**Cause.** A repair read only from the volume's replicas.

**Fix.** A server offers its displaced copies to the replicas of their volumes every 30 s. A repair that no replica can supply reads an offered copy whose name has the saved digest.
Storage checks the result against the file's CRC-32C. A client's read never uses such a copy, since a plain file has no block checksums.

**Failed attempt.** Offering only `displaced-` files did not repair the tester's case: while one replica does not answer its comparison, a retired replica keeps its store. It now offers those copies too.

**Second case.** A displaced copy has no name, type or checksum, so one replica must have an intact record header. The unkeyed digest of a volume from release 0.1.0 cannot identify the content.
A retired target now keeps its store while no replica can identify its own copy of a file, and offers that file as committed: a replica that a move created takes no uploads. The repair takes the attributes
from it, unless a pin or a mark contradicts it or the key is disputed, and verifies the keyed digest. On real processes, both cases were repaired and the store was then erased; before, neither was repaired.
Until the repair, the target keeps its space and repeats its comparison every 5 s. The offer has one more field.

**What remains.** If the last intact header is damaged after the target has erased its store, and before the repair, the operator has only the plain file.

**Tests.** `TestRetiredTargetSuppliesAFileThatNoReplicaIdentifies` and `TestCorruptCopiesAreRepairedFromARetiredTarget`. The latter also checks that the copy can be removed afterwards: a file that is opened through the disk's guard must otherwise stay.

**Cost.** One more metadata call and three messages for each displaced copy in 30 s.
