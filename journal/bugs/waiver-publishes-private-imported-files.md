# A waiver made the forwarded files of a private collection public

- **Found by:** a model tester of upgrades and imports, by reading.
- **Symptom:** After the loss of the only import volume of a reserved id, and the waivers, its files were served without a token until the next pass.
- **Cause:** Only the state of the import had the class, and that state is stored in the import volumes.
- **Fix:** From cluster version 5 on, a private collection lists each reserved id that an importer opens for it. Its settings are on every disk. A lookup without a state, and each new state, take the class from there.
- **Test:** `TestForwardedFilesStayPrivateAfterTheLossOfTheirImportVolume` in `test/imports`.
- **Cost:** About 3 bytes for each such volume in the collection's settings, which every server stores again after the first pass over each. Not measured. A volume that release 0.4.0 opened is listed by its next pass.
