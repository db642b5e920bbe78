# A write into an unreadable last page failed a start

**Found by** a model that followed a tester's lead: three starts with bad sectors had exited with 1, and no log was kept.

**How it showed.** 12 of 1,500 simulated crashes with random bad sectors left a disk that did not open. Five rounds on ext4 and XFS, with 1,469 bad sectors, showed no exit,
so it is not known whether this caused those three.

**Cause.** After a failed write, the guard reads the pages at its edges, to [tell a bad sector from a failed device](bad-sector-fails-disk.md). It skipped an edge beyond
the end of the file, even within the file's last page. The journal's write over a torn tail has such an edge.

**Fix.** An edge counts if its page starts before the end of the file. Those 12 disks now open.

**Test.** `TestWriteThatExtendsAnUnreadableLastPageDoesNotFailTheDisk`.

**Cost.** None.
