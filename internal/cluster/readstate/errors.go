package readstate

import (
	"fmt"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// WaiverCommand is in the text of every refusal that only returning disks or an operator can end.
const WaiverCommand = "smalti admin accept-loss"

// DescribeWaiver returns the commands that end the refusals of volume if disks do not return.
func DescribeWaiver(volume uint32) string {
	return fmt.Sprintf("if the absent disks are lost, run smalti admin recover --declare-loss, and then %s %d", WaiverCommand, volume)
}

const uncommittedCause = "replicas may have this file, and the metadata nodes may have lost its commit in their restart"

// IsUncommittedRefusal reports whether err is that of RefuseUncommitted, which may have crossed the wire.
func IsUncommittedRefusal(err error) bool {
	return err != nil && strings.Contains(err.Error(), uncommittedCause)
}

// Refusal returns the Unavailable error of a for a key of volume, or nil for Found and NotFound.
func (a Answer) Refusal(volume uint32) error {
	var cause string
	switch a {
	case Found, NotFound:
		return nil
	case RefuseWithoutLog:
		return rpc.Errorf(rpc.Unavailable, "the replicas of volume %d cannot decide the read without the metadata nodes", volume)
	case RefuseLost:
		cause = fmt.Sprintf("the disks of all replicas of volume %d are missing; attach one to a server", volume)
	case RefuseUnconfirmed:
		cause = fmt.Sprintf("fewer than %d replicas have confirmed volume %d since the metadata nodes restarted; "+
			"start its servers, and run smalti admin recover again if the last rebuild lacked them", replicaset.Quorum, volume)
	case RefuseIncomplete:
		cause = fmt.Sprintf("smalti restore is still filling volume %d, or the metadata was rebuilt without a disk that may have this file; "+
			"finish the restore, or run smalti admin recover again with that disk", volume)
	case RefuseDisputed:
		return rpc.Errorf(rpc.Unavailable, "one history of the metadata saved this file, and a diverged one deleted its id; "+
			"delete it with smalti rm, or serve it with smalti admin recover --declare-loss, and then %s %d", WaiverCommand, volume)
	case RefuseUncommitted:
		cause = uncommittedCause + "; " +
			"the replicas repeat the upload until the volume is sealed; after that, smalti admin recover includes the file, and smalti rm deletes it; " +
			"during an upgrade, removed replicas can deny the file only after smalti admin finalize"
	}
	return rpc.Errorf(rpc.Unavailable, "%s; %s", cause, DescribeWaiver(volume))
}
