# `put` of many photos saved nothing on a slow link

**Found by** a model tester of the commands and the Go client. No release has the bug.

**Symptom.** Of 20 photos of 6 MB at 20 Mbit/s, none was saved: `put` exited with 5 after 10 s.

**Cause.** Eight uploads shared the link and needed 19 s. The others waited in the send window for 10 s from the last success, and their failure ended the command.

**Fix.** A waiter stays until the uploads that were running when its timeout began have ended. Each of those is bounded by its own progress.
Waiting for as long as any upload runs would keep a long queue through an outage, far beyond `RetryTimeout`.

**Tests.** `TestPhotosWaitForUploadsThatOutlastTheRetryTimeout`, `TestPhotosDoNotWaitForASeriesOfFailedUploads`.

**Cost.** One more allocation for each upload of over 4 KiB; not measured.

This was not enough: see [the general fix](timeouts-ignore-the-link.md).
