package upload

import (
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// NoSpace promises that the upload is never saved. A replica that has stored the content may repeat the upload
// after a restart of the metadata, so no replica may have it. These methods require upload.mutex.

// lacksSpace reports whether the replicas with space are too few for a quorum.
func (u *upload) lacksSpace() bool {
	noSpaceCount, _ := u.countVotes(protocol.Vote_VOTE_NO_SPACE)
	return !replicaset.HasUploadQuorum(replicaset.VoterCount - noSpaceCount)
}

// mayBeStored reports whether a replica may have received the whole content, and has not refused it.
func (u *upload) mayBeStored() bool {
	storedCount, awaitedCount := u.countVotes(protocol.Vote_VOTE_STORED)
	unknownCount, _ := u.countVotes(protocol.Vote_VOTE_UNKNOWN)
	return u.hasContentEnded && storedCount+awaitedCount+unknownCount > 0
}

// awaitsLastRefusal reports whether an outstanding vote decides between NoSpace and Sealed. The watchdog bounds that wait.
func (u *upload) awaitsLastRefusal() bool {
	_, awaitedCount := u.countVotes(protocol.Vote_VOTE_NO_SPACE)
	return u.hasContentEnded && awaitedCount > 0 && u.lacksSpace()
}
