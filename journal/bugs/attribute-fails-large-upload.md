# A name or type failed only uploads of over 256 KiB

**Found by** a model tester of the commands and the Go client.

**Symptom.** A type with a control character, or a name of 6,004 bytes, was repaired for 256 KiB and failed an upload of one byte more.

**Cause.** Longer uploads use HTTP, and the client refused what a header cannot hold, or exceeded the limit on headers.

**Fix.** The client replaces those characters with ones that the server repairs in the same way, and removes the middle of a long value. The rules themselves stay in the server alone.

**Test.** `TestAttributesInAHeaderAreRepairedAsInAFrame`.

**Cost.** None.
