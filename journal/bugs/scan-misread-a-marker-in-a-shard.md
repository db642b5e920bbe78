# The simulation took a live file in a shard for a deleted one

**Found by** seed 91 of the system simulation, at `2098356`.

**Symptom.** A failed and deleted upload seemed to stay in a shard, although an encoding includes only committed files.

**Cause.** The check was wrong. It finds contents by a marker with a serial number. The last byte of the marker of live content 1217 was in the next block, so the scan read a byte of a checksum instead, and got 1259.

**Fix.** In a shard, the scan skips the checksums within a serial number. It still misses a marker whose prefix spans two blocks.

**Test.** That seed, with only this change, and `TestSerialInAShardSkipsTheChecksumsOfABlock`.

**Cost.** None.
