# The files of a lost import volume could not be imported again

- **Found by:** a model that reviewed the manual's limits.
- **Symptom:** After the cutover, an import volume without the map lost its three disks. Its files got 404 for good, although SeaweedFS still had them.
- **Cause:** A pass took the files for imported, and after the waiver for deleted.
- **Fix:** No delete reaches a volume whose disks are all declared lost, so until the waiver the metadata has exactly its deletes. A pass in that time saves its live files again, and names no lost file as superseded.
- **Not fixed:** Both cases are outside the fault model.
  - After a rebuild, the remaining disks are the same whether or not a client had deleted a lost file. Copying it could revive a deleted file.
  - If the map is lost, and SeaweedFS no longer has the volume, the remaining disks are the same for two imports that gave two files each other's keys. Only the map had the ids.
- **Test:** `TestPassCopiesTheFilesOfALostImportVolumeAgain` in `test/imports`.
- **Cost:** None without a loss.
