// Package clusterclient has the calls to the metadata nodes that backups and restores share. They need the admin scope.
package clusterclient

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// RetryTimeout is the client.Config.RetryTimeout of a backup or restore. It outlasts the restart of a node.
const RetryTimeout = time.Minute

// Call retries procedure while the cluster is unavailable.
func Call[Request, Response any](ctx context.Context, cluster *client.Client, procedure rpc.Procedure[Request, Response], request *Request) (response *Response, err error) {
	send := func() error {
		return cluster.RetryCall(ctx, func() (err error) {
			response, err = procedure.CallAny(ctx, cluster.MetadataNodes(), request)
			return err
		})
	}
	if command, isCommand := any(request).(protocol.GuardedRequest); isCommand {
		err = protocol.CallGuardedAny(ctx, cluster.MetadataNodes(), command, send)
	} else {
		err = send()
	}
	if rpc.CodeOf(err) == rpc.Unimplemented {
		err = fmt.Errorf(`every metadata node needs this release, and the cluster "smalti admin finalize": %w`, err)
	}
	return response, err
}

// VisitVolumes calls visit with each volume of the cluster, in id order.
func VisitVolumes(ctx context.Context, cluster *client.Client, visit func(*protocol.VolumeDigest)) error {
	for afterVolume := uint32(0); ; {
		page, err := Call(ctx, cluster, protocol.ListVolumeDigests, &protocol.ListVolumeDigestsRequest{AfterVolume: afterVolume})
		if err != nil {
			return fmt.Errorf("list the volumes: %w", err)
		} else if len(page.Volumes) == 0 {
			return nil
		}
		for _, volume := range page.Volumes {
			visit(volume)
			afterVolume = volume.Volume
		}
	}
}

// IsUnavailable reports whether err says that the cluster has not answered, as opposed to a refusal or an error of the target.
func IsUnavailable(err error) bool {
	coded, found := errors.AsType[*rpc.Error](err)
	return found && coded.Code.IsNodeSpecific()
}

// Counters show the progress of a command. Any goroutine may read them.
type Counters struct {
	// VolumeCount is the number of volumes that need work, and DoneVolumeCount that of the finished ones.
	VolumeCount, DoneVolumeCount atomic.Int64
	// FileCount and ByteCount cover the content that this process has copied or verified.
	FileCount, ByteCount atomic.Int64
}

// AddFile counts a file with size bytes.
func (c *Counters) AddFile(size int64) {
	c.FileCount.Add(1)
	c.ByteCount.Add(size)
}
