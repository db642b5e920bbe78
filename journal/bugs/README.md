# Bugs

One entry for each bug, grouped by the code that its fix changed most.

## The log

- [A node with a corrupt snapshot layer never caught up](corrupt-shared-layer.md)
- [A metadata node exited when its disk was full](full-disk-stops-metadata-node.md)
- [Two slow peers and a starved third stalled the log](repeated-requests-stall-the-log.md)

## Metadata nodes

- [With two racks, volumes ended up in one](all-replicas-in-one-rack.md)
- [A reconnected node assigned ids that were sealed before they expired](assign-from-lagging-node.md)
- [Two commands grew past the size limit with the cluster](commands-exceed-size-limit.md)
- [A volume with a lost file stayed at two copies](dead-target-stops-repair.md)
- [Forwarded deletes get 503 before the finalize (open)](deletes-fail-before-finalize.md)
- [Deletes hid a stalled move](deletes-hide-a-stalled-move.md)
- [A drain was refused although it had a target](drain-overlooks-source-of-move.md)
- [A server with replicas was reported as drained](drain-reported-done.md)
- [The old disk of a drained server drained the server that replaced it](drained-disk-drains-replacement.md)
- [A drained disk lost its drain when it failed once](drained-disk-returns.md)
- [A drop counted absent replicas, or waited for them forever](drop-counts-absent-replicas.md)
- [A drop counted the target of a move, so deleted files returned](drop-counts-move-target.md)
- [A drop erased the last copy of a file that a rebuild had missed](drop-erases-missed-file.md)
- [The moves of an emptied volume on two dead servers never ended](emptied-volume-move-never-ends.md)
- [The forwarded deletes of all old volumes depended on three disks](empty-parts-share-three-disks.md)
- [A dead server beside a nearly full disk created volumes without end](endless-volume-creation.md)
- [One failing compaction kept a full disk from compacting its other volumes](failing-compaction-starves-volumes.md)
- [Commands reported success before a rebuild would keep their effect](finalize-precedes-catalogs.md)
- [An immediate seal made a saved file get 404 after an undetected restore](immediate-seal-ends-repeats.md)
- [One unrecoverable file ended the repair of its volume](lost-file-stops-repair.md)
- [A volume whose disks are all lost cannot be removed](lost-volume-is-never-dropped.md)
- [An empty volume was never dropped after a move](moved-empty-volume-not-dropped.md)
- [Short pauses of a stalled target kept another disk from taking over](pauses-hide-stalled-target.md)
- [A rebuild compared the revisions of two logs](rebuild-compares-revisions-of-two-logs.md)
- [After a rebuild, a damaged replica served a failed upload](rebuild-forgets-replaced-content.md)
- [After a complete rebuild, one failed replica made intact files unreadable](rebuild-leaves-one-holder.md)
- [Later rebuilds misjudged absent parts](rebuilds-misjudge-absent-parts.md)
- [The drain that ends a wait for witnesses was refused](recommended-drain-is-refused.md)
- [A bulk delete during a migration stopped volume servers](recorded-deletes-stop-volume-servers.md)
- [`admin recover` counted emptied nodes as having a log](recovery-counts-emptied-nodes.md)
- [A refused finalize ended the rollback](refused-finalize.md)
- [An upload that got 507 can turn out saved](refused-upload-is-repeated.md)
- [The repetition of an interrupted upload kept its volume unsealed](repeated-upload-prevents-seal.md)
- [A replayed heartbeat passed for a recent one](replayed-heartbeats.md)
- [A large copy that kept failing never counted as stalled](restarting-copy-never-stalls.md)
- [A returned part offset an absent one](returned-part-offsets-absent-part.md)
- [One ordinary fault sealed a volume under its long uploads](seal-under-upload.md)
- [A sealed part hid an absent later one](sealed-part-hides-absent-part.md)
- [One start without its disk left an unreachable server](second-server-at-address.md)
- [Three locations after moves were reported as stale](stale-locations.md)
- [Moves and repairs that could not progress never ended](stalled-moves.md)
- [The status stated what its node could not know](status-claims-without-evidence.md)
- [The status page showed wrong figures](status-figures.md)
- [The status was healthy while two copies shared a rack](status-healthy-with-two-copies-in-a-rack.md)
- [An id of an unknown volume got 503 with "no majority"](unknown-volume-blames-majority.md)
- [A verified replica was trusted with the data files of another copy](verified-replica-with-older-files.md)

## Volume servers

- [A long upload never learned a replica's new address](address-change-fails-long-upload.md)
- [`admin compact` called a failure done, or hung beside it](admin-compact-hides-failures.md)
- [409 for an id without content, and 410 for one that nobody deleted](conflict-and-gone-without-evidence.md)
- [A replication stream on a dead connection had no timeout](dead-replication-streams.md)
- [A repeated upload got 503 if its file was deleted just then](delete-during-comparison-gets-503.md)
- [A delete ended a download that needed a further request, or was on a full disk](delete-ends-later-requests.md)
- [With one server down, a delete got 503 when its volume's move ended](delete-fails-when-move-ends.md)
- [A delete truncated a download in progress](delete-truncates-download.md)
- [Some deletes got 503 on two completely full disks](delete-without-a-record-on-full-disks.md)
- [Deletes kept a moved replica from being erased](deletes-restart-a-retired-comparison.md)
- [A backlog of deletes made three times as many calls](deletes-saturate-the-servers.md)
- [Deletes waited for one absent server while a move had lost its source](deletes-wait-for-a-cut-off-rack.md)
- [The last intact copy of a file was kept, but not used](displaced-copy-is-not-used.md)
- [A displaced file with the saved content made an intact copy unusable](displaced-file-hides-intact-copy.md)
- [An upload to a dropped volume still got 410](dropped-volume-answers-gone.md)
- [The status said that uploads work at servers without free memory](dry-run-skips-memory-limit.md)
- [Some empty volumes were never dropped](empty-volume-never-dropped.md)
- [Failed uploads delayed a seal for minutes](failed-uploads-delay-seal.md)
- [A foreign volume disk halted metadata nodes](foreign-disk-halts.md)
- [Another history's drop erased a live volume](foreign-drop.md)
- [A seal on a full disk dropped the commit marks beside an empty index](full-disk-seal-drops-marks.md)
- [The status reported missing files after an immediate seal](immediate-seal-reports-missing-files.md)
- [The target of a move acknowledged a delete, but was no witness of it](move-target-acknowledges-delete.md)
- [A server of 0.2.0 counts as having synced a tombstone (open)](previous-release-counts-as-synced.md)
- [A read fault hid an upload whose commit was lost](read-fault-hides-interrupted-upload.md)
- [A rebuild answered 404 for the files of absent servers](rebuild-answers-404.md)
- [A complete rebuild did not restore a missed file of a replaced replica](rebuild-ignores-reinstated-proof.md)
- [A rebuild would have lowered the cluster version](rebuild-lowers-version.md)
- [A rebuild took a saved file for a failed upload](rebuild-misses-file-with-corrupt-headers.md)
- [Deleted files were served after every replica had returned](rebuild-revives-deletes.md)
- [A rebuild revived dropped volumes](rebuild-revives-dropped-volumes.md)
- [A rebuild of the metadata undid acknowledged deletes](rebuild-undoes-deletes.md)
- [A recovery missed running servers after a node was replaced](recovery-misses-servers.md)
- [The delete of a reissued id destroyed a saved file](reissued-id-delete.md)
- [A replica that was replaced while it was down erased the last intact copy](replaced-source-erases-last-copy.md)
- [A resumed server retired its replicas twice](replica-retired-twice.md)
- [The replication quotas deadlocked, and spread one fault to other disks and servers](replication-quotas-block-photos.md)
- [A restart on a full disk outlasted the shortage](restart-on-full-disk.md)
- [Restarts after a stream's last extent failed the upload](restarts-before-last-chunk.md)
- [Restored metadata skipped its confirmation](restore-skips-confirmation.md)
- [Metadata that was restored to 0.1.0 was obeyed](restore-to-first-release.md)
- [At cluster version 1, a rolled-back target erased the last intact copy](retired-target-at-cluster-version-1.md)
- [A retired target had its whole volume read every 5 seconds](retired-target-rereads-its-volume.md)
- [A rolled-back target erased the last intact copy of a file](retired-target-trusts-corrupt-copies.md)
- [A disk that was rolled back under a running process served a failed upload](rollback-under-running-process.md)
- [A second recovery issued the first one's volume ids](second-recovery-ids.md)
- [The holder on a moved disk was never read](shadowed-holder-is-never-read.md)
- [A slow upload got 503 after its hedge was saved](stale-lookup-fails-hedged-upload.md)
- [The status was healthy while a drop without a secret gave a volume 503](status-hides-drop-without-secret.md)
- [The target of a move still counted: at its source's address, and for the state of an import](targets-count-as-replicas.md)
- [Two hung disks delayed the photos for a third](two-hung-disks-delay-photos.md)
- [An undetected restore denied saved files and served deleted ones](undetected-restore.md)
- [No disk recorded which content was committed](unproven-content.md)
- [On full disks, the delete of an unused id failed other deletes](unused-id-fails-other-deletes.md)
- [A file that a rebuild kept got 404 just after it](void-tombstone-answers-404.md)

## Disks

- [A write into an unreadable last page failed a start](bad-last-page-fails-start.md)
- [One bad sector took a disk out of service](bad-sector-fails-disk.md)
- [Forwarded deletes used up nearly full disks, and then got 503](bulk-deletes-on-full-disks.md)
- [Compaction filled disks, and failed uploads](compaction-fills-disk.md)
- [Deletes and starts failed on full disks](deletes-fail-on-full-disks.md)
- [Deletes got 503 while the catalog rewrote its commit marks](deletes-rewrite-marks.md)
- [Deletes rewrote every tombstone bitmap of a disk](deletes-rewrite-tombstone-bitmaps.md)
- [A rebuild can serve the files of a volume that release 0.2.0 dropped](drop-without-secret.md)
- [A dropped volume was not erased while its disk's catalog had no space](dropped-volume-waits-for-catalog.md)
- [A finalize blocked the catalog of a full disk](finalize-blocks-catalog-on-full-disk.md)
- [After a power loss, a full disk did not serve its last small files](full-disk-hides-journaled-files.md)
- [Full disks erased acknowledged tombstones, and a rebuild served the files](full-disks-erase-tombstones.md)
- [Garbage hid a truncated chunk file](garbage-hides-truncated-chunks.md)
- [One hung or slow disk blocked its server](hung-disk-blocks-server.md)
- [An open journal kept over 1 MB, and made a memory test fail now and then](journal-keeps-memory.md)
- [A disk that opened late lost its replicas](late-disk-loses-replicas.md)
- [Saved files kept getting 503 after a full disk was freed](late-journal-replay-after-full-disk.md)
- [A lost segment of an unfinished compaction was not noticed](lost-old-segment-is-unnoticed.md)
- [Commit marks of deleted files were never reclaimed](marks-of-deleted-files.md)
- [Read errors made recovery erase saved files](read-errors-erase-files.md)
- [A rebuild of the metadata took a read fault for the absence of a file](recovery-takes-read-fault-for-absence.md)
- [Two corrupt copies started an endless repair](repair-loop.md)
- [A replay restored refused and discarded uploads](replay-revives-refused-upload.md)
- [The mount point of an unmounted disk became a disk](unmounted-disk-is-written.md)

## HTTP API and gateway

- [A form field named `ttl` was ignored](form-ignores-ttl.md)
- [Valid forms were refused or altered, and some request fields ignored](form-parsing.md)
- [A gateway refused a form with slow fields](gateway-refuses-slow-fields.md)
- [A gateway failed slow forms, and could not renew a token without the api scope](slow-forms-at-gateway.md)
- [A gateway without a token refused forms that started late](tokenless-gateway-refuses-late-forms.md)
- [Two checks of an upload used the wrong header](upload-header-checks.md)

## Imports

- [A part that a rebuild lacked counted as dropped](absent-part-counts-as-dropped.md)
- [Two changes between the passes of an import were missed](changes-between-import-passes.md)
- [Files that were deleted during a vacuum of SeaweedFS returned after the switch](deletes-during-vacuum-return.md)
- [Old disks that were mounted in turn let one replica delete files](disks-mounted-in-turn-lose-files.md)
- [A forwarded delete with a wrong cookie got 202](fault-check-rejects-unchecked-cookie.md)
- [A finished import dropped the deletes that returning replicas repeated](finished-import-drops-repeated-deletes.md)
- [Deletes during a migration got 202, and the import brought the files back](forwarded-deletes-return.md)
- [Forwarded reads got 404 or 503 for files that the old cluster had](forwarded-reads-fail.md)
- [An import followed old replicas that had lost requests](import-follows-outdated-replicas.md)
- [A file that no old replica had any more was served after the switch](import-keeps-file-of-replaced-replica.md)
- [A volume switched before all its replicas were imported](import-miscounts-replicas.md)
- [A killed import of tiny files started over](import-of-tiny-files-starts-over.md)
- [An import took an earlier version of a key for the later one](import-orders-versions-wrongly.md)
- [An import took unreachable servers for full disks](import-takes-silence-for-full-disks.md)
- [An import trusted what one damaged replica said](import-trusts-damaged-replica.md)
- [An import undid a conditional delete that got 404](import-undoes-conditional-delete.md)
- [An import can undo a request that one old replica has lost](import-undoes-lost-request.md)
- [An import undid a delete that one of two old replicas had lost](lost-tombstone-at-equal-revisions.md)
- [After a lowered replication, one old replica could delete files](lowered-replication-loses-files.md)
- [A rebuild forgot the reserved ids and the forwarding](rebuild-forgets-import-settings.md)
- [After a rebuild, SeaweedFS served deleted files](rebuild-forwards-deleted-files.md)
- [A restored map named files that a later importer had deleted](restored-map-has-importer-garbage.md)
- [The garbage of a lost pass deleted live ids](returned-garbage-deletes-guard.md)
- [Returning replicas lost a volume's switch and its recorded deletes](returning-replicas-lose-import-state.md)
- [A routine vacuum caused lasting refusals](routine-vacuum-stops-import.md)
- [The tombstones of a second old cluster deleted the first one's files](second-cluster-tombstones-delete-files.md)
- [One equal file let a second old cluster pass for the first](second-cluster-with-equal-file.md)
- [A rebuild did not list a volume that was imported again](second-import-is-not-listed.md)
- [A second import undid the deletes of the first for good](second-import-undoes-deletes.md)
- [Skipped volume ids stopped the forwarding and the import](skipped-ids-stop-forwarding.md)
- [The status was healthy while all forwarded files got 503](status-misses-blocked-imports.md)
- [A file with a control character in its type could not be deleted](unparsable-head-blocks-delete.md)
- [Before cluster version 3, an import could undo a forwarded delete](unrecorded-deletes-before-finalize.md)
- [An import missed a delete at SeaweedFS after a vacuum](vacuum-hides-direct-deletes.md)

## Connections and overload

- [The accept limit kept nodes and health checks from connecting](accept-limit-drops-peers.md)
- [A server without free descriptors left connections in its backlog](accept-without-descriptors.md)
- [A client can take a bad link for a failed node](bad-link-looks-like-failed-node.md)
- [A client used a node of another cluster](client-in-foreign-cluster.md)
- [A dead metadata node hid the cause of a refusal](dead-node-hides-the-cause.md)
- [A gateway lent its token to callers behind a proxy](gateway-lends-token.md)
- [With tokens, a gateway did not hide faults](gateway-token-failures.md)
- [A starting or busy node did not refuse within a second](loading-node-holds-connections.md)
- [A node depended on the reader of its log](log-reader-stops-node.md)
- [Harmless packet loss turned failover off](loss-disables-failover.md)
- [A metadata node's fault fails direct HTTPS uploads](metadata-fault-fails-direct-uploads.md)
- [In an overload, a paused server delayed the Go client's calls past a second](paused-server-in-overload.md)
- [Callers that reconnect stopped all uploads, also after the overload](reconnections-sustain-overload.md)
- [A reload kept the old token, and accepted damaged files](reload-of-credentials.md)
- [A stopping server accepted downloads and then cut them](shutdown-accepts-requests.md)
- [Stalled downloads stayed open, and slow ones were cut](stalled-downloads.md)
- [/submit did not follow replaced metadata nodes](submit-after-replacements.md)
- [Closing a TLS connection waited 5 s for a blocked batch](tls-close-waits.md)
- [Slow uploads exceeded the memory limit, and refused ones took the reserve connections](uploads-exceed-limits.md)

## Go client

- [A client with an `assign` token left the files of failed uploads](assign-token-leaves-failed-uploads.md)
- [The Go client confirmed an empty file](client-saves-empty-file.md)
- [With one replica down, a gateway did not renew an upload token](dead-replica-prevents-renewal.md)
- [A failed dial hid another node's overload](failed-dial-hides-overload.md)
- [A failed renewal ended an upload whose token was valid](failed-renewal-ends-upload.md)
- [A server of 0.1.0 saved a gateway's form with its framing](form-framing-is-saved.md)
- [A gateway refused a short burst of uploads](gateway-refuses-burst.md)
- [`put` of many photos saved nothing on a slow link](put-of-photos-saves-nothing.md)
- [A resumed download had the bytes of two versions](resumed-download-mixes-versions.md)
- [Without a spool, slow fields after a long file got 503](slow-fields-without-spool.md)
- [A slow `Put` got `ErrSealed`](slow-put-is-sealed.md)
- [The client's timeouts ignored the state of its link](timeouts-ignore-the-link.md)

## Commands and deployment

- [Abandoned ids stayed live after an outage](abandoned-ids-stay-live.md)
- [A name or type failed only uploads of over 256 KiB](attribute-fails-large-upload.md)
- [A client that filled its link aborted its own uploads](client-aborts-on-full-link.md)
- [A client's transfer on a dead connection waited for 15 minutes](client-hangs-on-dead-connection.md)
- [One unavailable volume stopped a whole backup](dead-volume-stops-batch.md)
- [`dev` could not resume a full cluster](dev-full-cluster.md)
- [`admin rebalance` printed "Done." from a cut-off node's state](done-from-stale-node.md)
- [`ls --except` accepted a truncated id](except-accepts-truncated-id.md)
- [`ls --except` listed known files as orphans](except-lists-known-files.md)
- [A failed download matched `io.EOF`](failed-download-matches-eof.md)
- [An upload trusted the size of a file](file-with-a-wrong-size.md)
- [`admin finalize` succeeded at a node that was not upgraded](finalize-at-older-node.md)
- [`get` wrote to the wrong place after a symbolic link](get-and-symbolic-links.md)
- [`get -` overwrote its own downloads, and followed links out of its directory](get-overwrites-downloads.md)
- [The retries of long uploads ended too early or too late](long-upload-retries.md)
- [The migration finished without the volumes of a stopped old server](migration-skips-stopped-server.md)
- [A missing file hid the other failures of a batch](missing-file-hides-exit-code.md)
- [The clean-up of orphans deleted the chunks of known files](orphan-list-has-needed-chunks.md)
- [A path that is not UTF-8 named another file](paths-that-are-not-utf-8.md)
- [The example proxy configurations failed assigns and logged tokens](proxy-examples.md)
- [`put` saved other content than its arguments named](put-saves-other-content.md)
- [`rm -` deleted the file of another column](rm-wrong-column.md)
- [A client never learned the new replicas of a volume](stale-cached-locations.md)
- [A metadata node without a majority accepted /submit](submit-in-a-minority.md)

## Other

- [A server that could not be called was never replaced, and a copy could displace it](blocked-server-stays.md)
- [A process that was cloned or resumed with its memory went unnoticed](duplicated-process.md)
- [Volumes from before cluster version 3 could serve a failed upload](earlier-volumes-lack-marks.md)
- [The fault check left a disk full](fault-check-leaves-disk-full.md)
- [A key rotation failed slow forms at a gateway](key-rotation-fails-slow-forms.md)
- [Late answers after a cold start, and failed long transfers](late-answers-after-a-cold-start.md)
- [Answers were late in the overlapping check](late-answers-in-the-overlapping-check.md)
- [Uploads were late just after an outage](late-uploads-after-an-outage.md)
- [A plain stream without a spool was sent as a form](plain-stream-sent-as-form.md)
- [A rebuild forgot the mount points of a server without a mounted disk](rebuild-forgets-mount-points.md)
- [A test corrupted an unused copy](test-corrupts-unused-copy.md)

## Found before release 0.4.1

- [The Go client could delete a saved file under an id that it had abandoned](abandoned-id-deleted-saved-file.md)
- [The client did not delete an abandoned id whose read got 503](abandoned-id-waited-for-its-read.md)
- [With an `assign` token, an abandoned private file was never deleted](abandoned-private-file-stays.md)
- [The list of absent servers in a refusal could not be pasted](absent-list-ends-with-a-period.md)
- [An admin command with several steps could refuse its own effect](admin-command-refused-its-own-steps.md)
- [The index's archiver trusted a file that it had seen](archiver-trusts-seen-files.md)
- [An assign token wrote into the index's archive](assign-token-writes-reserved-collection.md)
- [An audit record was joined to a torn one, or skipped](audit-record-is-joined-or-skipped.md)
- [A backlog of deletes was served out of order](backlog-of-deletes-is-served-out-of-order.md)
- [A backup adopted objects that a mount had hidden](backup-adopts-hidden-objects.md)
- [A confirmation erased files that no backup had reported](backup-confirms-unreported-erasure.md)
- [A backup deleted files of other programs](backup-deletes-foreign-files.md)
- [A backup erased the names of deleted objects before it reported their mass delete](backup-erases-names-before-report.md)
- [A backup took a waived volume for deleted files](backup-erases-waived-volume.md)
- [A backup failed on ordinary S3 stores](backup-gives-up-on-s3-store.md)
- [A backup ignored the history of the name index](backup-ignores-index-history.md)
- [A backup in an outage omitted readable files, and hid imported ones](backup-in-an-outage-omits-too-much.md)
- [A backup kept deleted files for good](backup-keeps-unnamed-objects.md)
- [A backup to one target lifted the ceiling of the others](backup-lifts-ceiling-of-other-targets.md)
- [A backup did not count deleted empty S3 objects](backup-misses-deleted-empty-objects.md)
- [A backup copied nothing without the archive of the name index](backup-needs-index-archive.md)
- [A backup succeeded without unknown volumes](backup-omits-unknown-volumes.md)
- [A repair left a damaged object of an earlier state of the index](backup-repair-leaves-index-damage.md)
- [A backup to an unmounted target succeeded](backup-to-unmounted-target.md)
- [A bad sector failed all blocks of a shard's read](bad-sector-fails-whole-shard-read.md)
- [One bucket with large rules stopped the restore](bucket-configuration-blocks-restore.md)
- [Concurrent DeleteObjects collapsed the name index](bulk-deletes-collapse-index.md)
- [The uploads of a batch of commits were answered one after another](callbacks-of-a-batch-run-in-sequence.md)
- [A caller's pool stayed collapsed after an outage](caller-pool-stays-collapsed.md)
- [The simulation blamed a lookup for a move that was rolled back](check-blamed-a-lookup-for-a-rolled-back-move.md)
- [A client learned the other metadata nodes 10 s late](client-learns-members-late.md)
- [A backward correction of the clocks stopped the index's archive](clock-correction-stops-index-work.md)
- [The check of clock steps stopped an index whose clocks were permitted](clock-guard-stops-index.md)
- [A clock skew of 4 minutes failed uploads before their expiry](clock-skew-fails-uploads.md)
- [A clock step on most index nodes expired objects early](clock-step-expires-objects.md)
- [A clock step on all hosts expired objects early, and its correction froze modification times](clock-step-on-all-hosts-expires-objects.md)
- [A volume with two replicas on one server had no outage reads](colocated-replicas-end-outage-reads.md)
- [`Done.` and `erased up to` passed S3 deletes whose content was on the disks](compact-ignores-deleted-objects.md)
- [`admin compact` printed `Done.` while a disk had a deleted file, or never exited](compact-overlooks-content.md)
- [A rebuild with every disk keeps its unknown volumes](complete-rebuild-keeps-unknown-volumes.md)
- [Concurrent repairs stored a long file several times](concurrent-repairs-fetch-one-file.md)
- [A limited token probed another collection's private file](conditional-delete-probes-private-file.md)
- [A corrupt collection name crashed a metadata node](corrupt-collection-name-crashes-metadata-node.md)
- [A test of a corrupt index node failed once in about 100 runs](corrupt-index-node-test-race.md)
- [`cors-origins` accepted values that no browser sends](cors-origin-matched-no-browser.md)
- [One damaged object of the index stopped the whole restore](damaged-index-blocks-restore.md)
- [`delete-unreadable --yes` deleted one file per run](delete-unreadable-deleted-one-file-per-run.md)
- [The chunks of a deleted chunked file stay readable](deleted-chunked-file-keeps-its-chunks.md)
- [`--deleted-since` changed the ETag of an object](deleted-since-changes-etag.md)
- [`--deleted-since` changed expiries and versions](deleted-since-changes-files.md)
- [`--deleted-since --ids` respelled imported ids](deleted-since-respells-imported-ids.md)
- [`--deleted-since` saved no damaged S3 object](deleted-since-skips-damaged-objects.md)
- [Nodes and commands exceeded their limit on descriptors](descriptors-exceeded-their-limit.md)
- [A refused copy of a disk removed the original's journal on flash](disk-copy-removes-external-journal.md)
- [After a migration and a rebuild, the ids of a dropped volume got 503 instead of 404](drop-erased-before-the-finalize.md)
- [A pass took a lost import volume for deleted files](dropped-import-volume-counts-as-deletes.md)
- [An earlier declaration of loss keeps files at 503 after a rebuild with every server](earlier-declaration-defeats-second-rebuild.md)
- [An earlier state of the index made a private bucket public](earlier-index-restores-public-bucket.md)
- [A node of an earlier restore halted the index](earlier-restore-halts-index.md)
- [An empty flag was taken for an omitted one](empty-flag-published-files.md)
- [An empty index node followed an earlier bootstrap](empty-node-follows-earlier-bootstrap.md)
- [boto3 hung after an empty PUT, or reported a refused one as saved](empty-put-lacked-continue.md)
- [An empty `--secret-file` passed the check for empty values](empty-secret-file.md)
- [A second rebuild serves deleted files after empty servers took the absent addresses](empty-servers-end-wait-for-deletes.md)
- [Some encodings failed at every attempt](encodings-that-never-end.md)
- [An error printed the token](error-prints-token.md)
- [`restore --exclude` accepted a truncated imported id](exclude-accepted-truncated-imported-id.md)
- [`restore --exclude` refused an id that was deleted before its import](exclude-refused-id-deleted-before-import.md)
- [A journal on flash kept deleted files that were reported as erased](external-journal-keeps-deleted-files.md)
- [A disk that kept a failed write voted "no space"](failed-disk-voted-no-space.md)
- [The id of a failed upload gets 503 after a restart of the metadata](failed-upload-keeps-503.md)
- [Requests that must fail starved those that must succeed](failing-requests-starve-others.md)
- [A fast clock kept deleted files in the backup](fast-clock-keeps-deleted-files-in-backup.md)
- [A file id got two owners in the index](file-id-gets-two-owners.md)
- [A running gateway's first write after a restore of the index failed](first-write-after-index-restore.md)
- [The first S3 write after a long outage of the index failed at once](first-write-after-lease-expiry-failed.md)
- [Full disks or a maintenance kept deleted files in stripes](full-cluster-keeps-stripe-garbage.md)
- [Deletes keep failing after full disks have space again](full-disk-deletes-leave-a-backlog.md)
- [After an index restore on full disks, deletes freed nothing](full-disks-keep-index-garbage.md)
- [Full disks or a low max-file-size stopped the index's archive](full-disks-stop-index-archive.md)
- [A gateway let caches keep expiring files](gateway-inherits-cache-age.md)
- [A gateway with an ended token stayed ready, or refused public reads](gateway-with-an-ended-token.md)
- [The importer kept an outdated expiry, or none](import-keeps-outdated-expiry.md)
- [The importer misread the shards of current SeaweedFS releases](import-misreads-contiguous-shards.md)
- [The importer refused the chunked files of a private collection](import-refuses-private-chunks.md)
- [The importer skipped overwrites once an import volume was dropped](import-skips-overwrite-after-dropped-volume.md)
- [The importer switched a volume that still took deletes](import-switches-volume-that-takes-deletes.md)
- [An importer's own deletes counted toward a mass delete](importer-deletes-counted-as-mass-delete.md)
- [A backup that became incomplete still confirmed an erasure](incomplete-backup-confirms-erasure.md)
- [One fault stopped the index's archive](index-archive-stops.md)
- [The index's repair commands erased without evidence](index-erases-without-evidence.md)
- [An index node exited at an unreadable sector, or on a full disk](index-exits-at-disk-errors.md)
- [A halted index node advised a rebuild of the metadata](index-halt-advises-metadata-rebuild.md)
- [An outage of the index ended a backup's hold](index-outage-ends-hold.md)
- [An index restore left the load of a backup unfinished](index-restore-undoes-end-of-load.md)
- [A rollback of the index by its last seconds was undetected](index-rollback-of-last-seconds.md)
- [One wrong clock and two stopped nodes froze or advanced the index's time](index-time-follows-stale-reports.md)
- [A write at the end of an index outage was backdated](index-write-is-backdated.md)
- [A test of the retained journal fails rarely in its setup](journal-test-fails-in-its-setup.md)
- [One volume server without the new token key failed a quarter of the S3 GETs](lagging-key-fails-s3-reads.md)
- [A last intact copy on a retired replica was offered late](last-copy-waits-for-comparisons.md)
- [A late copy of an admin command undid a later command](late-admin-command-undoes-later-one.md)
- [A restored index stops with three intact nodes (open)](late-founders-stop-restored-index.md)
- [An S3 write without an answer replaced a later one](late-s3-write-replaces-later-one.md)
- [Limits of the import and the backup that stay](limits-of-direct-requests-and-backups.md)
- [`ls --except` missed an id that follows digits](list-misses-id-after-digits.md)
- [A lost disk joins a rebuild after a clock step](loss-epoch-after-a-clock-step.md)
- [An unreadable `lost+found` stopped all backups](lost-found-stops-backups.md)
- [The files of a lost import volume could not be imported again](lost-import-volume-is-not-copied-again.md)
- [The index had no restore point for minutes, and looked healthy](lost-index-checkpoint-goes-unnoticed.md)
- [A lost shard with an import's map broke `ls` for the whole cluster](lost-shard-of-import-map.md)
- [`smalti ls` exited with 5 in a healthy cluster](ls-failed-during-moves.md)
- [A maintenance blocked `ok-to-stop` during a conversion](maintenance-blocks-ok-to-stop.md)
- [Maintenance hid refused deletes](maintenance-hides-refused-deletes.md)
- [A pass reported `isRemovable` although the cluster lacked files](missing-imported-files-count-as-removable.md)
- [A native DELETE ignored a condition that it could not parse](native-delete-ignored-conditions.md)
- [A new volume gets a replica on a fenced disk](new-volume-on-fenced-disk.md)
- [`restore-points --newest` printed a point before a lost file](newest-restore-point-ignores-gap.md)
- [`ok-to-stop` ignored running moves and encodings](ok-to-stop-ignores-background-work.md)
- [`ok-to-stop` accepted the only metadata or index node that a server or gateway reached](ok-to-stop-ignores-client-links.md)
- [`ok-to-stop` ignored cut links between the remaining nodes](ok-to-stop-ignores-cut-links.md)
- [`ok-to-stop` accepted the stop of a witness that every S3 write needed](ok-to-stop-ignores-index-witnesses.md)
- [`ok-to-stop` took working links to hundreds of servers for cut ones](ok-to-stop-reports-working-links.md)
- [A host of release 0.4.0 kept the erasures of a withdrawn run](old-follower-keeps-erasures.md)
- [With two metadata nodes down, one wrong clock changed lifetimes](one-metadata-clock-changes-lifetimes.md)
- [One process confirms a setting for two servers](one-process-counts-as-two-servers.md)
- [A delete after the cutover kept the unpublished overwrite of its file](ordinary-delete-keeps-unpublished-file.md)
- [The simulation reports an orphan after a waiver](orphan-after-waiver-in-simulation.md)
- [The orphan clean-up deleted finished tus uploads](orphan-list-had-tus-uploads.md)
- [Outage reads went on after a rebuild had returned](outage-reads-outlast-a-rebuild.md)
- [An outdated metadata node ended a gateway's outage reads](outdated-metadata-node-ends-outage-reads.md)
- [An import pass after a restore deleted 16.7 million keys in each volume](pass-after-restore-deleted-unused-keys.md)
- [Release 0.3.0 ignored a pause of encoding](pause-of-encoding-is-ignored.md)
- [A paused gateway took its prefetched ids for new](paused-gateway-uses-old-ids.md)
- [A presigned copy emptied its target](presigned-copy-empties-target.md)
- [A gateway could not resume a private download after its token's expiry](private-download-outlasted-its-token.md)
- [A PUT during a restore replaced saved content](put-during-restore.md)
- [An assign with `rack` used a rack in maintenance](rack-assign-ignores-maintenance.md)
- [A rebuild answered 404 for the files of disks that no source listed](rebuild-denies-files-of-unlisted-disks.md)
- [A rebuild fenced a disk that it had read](rebuild-fences-its-source.md)
- [A rebuild forgot the ceiling on volume ids](rebuild-forgets-ceiling.md)
- [A rebuild forgot the removed disks](rebuild-forgets-removed-disks.md)
- [A rebuild from replaced servers serves deleted files](rebuild-from-replaced-servers.md)
- [A rebuild without one server leaves the last uploads undecided](rebuild-leaves-files-undecided.md)
- [A rebuild could lose an acknowledged reservation of volume ids](rebuild-loses-reservation.md)
- [A rebuild put one server in two moves of a volume](rebuild-puts-one-server-in-two-moves.md)
- [An imported file with a recorded delete was reported as erased](recorded-delete-keeps-imported-file.md)
- [Redirects led to a server that was cut off from its peers](redirects-led-to-a-cut-off-server.md)
- [A 503 advised a delete although a remaining disk had the content](refusal-hides-unproven-copy.md)
- [An upload that got 401 was saved](refused-write-took-effect.md)
- [A repeated upload got 507 although a replica had stored it](repeat-got-507-beside-its-stored-copy.md)
- [A repeated flag silently lost all values but the last](repeated-flag-keeps-last-value.md)
- [A repeated upload counted a corrupt copy](repeated-upload-counted-a-corrupt-copy.md)
- [The replicas of a file can keep different names or types](replicas-keep-different-names.md)
- [Unused reservations made empty disks answer 507](reservations-cause-507.md)
- [A volume server exits after a rebuild](restart-after-rebuild-exits.md)
- [A restart forgot that a shard was corrupt](restart-forgets-corrupt-shard.md)
- [Restarted index nodes took the time of two wrong clocks](restarted-index-takes-wrong-clocks.md)
- [One wrong clock changed lifetimes at a restarted metadata node](restarted-node-forgets-agreed-time.md)
- [A restore cut the names that release 0.1.0 had stored](restore-cut-windows-paths.md)
- [A restore published the forwarded files of a private collection](restore-publishes-forwarded-files.md)
- [A restore served the deleted files of a dropped volume](restore-revives-dropped-volume.md)
- [A restore brought deleted imported files back](restore-revives-imported-files.md)
- [A restore revived revoked S3 access keys](restore-revives-revoked-access-keys.md)
- [A restore revived revoked read keys and public buckets](restore-revives-revoked-read-access.md)
- [A restore took the state of an import volume that the source had lost](restore-took-lost-import-state.md)
- [A repeated admin command refused the effect of its own steps](resumed-admin-command-is-refused.md)
- [A replica that is repaired after the seal is never recorded as verified](retained-marks-test-fails-rarely.md)
- [The check before a retired replica's erasure ignored `repair-rate`](retired-comparison-ignored-repair-rate.md)
- [Concurrent retirements overfilled a small second rack](retirements-overfill-a-small-rack.md)
- [A retry turned an applied write into 401](retry-turned-applied-write-into-401.md)
- [An empty or rolled-back index served as if it were current](rolled-back-index-serves.md)
- [A conditional multipart upload replaced the object that it should protect](s3-creation-dropped-its-condition.md)
- [An idle gateway applied replaced CORS rules](s3-expired-cors-rules.md)
- [A copy on full disks got the status 200](s3-failed-copy-got-200.md)
- [A header disabled the signed hash of a presigned URL](s3-header-replaced-signed-hash.md)
- [S3 accepted conditions and digests that it did not check](s3-ignored-conditions.md)
- [XML bodies, listings and bucket configurations escaped a gateway's memory limit](s3-memory-outside-the-limit.md)
- [A test of `go test ./...` needed root](s3-partition-test-needed-root.md)
- [S3 refused Terraform and older SDKs](s3-refused-ordinary-clients.md)
- [A multipart object that was copied onto itself kept its ETag](s3-self-copy-kept-multipart-etag.md)
- [Salvage exited with 0 although saved files were missing](salvage-exits-0-without-saved-files.md)
- [Deleted files returned after a salvage and a waiver](salvage-omits-deletes.md)
- [The salvage procedure uploaded no file of release 0.2.0](salvage-proves-no-file-of-early-releases.md)
- [The salvage procedure published private files, and revived expired ones](salvage-publishes-private-files.md)
- [Saving a file again was refused during an upgrade](saving-again-needs-new-metadata-nodes.md)
- [The simulation took a live file in a shard for a deleted one](scan-misread-a-marker-in-a-shard.md)
- [A second rebuild completed a partly restored volume](second-rebuild-completes-restored-volume.md)
- [The simulated operator deletes files instead of declaring a loss](simulated-deletes-delay-remedies.md)
- [The simulation renews the tus upload whose expiry it awaits](simulated-head-renews-tus-upload.md)
- [Three seeds failed through the simulation itself](simulation-seeds-of-0.4.1.md)
- [Two simultaneous commits damaged a backup in a store without `If-None-Match`](simultaneous-commits-damage-backup.md)
- [The loss of one of two zones stopped all uploads](single-rack-zone-takes-no-uploads.md)
- [Skipped volume ids stay unknown although every disk has returned](skipped-ids-wait-for-erasure.md)
- [A skipped map left an imported volume at 503](skipped-import-map.md)
- [A restore of an earlier index kept the counts of omitted objects](skipped-index-keeps-object-counts.md)
- [Every write failed while the index's commits were slow](slow-commits-fail-index-writes.md)
- [A long file was never restored over a slow link](slow-link-blocks-restore.md)
- [A slow clock lowered the stated time of a file](slow-server-lowers-stated-time.md)
- [The load of a snapshot corrupted the collection of an import](snapshot-load-corrupts-import-collection.md)
- [A sparse copy of a disk hid all later garbage](sparse-copy-hides-garbage.md)
- [A stale node can block a repeated restore of the index (open)](stale-node-blocks-repeated-restore.md)
- [One new bucket removed the objects of a replaced index from a restore](start-empty-drops-objects-from-restore.md)
- [`smalti stat` failed during outage reads](stat-fails-during-outage-reads.md)
- [The status was healthy with too many shards in one zone](status-hides-concentrated-stripes.md)
- [Two runbooks left a failing index and a healthy status](status-hides-failing-index.md)
- [The status was healthy while the audit log refused all deletes](status-ignores-audit-log.md)
- [The status was healthy while deletes waited for the outage-read-lease](status-ignores-outage-read-lease.md)
- [The status page contradicted the command and itself](status-page-contradictions.md)
- [Stripes that no longer fitted the racks stayed forever](stripes-outlast-their-topology.md)
- [Requests succeeded although a part of their input was ignored](successes-without-their-result.md)
- [Superseded servers serve deleted files](superseded-servers-serve-deleted-files.md)
- [Two tests outrun their setup, and four fail on a starved host](tests-that-outrun-their-setup.md)
- [A `Put` that returned `ErrTooLarge` took effect](too-large-put-takes-effect.md)
- [A transient state returned encoded volumes to replicas](transient-absence-retires-stripes.md)
- [A tus HEAD got 503 in an overload, and 507 at a quota](tus-head-refusal-restarted-uploads.md)
- [tus ignored `Upload-Checksum`, and a 503 to `HEAD` restarted uploads](tus-ignored-checksums.md)
- [A tus file joined two contents](tus-joined-two-contents.md)
- [Behind a proxy, a tus upload got a URL that did not work](tus-location-behind-a-proxy.md)
- [A tus upload lost the collection or the expiry of its assign](tus-lost-the-class-of-its-assign.md)
- [A repeated tus upload succeeded with the id of a deleted file](tus-returned-a-deleted-file.md)
- [One tus upload made a new cluster refuse the restore](tus-upload-blocks-restore.md)
- [A tus upload that got 507 could be saved later](tus-upload-saved-after-507.md)
- [One unavailable volume kept a backup from completing](unavailable-volume-stops-backup.md)
- [An undecided file of the archive blocked the index](undecided-archive-file-blocks-index.md)
- [The status did not say that skipped ids wait for a removed disk](unknown-ids-omit-removed-disks.md)
- [An unreadable object stopped the restore, the verification and the repair](unreadable-object-blocks-restore.md)
- [Changes after release 0.4.0 had no cluster version](unversioned-changes-after-release.md)
- [Tombstones that a full disk refused hide deleted files from `erased up to`](unwritten-tombstones-hide-garbage.md)
- [Upgraded gateways starved one of 0.4.0](upgraded-gateways-starve-old-gateway.md)
- [`Upload` never left an unreachable volume](upload-stays-in-unreachable-volume.md)
- [Uploads that waited for space failed those of other collections](uploads-without-space-filled-the-gateway.md)
- [`admin volumes` printed a tolerance that the node had not sent](volumes-prints-absent-tolerance.md)
- [Deletes that waited for the `outage-read-lease` filled a gateway's connections](waiting-deletes-fill-gateway-connections.md)
- [S3 PUTs that waited in an outage failed deletes](waiting-s3-puts-failed-deletes.md)
- [A waiver discarded an import's map although its stripe was intact](waiver-discarded-map-in-stripe.md)
- [A waiver during a restore gave up intact volumes](waiver-ends-restore-of-intact-volumes.md)
- [A waiver made the forwarded files of a private collection public](waiver-publishes-private-imported-files.md)
- [Any cookie deleted an empty forwarded file](wrong-cookie-deletes-empty-forwarded-file.md)
