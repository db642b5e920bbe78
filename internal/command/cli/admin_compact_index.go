package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// garbageCollectionTime is what the index normally needs for a file that is due: an interval each to enqueue, archive and delete it.
const garbageCollectionTime = 15 * time.Second

// findIndexObstacle returns why the name index may keep files of earlier deletes in c.Volume, or "".
// It waits up to erasureTimeout for those that are due by then.
func (c *compactCommand) findIndexObstacle(ctx context.Context, s *adminSession) string {
	if c.DryRun || !c.mayHaveIndexFiles(ctx, s) {
		return ""
	}
	for deadline := time.Now().Add(erasureTimeout); ; {
		backlog, err := s.readGarbageBacklog(ctx)
		if err != nil {
			return fmt.Sprintf("name index: it was not checked for deleted objects; start or upgrade it: %v", err)
		} else if backlog.CompletionTimeMs == 0 {
			return ""
		}
		repeatTime := time.UnixMilli(backlog.CompletionTimeMs).Add(garbageCollectionTime)
		if c.MinGarbage > 0 || repeatTime.After(deadline) || time.Now().After(deadline) || !async.Sleep(ctx, pollInterval) {
			return fmt.Sprintf("name index: it keeps the content of deleted or replaced objects, or of ended uploads; repeat the command after %s, "+
				"or later if a backup runs or the status names a problem of the index", repeatTime.UTC().Format(time.RFC3339))
		}
	}
}

// mayHaveIndexFiles is false only if c.Volume is known to be of a collection without objects and uploads.
func (c *compactCommand) mayHaveIndexFiles(ctx context.Context, s *adminSession) bool {
	if c.Volume == 0 {
		return true
	}
	export, err := callProcedure(ctx, s.session, protocol.ExportVolume, &protocol.ExportVolumeRequest{Volume: c.Volume})
	name := export.GetDescription().GetClass().GetCollection()
	return err != nil || name == protocol.ObjectCollection || name == protocol.UploadCollection
}

// readGarbageBacklog is linearizable. It returns an empty backlog in a cluster without an index.
func (s *session) readGarbageBacklog(ctx context.Context) (*schema.GarbageBacklog, error) {
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	if _, err := indexclient.ListAddresses(ctx, s.newMetadataGroup()); errors.Is(err, indexclient.ErrNoIndex) {
		return new(schema.GarbageBacklog), nil
	}
	result, err := s.connectToIndex().RunQuery(ctx, &schema.Query{Kind: &schema.Query_GetState{GetState: &schema.GetState{HasGarbageBacklog: true}}})
	if err == nil && result.GarbageBacklog == nil {
		err = errors.New("a node of release 0.4.0 has answered")
	}
	return result.GetGarbageBacklog(), err
}
