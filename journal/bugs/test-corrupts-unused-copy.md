# A test corrupted an unused copy

**Found by** a model that ran `TestCorruptCopiesAreRepaired` on loaded cores. One run of ten timed out, and the scrub had logged no error.

**Cause.** In 2 of 48 runs, the stop of the server interrupted a compaction. If that has moved the files, two segments have each of them.
`corruptCopy` altered the first that it found, so the copy in use could stay intact. With that state forced, 3 of 3 runs timed out in the same way.
The data of the original run was not kept, so its cause is inferred.

**Fix.** The test was wrong. `corruptCopy` alters the file in every segment. Assertions, timing and workload are unchanged.

**Failed attempts.** A repair before the scrub was suspected. None of 78 runs showed one.

**Not changed.** By reading, the needless compaction starts because `GetStats` counts an append as garbage until it is synced. That costs only the copy.
