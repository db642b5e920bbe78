# An earlier state of the index made a private bucket public

**Found by** a model tester of the backup, by reading the code.

**Symptom.** With a damaged index, `restore --skip-damaged` loaded an earlier state, with the public flags and lifecycle rules of that time.

**Cause.** The load copied the rows of the buckets unchanged, and the warning named only deletes.

**Fix.** Such a load creates every bucket private and without a configuration, and says so.

**Test.** `TestEarlierIndexRestoresNoOutdatedBucketSettings`.

**Cost.** The operator sets the buckets' configuration again.
