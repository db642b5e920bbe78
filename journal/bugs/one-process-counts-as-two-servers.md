# One process confirms a setting for two servers

**Found by** seed 1000014 of `make simulate-system`, at a development commit of release 0.4.1.

**Symptom.** `admin forward` succeeded while only one server had synced the setting, and `admin reserve` while a server lacked the reservation. A rebuild without that one server would have lost them.
The revocation of a read key and a collection's privacy use the same call.

**Cause.** The metadata node calls each server at its address. After a disk swap or a replacement, two servers can have one address, so one process answered for both.
`ls` had the same mistake in its list of uncommitted copies.

**Fix.** A server whose address another has registered since counts as not answering. This needs no new field, so it also holds with volume servers of 0.4.0.

**Test.** `TestServerThatTookAnAddressSyncsNoSettingsForItsPredecessor`.

**Cost.** After a server is replaced at its address, `admin reserve` fails until the old one is removed, which follows its repair by itself. Requests are not affected.
