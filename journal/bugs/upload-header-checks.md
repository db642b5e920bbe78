# Two checks of an upload used the wrong header

Found by a model tester of the commands and clients.

**Symptom.** A gzip body got 413 if its `Content-Length` exceeded `maxSize`, although its content did not. A form with a wrong `Content-MD5` got 201 if its part had a right one.

**Cause.** The size was checked before `Content-Encoding` was read. The part's checksum replaced the request's.

**Fix.** A gzip body may exceed the limit by 1 MiB, as a form may. Two different checksums get 400.

**Tests.** `TestSizeLimitAppliesAfterDecompression`, `TestChecksumsOfTheRequestAndThePartBothCount`.

**Cost.** None.
