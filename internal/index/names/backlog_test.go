package names_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestBacklogLastsUntilTheFilesOfAnEndedObjectOrUploadAreDeleted(t *testing.T) {
	for name, end := range map[string]func(*gateway, *schema.UploadRef, *schema.Content){
		"aborted upload": func(g *gateway, upload *schema.UploadRef, _ *schema.Content) {
			g.requireOK(&schema.AbortUpload{Upload: upload})
		},
		"deleted bucket": func(g *gateway, upload *schema.UploadRef, _ *schema.Content) {
			g.requireOK(&schema.DeleteBucket{BucketId: upload.BucketId})
		},
		"replaced object": func(g *gateway, upload *schema.UploadRef, part *schema.Content) {
			g.requireOK(newCompletion(upload, part))
			g.putEmptyObjects(upload.Name)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGateway(t)
			readBacklog := func() *schema.GarbageBacklog {
				return g.runQuery(&schema.GetState{HasGarbageBacklog: true}).GarbageBacklog
			}
			part := g.claimContent("part")
			upload := g.createMultipart("video", part)
			require.Zero(t, readBacklog().SizeVT())
			end(g, upload, part)
			completionTimeMs := readBacklog().CompletionTimeMs
			for isDeleted := false; !isDeleted; isDeleted = len(g.collectAfter(time.Minute)) > 0 {
				require.NotZero(t, readBacklog().CompletionTimeMs)
				require.LessOrEqual(t, g.readState().TimeMs, completionTimeMs+time.Minute.Milliseconds())
			}
			require.Zero(t, readBacklog().SizeVT())
		})
	}
}
