# A read fault hid an upload whose commit was lost

**Found by** a model that fixed [the same mistake in the rebuild](recovery-takes-read-fault-for-absence.md), and reproduced in the simulated cluster only.

**Symptom.** All nodes lost power, and the metadata disks lost the commit of a saved file. Its copies were unreadable for the first 3 s after the restart. The file still got 404 once they were readable.

**Cause.** Each replica searched for interrupted uploads once, in a listing that omits records with an unreadable header. The repair then released the unscanned range, since the metadata listed no file that the replica lacked.

**Fix.** The search repeats the uploads that it finds, and runs again each second while a header is unreadable or a journal is retained. In a volume that was open at a restart of a majority, an unscanned range stays until the seal.
The repeated search alone did not pass the test.

**Also examined.** A peer that cannot read its copy returns no digest, but its own search then continues. After the seal nothing is committed, so a fault that outlasts it leaves the file as after any undetected restore of the metadata.

**Test.** `TestUploadWhoseCommitWasLostIsRepeatedAfterAReadFault`.

**Cost.** Until that seal, such a replica reads the bad range every second and takes no upload. Not measured.
