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

## Escaped and joined ids

**Found by** a model tester of the clients.

**Symptom.** The documented clean-up deleted 5 of 5 files whose ids were in a later column with the separator `\\/`, `\u002F`, `&#x2F;` or `%252C`, or were joined to a number by `cat`.

**Cause.** The search knew one level of escapes, and silently skipped other text.

**Fix.** `ls` indexes the random digits of the candidates (the MAC, or the cookie and the key's last digit), and looks up every offset of every run of hex digits in the lists.
The shared signature of a batch is not the one that `ls` prints, and `import --live-ids` has no candidates. For these two, `findPossibleIDs` decodes repeated escapes and tries every split of joined digits.
They still need a comma or a slash in one of those escapes.

**Rejected.** Adding every possible reading as an id. `ls` would refuse valid lists for a wrong cookie, and `13,...` would let `--live-ids` delete files of volume 3.

**Elsewhere.** `rm -`, `get -`, `restore --ids` and `--exclude` use only the first column. A row that `cat` has joined to the previous one is a later column to them: no reader can tell it from a path that is an id.

**Tests.** `TestExceptFindsAFileAfterAnySeparator`, `TestExceptFindsAnEscapedFileOfABatch`, `TestLiveIDsIncludeEscapedAndJoinedOnes`.

**Cost.** 9 bytes of memory for each candidate, and a binary search for each hex digit outside a plain first column. A false match keeps an orphan.

## Joined rows, and ids of a batch with a suffix

**Found by** a model tester of the fix above.

**Symptom.** `ls --except` listed a file of a shared-signature batch whose id was in `ID_800x600.jpg` or had another separator. `restore --exclude`, `rm -` and `get -` skipped a row that `cat` had joined to the previous one.

**Cause.** The digits after `_` had one reading, and only the first column was examined.

**Fix.** In later columns, `ls` tries every prefix of a batch index, after any separator without hex digits. The other commands refuse a column that ends with an id directly after a word, a closing quote or a byte order mark.

**Open.** A row that is joined to a number or to punctuation equals a row whose later column is another id or a path, which is allowed. An id of a batch without a separator is missed.
`import --live-ids` still needs a comma or a slash: a false reading there can restore a deleted file of the same batch.

**Tests.** `TestRowThatIsJoinedToThePreviousOneIsRefused`, `TestExceptFindsAFileOfABatchWithASuffixOrAnotherSeparator`. Expected failures: `TestRowThatIsJoinedToANumberIsNotSkipped`, `TestIDWithAnUnknownSeparatorProtectsItsFile`.

**Cost.** A path such as `thumb17,...` that ends with another file's id is refused. `ID_12` in a later column also keeps `ID_1` and `ID`.
