# A tus file joined two contents

**Found by** a model's reading of the manual, which stated it as a limit.

**Symptom.** Two clients sent different content to one upload URL. The loser got 409, resumed at the winner's offset, and was told of a file that started with the winner's bytes.

**Cause.** The gateway discarded the bytes of a request with an old offset, or of one that was overtaken, although they showed the difference. Clients resume after every 409.

**Fix.** Before it answers 409, the gateway compares those bytes with the parts or the finished file. If they differ, it answers 400, after which clients stop. The upload does not change, so the winner finishes it.
It compares only whole, aligned blocks of 4 KiB, a shorter last block together with the one before it, or the whole stored content. Otherwise the status would let the holder of the URL read a private file byte by byte.

**Rejected.** To terminate the upload would discard the winner's acknowledged bytes, and the protocol forbids a change by a request with a wrong offset.

**Failed attempt.** A model reviewer suggested that `HEAD` report one block less, so that every resumption resends stored bytes. A proxy gave a gateway that behavior, for tus-js-client 4.3.1 with 3 MiB in chunks of 1 MiB:

| Case | The whole offset | One block less |
|---|---|---|
| A stream, whose second `PATCH` gets one 503 | The right file | The upload fails: "cannot slice from position which we already seeked away" |
| Other content, which differs in the last stored byte | A joined file | Refused |
| Other content, which differs in the first byte | A joined file | A joined file |

A client may discard the bytes that a 204 has acknowledged. The protocol also gives a resource one current offset, so one of the two that the gateway would then report must get 409.
With any offset above 0, two contents that differ only below it cause the same requests, and the offset 0 ends resumption.

**What remains.** The upload has the bytes `aaaa`. In one execution its client, with the content `aaaabbbb`, resumes. In the other, a client with `bbbbbbbb` uses its URL.
Both send `HEAD`, and then `PATCH` with `Upload-Offset: 4` and `bbbb`, possibly from a new address. The first must get the file `aaaabbbb`, and the second must not. The protocol has no digest of the whole file, and `Upload-Checksum` covers only one request.
A resend also gets 409 if it covers no whole block.

**A gap in that fix.** A model tester of recorded histories resent other content while the volume servers were down. The failed comparison counted as equality, so the client got 409 and joined the file.
Clients also resume after 423 and 503, so a comparison that fails now gives 400. A client with the same content then stops too, although its upload can still be resumed.

**A regression of that.** A model tester of the fixes filled a gateway's `memory-limit` with slow uploads. The comparison got no memory in time, so equal content got 400.
It now waits as long as its request lasts, and four comparisons may run beyond the limit, with one segment each.
Four slow resends then held those, and delayed all others: 68 s in a test with five. The gateway now hashes up to 2 MiB of the body with SHA-256, and only then takes the memory to read and hash the stored range.
So no comparison waits for a client.

**Test.** `TestComparisonIsNotRefusedAtTheMemoryLimit` in `internal/api/tus`, `TestOnlyAResendOfTheStoredBytesMayResume`, `TestSlowResendsDelayNoOtherAtTheMemoryLimit`, `TestLongResendIsComparedInEveryRange` and `TestResendThatCannotBeComparedDoesNotResume` in `test/tus`.

**Cost.** A request with an old offset is read, and so are the stored bytes that it overlaps, before its 409. Both are hashed, and other content gets its 400 only at the end of a range. Not measured. The protocol prescribes 409 for every wrong offset.

## Revoked tokens

An upload's URL outlasts the revocation of the token that created it, as an assign's upload token does. That breaks no [guarantee](../../docs/guarantees.md), so it is unchanged.
The URL permits one file, whose length, collection and ttl were authorized before the revocation. It returns no content, and deletes no saved file.
