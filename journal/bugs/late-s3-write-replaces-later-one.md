# An S3 write without an answer replaced a later one

**Found by** a model's reading of the manual, which stated it as a limit. A test with a paused gateway then showed it.

**Symptom.** A PUT or DELETE timed out. Its caller wrote the key again at another gateway, and got a success. The first request then took effect.

**Cause.** The index applied a batch at most once, but at any time within its lease. A gateway also served a request for up to its stall timeout after the client had closed the connection.

**Fix.** A gateway sends no write to the index once its client has closed the connection. From cluster version 5 on, each write names the last sequence of the index that the gateway had received before that check.
Each name hashes to one of 65,536 fences, which also outlast a delete. The index refuses a write if another of that name, or of [five other names](bulk-deletes-collapse-index.md), has passed its fence since that sequence, and the gateway repeats it while its client is still connected.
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

**Signed dates.** A second model reviewer noticed that a request which is signed in its headers may get 503, since its client signs it again.
Each fence keeps the latest signed dates of 16 objects or parts. The index refuses a write with an earlier date if it is over 5 s late, not counting the transfer of its body.
That alone would starve a client with a slow clock beside any other writer of the key. So the index also keeps the refusal, and passes a later attempt of the same call that was at most 2 s less late when it reached its gateway.
A live client's attempts are equally late. Those that a proxy releases together are not, unless they were signed within 2 s.

At first a refusal belonged to a key and a content. A model tester of that fix showed two faults. Each attempt of a DeleteObjects from a slow clock met newly written keys, so 8 of 8 calls failed.
And one refused DELETE let the kept DELETE of another call pass. Now a refusal belongs to the call: its access key, method, target, content and `amz-sdk-invocation-id`.
The next tester showed that rclone then never passed, since it repeats an upload as a new invocation. A PUT with `Content-MD5` is therefore identified without that id (`TestLateUploadWithADigestPassesInASecondInvocation`). With a clock 60 s slow, rclone passed with its eighth PUT.

With boto3 1.43, kept PUTs, three kept attempts of one PUT and a kept DELETE all got 503. Ten writers, nine of them on one key, with clocks from 10 minutes slow to 5 minutes fast, had no failure in 1,341 writes; 100 took a second attempt.
So did the AWS CLI's single and multipart uploads and its delete, with a clock 5 minutes slow.

**Buckets and short delays.** A model's review noticed that no pair below covered these two.

- A late lifecycle rule could follow its own delete, and expire objects. The creation, the settings and the delete of a bucket now share one signed date, in the fence that the bucket's name selects, so it outlasts the bucket.
  A CreateBucket of an existing bucket is never refused, since it changes nothing.
- A request with a proxy's header is late if it arrives over 2 s after its date. Its time in the gateway does not count. Such a refusal lets no attempt pass that is over 7 s late.
  For all requests, that bound would refuse direct clients whose clocks are 1 to 5 s slow.

**What remains.** These pairs of executions give every node the same bytes at the same times. In each, a write B is applied, and then a request A for the same key arrives from a proxy, which acknowledges probes.

| A has | Execution that must refuse A | Execution that must apply A |
|---|---|---|
| A presigned URL or a form | Its caller gave up and sent B, while the proxy kept A | A browser has just used the URL |
| The date of B | The same, within one second | Another thread has just sent A, or a host with a slow clock has written twice |
| A date 1.9 s before its arrival | The proxy has kept A for 1.5 s | A was signed at the end of a second, and took 1 s |
| A date 4 s before its arrival, and no header of a proxy | The proxy has kept A for 4 s | A host whose clock is 4 s slow has just sent A, without retries |
| An earlier attempt that was refused, and the same delay of 60 s | The proxy delays every attempt by 60 s | A host whose clock is 60 s slow has repeated the write |
| An earlier attempt that was just refused, and was signed up to 2 s before | Its client has a timeout of 0.5 s, and the proxy releases both after 10 s | A host whose clock is 10 s slow has repeated the write at once; dates have a resolution of 1 s |
| No `amz-sdk-invocation-id`, and an equal request that was refused with the same delay | The proxy has kept two calls | A host with a slow clock has repeated one call |
| A body whose end is late | The proxy has kept that end | The client's link is slow |

A retry that is later than its refused attempt passes too, since a proxy that buffers uploads delays each by a different time.
To delay the 503 by over 2 s would separate attempts that arrive at once, but not those of a proxy that waits for each response. It would add that time to the writes of slow clocks, and was not tried.

A write is also not refused after about a million later writes, or if its clock is ahead by its delay.
Behind a partition, a later write can still be replaced if it began within 0.5 s of that evidence, or within 2 s of the signed date of a request that was itself delayed.
A batch that has left its gateway lives until that gateway's next one, or until its lease expires; its fence protects later writes.

**Tests.** `TestUnansweredWriteDoesNotReplaceALaterOne`, `TestDistantWriterSucceedsBesideWritersWithAndWithoutGuards` and `TestSlowWriterSucceedsBesideFastWritersOfTheSameName` in `internal/index/indexclient`, and `TestWriteThatWaitedAtAPausedGatewayDoesNotUndoALaterOne`, `TestAttemptThatAProxyHasDelayedDoesNotFollowItsRetry`, `TestOnlyAReachableClientsDelayedWriteTakesEffect`, `TestDeleteObjectsWithASlowClockPassesInItsSecondAttempt`, `TestRefusalOfALateWriteDoesNotLetAnotherCallPass`, `TestLateLifecycleRuleDoesNotReplaceItsDelete`, `TestWriteWithAProxyHeaderIsLateAfterTwoSeconds` and `TestLateWriteReplacesALaterOneOnlyIfItsClientRepeatsIt` in `test/s3`. `TestLateWriteThatWasSignedEarlierNeedsAnotherAttempt`, `TestLateBucketChangeThatWasSignedEarlierNeedsAnotherAttempt` and `TestProxiedWriteIsLateAfterTwoSeconds` in `internal/index/names`.

**Cost.** One more row and two system calls for each write, a row read for each write of an SDK, and a second command for a write whose fence has moved, as with concurrent writers of one key.
A probe takes a round trip and the client's delayed acknowledgment. Remembered retries take up to 30 MB, by calculation. Not measured. An S3 client that closes its side of the connection before the reply gets 503 for a write.
The dates add up to 130 bytes to the fence that each write saves. A client whose clock is over 5 s slow, or whose upload a proxy buffers for that long, sends a write twice if another client has just written its key or changed its bucket. Behind a proxy that identifies itself, that begins between 1 and 2 s.
A program that disables its SDK's retries and repeats the call itself gets 503 until its clock reaches the date of the key's last write.
