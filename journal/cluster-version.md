# The cluster version

In 0.1.0 every node had to run the same release, and an unknown command was a panic. Release 0.2.0 changes the metadata records, the volume records and
the digest, so it needed a rolling upgrade first. The old release cannot be changed, which decided most of the design.

## How a new cluster starts at version 2

| Option | Verdict |
|---|---|
| The first node proposes the version when no server has ever registered | A 0.1.0 cluster without servers would be finalized in mid-upgrade, and its old nodes would panic |
| Bootstrap leaves a marker, and a marked node proposes the version | Every registration would have to wait for that command |
| Bootstrap writes a snapshot at index 1 | Chosen. No state at version 1 ever exists, and a rebuild of the metadata uses the same code |

## How finalize learns the nodes' versions

The obvious place is the registration. But a 0.1.0 node applies a command with a new field and leaves the field out of its snapshots, so the states would
differ. The node that finalizes therefore asks each node directly, and takes "procedure not served" as version 1. A server could be rolled back between its answer and
the command, so the command fails if any server registered after the questions began.

## Older volumes

A volume keeps the version of its creation, so that its replicas never disagree about its digest. Draining all writable volumes at the finalize
would leave no granted key until their replacements exist. One round drains a thirty-second of them, and never the last.

## What the test found

`make test-upgrade` failed at its last step: 0.1.0 still opened a disk after the finalize. The volume server did not pass the cluster version to its storage,
which therefore kept the old format. No unit test could see that.

In the first run, the longest call of the 0.1.0 client took 146 ms among 313,592, on a shared machine.
