# A multipart object that was copied onto itself kept its ETag

**Found by** a model's comparison with Amazon S3, which documents that the ETag of an unencrypted object from CopyObject is the MD5 of its content.

**Symptom.** The ETag still ended with the number of parts, so a tool could not get an MD5 in that way.

**Cause.** Such a copy changes only the row, which had only the MD5 of the parts' MD5s.

**Fix.** From cluster version 5 on, the gateway reads the object, and the row gets its MD5 as the ETag, on the condition that its version is unchanged. Above 5 GiB, where Amazon S3 refuses the copy, the ETag stays.

**Failed attempts.** The copy rewrote the parts as one file. That failed above `max-file-size`, and needed free space.

**Test.** `TestMultipartObjectThatIsCopiedOntoItselfGetsItsMD5WithoutANewFile` in `internal/api/s3`.

**Cost.** The first such copy of an object reads it. Not measured. A gateway of 0.4.0 still reports the earlier ETag, which no condition of a write matches.
