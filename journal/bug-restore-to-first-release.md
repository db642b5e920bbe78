# Volume servers obeyed metadata that was restored to 0.1.0

Found by a model tester of the operator's tools.

**Symptom.** After the finalize, the metadata hosts were restored to their backup of 0.1.0, with its binary. Nothing halted, and 200 of 350 files were erased.

**Cause.** Only the metadata nodes checked positions, and 0.1.0 ignores them. A server accepted replies without one.

**Fix.** A server that has a position refuses such a reply. Until a reply has one again it sends only a probe, so it erases nothing, answers 503 and fails `/readyz`.

**What remains.** The processes of 0.1.0 still answer callers themselves: lookups of newer volumes got 404, and assigns succeeded and may repeat an id, to which no
upload succeeds. No later release takes part in those answers, and 0.1.0 has no message that halts it.

**Tests.** `TestMetadataThatChecksNoPositionIsRefused`.

**Cost.** One atomic load for each call.
