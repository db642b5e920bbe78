# Limits of the import and the backup that stay

**Found by** a model that compared the manual's limits with the [guarantees](../../docs/guarantees.md).

## Requests that are sent directly to SeaweedFS

- **A delete returns if every old replica with the file loses it.** In one execution, a file is uploaded and deleted, and a power loss takes the tombstone. In the other, nobody deletes it.
  The old disks are equal, and SeaweedFS serves the file in both. Smalti has acknowledged neither request.
  **Failed attempt:** making each file a conflict that an unvacuumed replica lacks. That covers only a volume with several replicas, some of which never had the file.
  It refused ordinary failed uploads (`TestFailedUploadIsRefusedOnlyAfterAVacuum`), and failed `TestOneFlippedBitChangesNoFile`.
- **A later pass changes a file's content** only if SeaweedFS has acknowledged an overwrite of that id. The id then has two acknowledged contents, and keeping the first would lose the second. The promise Imported says so.
  After the cutover, this needs a replica that the operator has left writable with `--switch`, or made writable again.
- **The ETag of a compressed or chunked file changes at the cutover.** Its bytes do not. A download that resumes across the change fails, and never mixes contents.

## Backups

The guarantees describe one running cluster. None of these limits breaks one.

- **A file that is saved and deleted between two runs is in no backup.** It is deleted, so no promise covers it.
- **A restore undoes the deletes since the last backup, unless they are listed.** The backup is the same whether or not a client has deleted a file after it, and the site that knew is lost. So the restore needs `--accept-loss`.
- **`--deleted-since` saves too many files, and again in a repetition.** Each gets a new id, and the deleted id keeps its 404. An object returns only under an unused name, and only on that command.
- **Erased covers a file's bytes on running disks.** The keys and metadata of S3 objects are rows of the index, and a backup exists to outlast a delete. Freed blocks are the file system's, which gives no way to prove an overwrite.
