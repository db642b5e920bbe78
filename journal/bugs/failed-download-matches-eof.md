# A failed download matched `io.EOF`

**Found by** a model tester of the commands and the Go client.

**Symptom.** With all replicas down behind TCP proxies, 10 of 10 truncated downloads ended with an error for which `errors.Is(err, io.EOF)` held.

**Cause.** The error of the TLS handshake was wrapped all the way to the caller.

**Fix.** The one function that exports errors keeps only the text of a connection's `io.EOF`. It does the same for `io.ErrUnexpectedEOF`, which callers of `io.ReadFull` take for a short last block.

**Test.** `TestClosedConnectionIsNotTheEndOfAFile`.

**Cost.** None.
