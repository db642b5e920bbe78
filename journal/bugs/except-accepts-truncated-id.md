# `ls --except` accepted a truncated id

**Found by** a model tester of the commands and the Go client.

**Symptom.** 46 of 50 lists with one id that lacked its last character were accepted, and the clean-up deleted those files.

**Cause.** The id was parsed as one of SeaweedFS, printed without its leading zeros, and parsed again as another key.

**Fix.** It is parsed once, and an id with leading zeros and too few digits is refused in any column. Some truncated ids are valid spellings of other keys all the same, so a list's last id is looked up if it has fewer than 24 digits,
and the cookies of imported ids are compared with the map before anything is printed. The command has no volume secrets, so it cannot verify each signature.

**Failed attempts.** The first rule refused `put`'s own output for the path `scans/2024/00000001`. The second looked only at the start of a column, and so accepted five spellings of a cut-off id again.
A numbered path and such an id can be the same text. But a list that was cut off has no final line break, so its last column is now looked up or refused.

**Tests.** `TestExceptRefusesAListThatEndsInsideAnID`, `TestListsOfIDsLoseNoFile`, `TestListRefusesAnImportedIDWithAWrongCookie`.

**Cost.** Each imported volume's map is read twice, and each imported id in the list takes 12 bytes in place of 8.
