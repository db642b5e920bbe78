# A bad sector failed all blocks of a shard's read

- **Found by** a model tester of erasure coding.
- **Symptom.** With one server down and bad sectors in different blocks of two shards, files got 503 and no shard was rebuilt, although each block could be decoded.
- **Cause.** A shard's server failed the whole call, of up to 256 blocks.
- **Fix.** It reads the blocks again one by one, without the page cache, and sends zeros for the unreadable ones. Those fail their checksum, and the caller decodes them. The same holds at the end of a truncated file.
- **Failed attempts.** None.
- **Test.** `TestStripeIsReadWithBadSectorsInDifferentBlocks`.
- **Cost.** One device read for each block of a failed read. Not measured.
