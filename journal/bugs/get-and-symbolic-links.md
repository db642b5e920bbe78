# `get` wrote to the wrong place after a symbolic link

A model tester of the commands and clients found the first case, and a search for the same mistake the second.

**Symptom.** `get -o` replaced a dangling link, although it follows any other. `get - -o link/../directory` replaced the existing files of another directory.

**Cause.** `os.Stat` reports a dangling link as absent. `filepath.Join` removes `..` as text.

**Fix.** `get -o` creates the link's target, and `get -` resolves its directory first.

**Tests.** `TestUnusualPaths`.

**Cost.** None.
