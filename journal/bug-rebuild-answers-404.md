# A rebuild answered 404 for the files of absent servers

Found by a model tester of the documented limits.

**Symptom.** 20 of 20 saved files got 404, also after their servers had returned. The status was healthy, and called some of them "left from failed uploads".

**Cause.** Lookups took unknown volume ids for unused ones, and the rebuilt state did not record which volumes had two absent replicas.

**Fix.** Both get 503. A server reports the bytes that the metadata lacks, which fails `status --check`, and `ls --uncommitted` omits them. A second rebuild, or
`admin recover --declare-loss`, ends the doubt.

**Tests.** `TestRecoveryFromAnOutdatedReplicaListDeniesNoFileAndIsCompletedLater`.

**Cost.** Never-issued and long-dropped ids in those ranges get 503 too, until the declaration. The volume's flag needs cluster version 3.
