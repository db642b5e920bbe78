# The replication quotas deadlocked, and spread one fault to other disks and servers

**Found by** model testers of replication and of request histories.

**Symptom.** With no fault, 32 concurrent photos got no reply for up to 30 s. A coordinator that paused while it forwarded photos delayed uploads at
the other two servers by 6 s. Videos that waited for one hung disk made photos for that server's other disk fail.

**Cause.** Each quota was held during a wait for something else. A receiver took a photo's whole size from its disk's quota, while the sender took the peer's
quota for each piece, so each waited for what the other held. A receiver kept its part for 3 s of silence. The sender had one quota for all disks of a peer.

**Fix.** The sender takes a photo's whole size once, before it opens the stream, so all quotas are taken in one order. It forwards only if that needs no wait; in the queue, each slow
client would hold up the photos behind it. A receiver returns its part after 250 ms without a byte, and takes all of it again before it reads on.
The sender has a quota for each disk of a peer, and twice that for the peer, which still bounds what a paused server holds.

**Also examined.** A catch-up read from a peer held the quota with no timeout, and now has one. A catch-up read from a hung local disk still holds its extent's part.
Two hung disks of one peer could fill its quota, until [a later fix](two-hung-disks-delay-photos.md).

**Tests.** `TestPhotoIsNotForwardedWithoutQuotaForItsWholeSize`, `TestStalledCoordinatorDoesNotHoldTheDiskQuota`, `TestHungDiskLeavesQuotaForTheOtherDisksOfItsPeer`.

**Cost.** Fewer photos are forwarded while a quota is full, and a photo holds the sender's quota until its vote. A paused peer with several disks can hold twice the memory. Speed was not measured.
