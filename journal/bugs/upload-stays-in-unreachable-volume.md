# `Upload` never left an unreachable volume

**Found by** a model tester of the client. The client was cut off from three of seven servers, which the metadata nodes still reached. Every upload to a collection with a low rate failed.

**Cause.** Each new id was in the same active volume, and an assign could not ask for another.

**Fix.** For 10 s, the assigns of a class name the volumes that failed an upload as unavailable. The metadata node then prefers a standby volume. It creates none, so a client that reaches no replica of any volume of the collection still fails.

**Test.** `TestUploadAsksForAnotherVolumeThanTheUnreachableOne` and `TestAvoidedVolumeIsUsedOnlyWithoutAnother`.

**Cost.** A field in the assign, which release 0.4.0 ignores. Not measured.
