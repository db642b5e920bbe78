# Deletes kept a moved replica from being erased

**Found by** the model that tried to [limit the rate of its check](retired-target-trusts-corrupt-copies.md). No release has that check.

**How it showed.** With one delete a second and slow reads, a simulated retired target still had its replica after a minute, while the others read the volume again and again.
On real processes under deletes, the check of 382 MiB failed twice, and logged three deleted files as differing copies. With the fix it passed at once, and logged none.

**Cause.** The check lists the live files once. No replica has a digest for a file that is deleted afterwards, so that file looked like the last copy, and the whole pass was repeated.

**Fix.** Each file without a match is looked up, and skipped if it is deleted. That is the evidence on which a displaced copy is erased too. After a failed lookup, the file stays.

**Elsewhere.** An unverified original replica uses the same code. Repairs already ask whether a file that failed is deleted.

**Test.** `TestDeletesDoNotRestartTheComparisonOfARetiredTarget`.

**Cost.** One metadata call for each file without a match, and another if it is deleted.
