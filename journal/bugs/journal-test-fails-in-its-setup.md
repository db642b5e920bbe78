# A test of the retained journal fails rarely in its setup

**Found by** `TestFailedUploadIsNotServedFromARetainedJournal`, in 3 of about 2,800 runs.

**Cause.** The test needs a failed upload that only the journal has. A trace showed the journal syncing its logs 0.1 ms after that upload, as it must before it reuses or removes its ring. The product is right.

**Fix.** The setup repeats the upload with a new id in that case. The assertions are unchanged. It then passed 1,273 of 1,273 runs.
