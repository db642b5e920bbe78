# The clean-up of orphans deleted the chunks of known files

**Found by** a model tester of the operator's tools.

**Symptom.** With half of the volumes switched, `ls --except known-ids | rm -` made up to 5 of 12 videos impossible to import.

**Cause.** An application knows the id of a chunked file, but not those of its chunks. They were listed as orphans before their manifest, in another volume, was imported.

**Fix.** Until `finish-import`, with or without forwarding, `--except` lists no imported file, and says so. Afterwards each manifest is joined, and its chunks may go.

**Test.** The spellings of `TestSwitchedVolumes`.

**Cost.** Imported orphans keep their space until the import is finished.
