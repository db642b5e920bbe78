# With an `assign` token, an abandoned private file was never deleted

**Found by** a model tester of the client. An upload failed in an outage of 30 s, and its committed file was still live after `Close`.

**Cause.** Before it repeats a delete, the client checks that the id still has its content. That read needed a token which an `assign` token cannot issue, and the error ended the loop. So did a refusal in the client's own queue.

**Fix.** The procedure `StatAbandoned` returns the size and the checksum to the holder of the abandon token. The loop also continues after an overload. A condition in `Abandon` was rejected, since a server of 0.4.0 would ignore it and delete unchecked.

**Test.** `TestAbandonedPrivateFileIsDeletedWithoutAReadToken` and `TestOnlyTheAbandonTokenOfAnIDAbandonsIt`.

**Cost.** One procedure. Not measured.
