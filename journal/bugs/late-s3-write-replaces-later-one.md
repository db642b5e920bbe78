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

**Hidden closes.** A model reviewer showed that a gateway can know more when a partition or a proxy hides the close.

- The index remembers each retry of an SDK, by `amz-sdk-invocation-id` and `amz-sdk-request`, during about a million later ones. It refuses the earlier attempts of that write.
- A gateway sends a write only within 0.5 s of evidence that its client waits. Arrived bytes count if the signed date is within 2 s, or the connection was idle for under 0.5 s.
  Otherwise it sends the next byte of `HTTP/1.1 `, and waits for TCP's acknowledgment, which a closed or unreachable socket never sends. A write that needs a tenth probe gets 503.
  An interim response would do the same, but HTTP/1.0 has none, and some proxies take an unrequested one for the final response.

**What remains.** These pairs of executions give every node the same bytes at the same times. In both, a write B with the signed date 10:00:05 is applied at 10:00:05, and a request A for the same key arrives at 10:00:10 from a proxy, which acknowledges probes.

| A has | Execution that must refuse A | Execution that must apply A |
|---|---|---|
| The date 10:00:00, and no retry that has arrived | Its caller gave up and sent B, while the proxy kept A | Another host with the same access key, whose clock is 10 s slow, has just sent A |
| A presigned URL of 10:00:00 | The same | A browser has just used the URL |

So the date can ask for a probe, but cannot refuse a write: S3 permits 15 minutes of skew. Such a request lives for 15 minutes after its signature, or until its presigned URL expires.
Behind a partition, a later write can still be replaced if it began within 0.5 s of that evidence, or within 2 s of the signed date of a request that was itself delayed.
A batch that has left its gateway lives until that gateway's next one, or until its lease expires; its fence protects later writes.

**Tests.** `TestUnansweredWriteDoesNotReplaceALaterOne`, `TestDistantWriterSucceedsBesideWritersWithAndWithoutGuards` and `TestSlowWriterSucceedsBesideFastWritersOfTheSameName` in `internal/index/indexclient`, and `TestWriteThatWaitedAtAPausedGatewayDoesNotUndoALaterOne`, `TestAttemptThatAProxyHasDelayedDoesNotFollowItsRetry` and `TestOnlyAReachableClientsDelayedWriteTakesEffect` in `test/s3`.

**Cost.** One more row and two system calls for each write, a row read for each write of an SDK, and a second command for a write whose fence has moved, as with concurrent writers of one key.
A probe takes a round trip and the client's delayed acknowledgment. Remembered retries take up to 30 MB, by calculation. Not measured. An S3 client that closes its side of the connection before the reply gets 503 for a write.

**Left to try,** as a second model's review found by reading. A write that is signed in headers may get a retryable 503, after which a slow client signs again. So the index could refuse one whose signed date precedes that of the key's last write, at a cost under clock skew. The argument above holds only for presigned URLs, and within one second.
