# The mount point of an unmounted disk became a disk

**Found by** model testers of the storage engine and of the operator's tools.

**Symptom.** Up to 151 MB were written to the parent file system while the status was healthy: after `umount --lazy`, after `admin recover`, and after a server had received another's disk.

**Cause.** Files were created by path until the next probe, and one such file made the directory a disk. Only a server's last heartbeat recorded its mount points; a rebuild
lost that, and a moved disk selected the other server's.

**Fix.** An open disk resolves its names from a descriptor of its directory, and the probe checks that the path still leads there. Each disk records the mount points of its server's other
directories in `directories.json`. The metadata nodes return the last disks both of the server with the disk and of the server with the address.

**Also examined.** The catalog, the lineage and displaced copies use the same guard. A rebuild while *all* disks of a server are unmounted needed [another record](rebuild-forgets-mount-points.md).

**Tests.** `TestOpenDiskCreatesNoFileInAReplacedDirectory` and `TestOtherDisksRememberAMountPointThatTheMetadataHasLost`.

**Cost.** One descriptor and one small file for each disk, which earlier releases ignore. A file of a data directory can no longer be a symbolic link to another directory.
