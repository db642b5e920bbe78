# The retries of long uploads ended too early or too late

**Found by** model testers of the Go client and of the gateway.

**Symptom.** An upload of 80 MB never left a volume with two cut-off replicas. Without a metadata majority, one was sent six times. A gateway's upload failed at the second
of two short faults 30 s apart. `Upload` outlasted its context while its source blocked.

**Cause.** One attempt sent the content to every replica, and the retry timeout started once, whatever progress followed. The source was read on the caller's goroutine.

**Fix.** An attempt ends with the first transfer that sent content. The next begins with an assign or a lookup, so nothing is sent without a majority, and `Upload` gets a new volume and token.
The timeout starts anew when a transfer gets further than any before, and allows three transfers otherwise; renewing it for resent bytes would retry forever.
A stream that cannot seek is read on another goroutine. The gateway opts out, since such a read could outlive the request's buffers.

**Tests.** `TestRetryTimeoutRestartsOnlyWhileTransfersGetFurther`, `TestLongUploadLeavesItsIDAfterAFailedTransfer`, `TestUploadEndsWithItsContextWhileItsSourceBlocks`.

**Cost.** One goroutine and one copy for each read of such a stream, if the context can end; unmeasured.
