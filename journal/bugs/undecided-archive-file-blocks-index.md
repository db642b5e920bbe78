# An undecided file of the archive blocked the index

**Found by** a model's reading of the comparison with the archive.

**Symptom.** The power failed within 0.4 s of an upload to the archive, and the metadata was rebuilt without a replica of that file. S3 and tus got 503 until that server returned, or its loss was accepted.

**Cause.** The file might have had commands that the log lacks, and the index read it only as a client does, which needs a proof of the saved content.

**Fix.** The comparison takes the name and the content from any replica's copy. An archiver uploads only committed commands, and one content for each id, so a copy proves them whether or not it was saved. The file stays outside every restore point.

**Rejected.** Ignoring the file: it may be the only evidence of a rollback.

**Test.** `TestUndecidedFileOfTheArchiveIsReadFromAnyCopy`.

**Cost.** Only a comparison that finds an unavailable file makes more calls. Not measured.
