# A slow `Put` got `ErrSealed`

Found by a model tester of the commands and clients.

**Symptom.** A `Put` of a stream of 3.3 MB in 80 s started right after its assign. Its volume filled, and it got `ErrSealed` with the stream consumed.

**Cause.** The client buffers 8 MiB before any replica knows of the upload, so the seal did not wait. By reading, the upload token could end in that time too.

**Fix.** While `Put` buffers, it announces the upload as a gateway does, from 1 s on and for up to 5 minutes. After 4 minutes it streams the content, if it has 512 KiB by then.
A slower stream stays buffered, since a replica could refuse it as too slow.

**Regression.** A model tester of the clients found that the rest of such a stream went only to the spool. With `SpoolLimit` -1, a pause of 35 s then failed a `Put` of 2 MB.
The spool now keeps the rest of the first 8 MiB in memory. Buffering on when the spool has no room was rejected: the token would end, and `$TMPDIR` can fail later.

**Tests.** `TestPutThatStreamsEarlyKeepsItsFirst8MiBWithoutASpool`, `TestPutAnnouncesAStreamThatItStillBuffers`, `TestPutStreamsSlowContentBeforeItsTokenEnds`.

**Cost.** One call in 5 s for each slow `Put`. A blocked reader delays a seal by up to 5 minutes.
