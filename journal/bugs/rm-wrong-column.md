# `rm -` deleted the file of another column

**Found by** a model tester of the commands and the Go client.

**Symptom.** With no fault, `rm -` deleted 45 of 50 originals that a list named only in its second column or in a comment, and exited with 0.
An argument with several lines deleted only the first file.

**Cause.** A line was trimmed, tabs included, before it was split, so an empty first cell made the second the first. Any text before `://` or the
first `/` was dropped as a scheme or a host.

**Fix.** The first column is cut before anything is trimmed, and only a real scheme and host are removed from it. A comma, semicolon or bar after the id is a
separator. Two ids without a tab between them are refused, since the line may be a row or a list. Errors have the line number. An argument with several lines is a list.

Two more ways to read a wrong id turned up in the same code: a line inside a quoted cell was read as a row, and after a read error the scanner returns
the incomplete last line, where `fid_12` becomes `fid_1`. Both now end the list.

**Rejected.** Reading the whole list before the first delete needs memory for billions of ids. `encoding/csv` cannot read an unquoted id, which has a comma.

**Tests.** `TestRowNamesOnlyTheFileOfItsFirstColumn`, `TestListEndsBeforeTextThatIsNotARow`, `TestListsOfIDsLoseNoFile`.

**Cost.** A list that is indented with tabs is refused. Lines that are more than a bare id pass through regular expressions; that time is unmeasured.
