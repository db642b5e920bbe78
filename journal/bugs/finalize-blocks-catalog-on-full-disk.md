# A finalize blocked the catalog of a full disk

Suspected by a model tester of the commit marks, and reproduced with 800 volumes of 0.2.0. No release had it.

**Symptom.** After the finalize, every sync of the catalogs failed until space was freed. Deletes of stored files still got 202.

**Cause.** Each [earlier volume](earlier-volumes-lack-marks.md) got `KeepsMarks` at once. Their entries exceeded the catalog's reserve, and every later sync included them.

**Fix.** `KeepMarks` first extends the file by the size of those entries. If that fails it changes nothing, and is retried 5 s later.

**Elsewhere.** The marks themselves already left the reserve to the tombstones.

**Test.** `TestKeepMarksLeavesTheReserveOfAFullDiskToTombstones`.

**Cost.** A full disk starts its late marks only once it has space.
