# An S3 write without an answer replaced a later one

**Found by** a model's reading of the manual, which stated it as a limit. A test with a paused gateway then showed it.

**Symptom.** A PUT or DELETE timed out. Its caller wrote the key again at another gateway, and got a success. The first request then took effect.

**Cause.** The index applied a batch at most once, but at any time within its lease. A gateway also served a request for up to its stall timeout after the client had closed the connection.

**Fix.** A gateway sends no write to the index once its client has closed the connection. From cluster version 5 on, each write names the last sequence of the index that the gateway had received before that check.
Each name hashes to one of 65,536 fences, which also outlast a delete. The index refuses a write if another has passed its fence since that sequence, and the gateway repeats it while its client is still connected.
So a write that its caller has given up never follows one that began afterwards. Parts, buckets and access keys have fences too.
The oldest write that is refused twice reserves the fence, so faster gateways cannot starve it. That lasts 128 commands and twice as many as the write has waited, but at most 2 s of log time.
Meanwhile the index refuses the batches of gateways of 0.4.0 that would move that fence, and those repeat them after 20 ms.

**Failed attempts.** A reservation of 128 commands, which writes without a guard passed. A model tester showed that gateways of 0.4.0 then starved an upgraded one. It also ended before a distant gateway's write returned.

**Rejected.** A deadline in log time bounds the delay, but a client's retry arrives sooner than any deadline. The object's version is lost with a delete. To acknowledge an overtaken write without storing it is wrong after a conditional write.

**What remains.** A gateway does not tell a waiting client from one whose close has not reached it: behind a partition, or behind a proxy that keeps the request. A request's date has a resolution of 1 s on the client's clock.
Such a request is accepted for 15 minutes after its signature, or until its presigned URL expires, and can take effect after a later one. So can a conditional write whose condition holds again, as `If-None-Match: *` does after a delete.
Two checks are not built. An interim response, whose TCP acknowledgment the gateway awaits, would reveal a partition, though not such a proxy. The `amz-sdk-invocation-id` of AWS SDKs would reveal a request that follows its own retry.
A batch that has left its gateway lives until that gateway's next one, or until its lease expires.

**Tests.** `TestUnansweredWriteDoesNotReplaceALaterOne`, `TestDistantWriterSucceedsBesideWritersWithAndWithoutGuards` and `TestSlowWriterSucceedsBesideFastWritersOfTheSameName` in `internal/index/indexclient`, and `TestWriteThatWaitedAtAPausedGatewayDoesNotUndoALaterOne` in `test/s3`.

**Cost.** One more row and one system call for each write, and a second command for a write whose fence has moved, as with concurrent writers of one key. Not measured. An S3 client that closes its side of the connection before the reply gets 503 for a write.
