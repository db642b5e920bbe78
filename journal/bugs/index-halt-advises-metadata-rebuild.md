# A halted index node advised a rebuild of the metadata

**Found by** a model's review.

**Symptom.** The log of an index node, and the errors of its requests, said "this metadata node has halted", and advised `smalti admin recover`. That command does nothing for the index.

**Cause.** Both logs share their errors. Only the readiness check replaced the text.

**Fix.** The configuration of a log has its service's name and advice.

**Test.** `TestWritingGatewayDetectsARollbackOfUnarchivedWrites`.

**Cost.** None.
