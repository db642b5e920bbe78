# A rebuild could lose an acknowledged reservation of volume ids

- **Found by:** a model tester that read the stated limits.
- **Symptom:** After a rebuild without the two servers that had synced `admin reserve`, new volumes took reserved ids, whose SeaweedFS volumes could then not be imported.
- **Cause:** The command waited for two servers, as for settings that an operator can repeat after a rebuild. An id that a volume has taken cannot be reserved again.
- **Fix:** A reservation is acknowledged only once every volume server has synced it. A later server learns it before it stores a volume.
- **Test:** `TestReservationIsAcknowledgedOnlyByEveryServer` in `test/fencing`.
- **Cost:** `admin reserve` fails while a volume server is down, although the ids are reserved. An operator who imports despite that error can still meet the fault.
