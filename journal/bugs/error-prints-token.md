# An error printed the token

**Found by** a model tester of the operator's tools.

**Symptom.** With a token file in UTF-16, a command exited with 5, and its error had the token.

**Cause.** The command sent the bytes as a header, and the server quoted the malformed line in its reply.

**Fix.** A token file is decoded by its byte order mark, and a token with a control character is refused before it is sent. A server no longer quotes a malformed header line.

**Test.** `TestTokenFileIsDecodedOrRefusedWithoutItsContent`, `TestRefusalOfAMalformedHeaderOmitsItsValue`.

**Cost.** None.
