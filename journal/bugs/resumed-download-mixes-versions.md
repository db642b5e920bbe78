# A resumed download had the bytes of two versions

**Found by** a model tester of the import.

**Symptom.** A forwarded file was overwritten at SeaweedFS during its download, which then resumed. The gateway's complete 200 began with one version and ended with the other.

**Cause.** The Go client and the gateway assumed that files are immutable, and dropped the description of each later response.

**Fix.** Both compare its ETag and size with the first, and fail the read as unavailable. For a short id of SeaweedFS, the client takes the description from the response that has the content,
so a change before the first byte fails nothing.

**Elsewhere.** The volume server already compared its responses from the old cluster. Its relayed reads name the file of a part, which is immutable.

**Test.** The two overwrites in `TestMisleadingAnswersOfTheOldCluster`.

**Cost.** The download of a compressed or chunked file cannot resume across the switch, or at an old replica that compressed it differently.
