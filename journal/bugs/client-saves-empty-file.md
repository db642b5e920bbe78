# The Go client confirmed an empty file

**Found by** a model tester of the commands and the Go client.

**Symptom.** A `Put` or `Upload` of an `*os.File`, repeated after `ErrUnavailable` as the manual allows, saved 0 of 500,000 bytes. A stream of over 8 MiB
whose `ContentLength` was 0 was saved as 0 bytes.

**Cause.** The client sought to the end to learn the size, and never sought back. A stated length of 0 was sent as the request's length, so the
server answered before the check for further bytes ran.

**Fix.** The offset of any `io.Seeker` is restored, and a `*bytes.Buffer`, which had the same fault, is emptied only on success. A length of 0 means unknown.

A reader that cannot seek is consumed by a failed call, as with `io.Copy`. The client cannot tell such a reader from a new one at the same address,
so the manual says to open it again.

**Tests.** `TestRepeatedCallSavesTheWholeContent`, `TestContentLengthOfZeroMeansUnknown`. The tests of the temporary file used a `*bytes.Buffer` as their stream, and now use a plain reader.

**Cost.** One more seek for each upload. A file's offset is no longer at its end after an upload.
