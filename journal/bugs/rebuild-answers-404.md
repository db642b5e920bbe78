# A rebuild answered 404 for the files of absent servers

Found by a model tester of the documented limits.

**Symptom.** 20 of 20 saved files got 404, also after their servers had returned. The status was healthy, and called some of them "left from failed uploads".

**Cause.** Lookups took unknown volume ids for unused ones, and the rebuilt state did not record which volumes had two absent replicas.

**Fix.** Both get 503. A server reports the bytes that the metadata lacks, which fails `status --check`, and `ls --uncommitted` omits them. A second rebuild, or
`admin recover --declare-loss`, ends the doubt.
A model tester of this fix saw a second rebuild with every disk demand `--accept-loss`: the absent replicas had been replaced, and were erased on their return with no record.
They now stay, emptied, until the doubt ends.

**Tests.** `TestRecoveryFromAnOutdatedReplicaListDeniesNoFileAndIsCompletedLater`, `TestRecoveryAfterTheReturnOfReplacedReplicasLacksNoFile`.

**Cost.** Never-issued and long-dropped ids in those ranges get 503 too, until the declaration. The volume's flag needs cluster version 3.
