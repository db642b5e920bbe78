# `ls --except` missed an id that follows digits

**Found by** a model tester of the client. With volume ids of nine digits and two URLs on each line, `ls --except` listed the files of the second column as orphans, and `rm -` deleted them.

**Cause.** Matches of the id pattern did not overlap, so `9380/100000000` was read as an id and hid the real one. The last digits of an escape such as `%22` also became a part of the volume id.

**Fix.** `findIDs` searches again from a key that could be a volume id. After an escape it yields every volume id that the digits can end in; a surplus id only omits an orphan.

**Test.** `TestIDOfALaterColumnIsFoundAfterDigits`.

**Cost.** Not measured.
