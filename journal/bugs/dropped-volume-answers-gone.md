# An upload to a dropped volume still got 410

**Found by** a model tester of request histories, after [the first fix](conflict-and-gone-without-evidence.md).

**Symptom.** A gateway, or a server just after the drop, answered 410 for an id that nobody had deleted.

**Cause.** The client turned a dropped volume into `ErrDeleted`. A server that had not learned of the drop believed the metadata nodes, which report all its ids as deleted.

**Fix.** The client returns `ErrSealed`. A server looks the volume up before it answers an upload with 410.

**Tests.** `TestErrorsHaveAKind`, `TestUploadIsNotReportedDeletedBeforeTheServerLearnsOfADrop`.

**Cost.** Each 410 takes a metadata call, and becomes 503 without a majority.
