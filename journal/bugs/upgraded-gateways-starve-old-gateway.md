# Upgraded gateways starved one of 0.4.0

**Found by** a model tester of the fixes to S3.

**Symptom.** After the finalize, with 16 hot keys, 9 to 13% of the writes of a gateway of 0.4.0 to those keys got 503 after 10 s. With one hot key, none did.

**Cause.** Such a gateway's writes have no guard. One reserved fence refused their whole batch, and among many fences one was always reserved.

**Fix.** The index records the first refusal in the batch's result row. The batch then waits only for the reservations that precede it, as a write with a guard does, and moves its fences only to that sequence, so later reservations still hold.

**Failed attempts.** At first such writes passed every reservation, and starved the upgraded gateways.

**Test.** `TestWriterWithoutGuardsSucceedsBesideWritersOfManyNames` in `internal/index/indexclient`.

**Cost.** Two row writes for the first refusal of a batch. Not measured.
