# `ls --except` listed known files as orphans

**Found by** a model tester of the commands and the Go client.

**Symptom.** With the flag given twice, the documented clean-up deleted 20 of 20 files of the first list. With several ids on a line, 10 to 19 of 20 known files were listed.

**Cause.** The flag held one value, and the last won. One id was taken from each line, and the rest was dropped unread.

**Fix.** The flag is a list. Every id in any column is omitted, and a line that `rm -` would refuse stops the command before it prints anything.
An empty list is refused too: `export | smalti ls --except - | smalti rm -` deleted every file when the export failed.

**Rejected.** Refusing every line with two ids would refuse `put`'s own output for a backup, whose paths are ids. Omitting one file too many only keeps an orphan.

**Elsewhere.** Other flags with one value still take the last one, which is how a script overrides a default. None of them protects files.

**Tests.** `TestExceptOmitsEveryIDOrRefusesTheList`, `TestListsOfIDsLoseNoFile`.

**Cost.** A script that passes an empty list on purpose must omit the flag.
