# The migration finished without the volumes of a stopped old server

**Found by** a model tester of the operator's tools.

**Symptom.** With one `weed volume` process down and no replication, the guide exited with 0, and 84 of 200 files got 404.

**Cause.** The guide took an empty list of the masters for completion, but they list only connected servers. `admin forward --stop` checked nothing.

**Fix.** The guide's last step looks at the old disks. Once any volume is switched, `forward --stop` refuses while an id up to the masters' `MaxVolumeId` is not, unless it has `--force`.
A restarted master may report too low an id, which only the check of the disks covers.

**Test.** `TestForwardingStopsOnlyAfterTheLastVolume`.

**Cost.** A cluster that has ever deleted a volume needs `--force`.
