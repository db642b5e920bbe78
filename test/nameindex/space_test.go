package nameindex

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestArchiveStartsAndGarbageIsDeletedOnFullDisks(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{
		MetadataNodeCount: 3, VolumeServerCount: 3, HasIndex: true, DiskSize: "64MiB", ExtraArguments: []string{"--garbage-delay=1s", "--gateways=0"},
	})
	a := newApplication(t, c, "")
	garbage := a.saveFile("deleted")
	for err := error(nil); !errors.Is(err, client.ErrNoSpace); {
		require.NoError(t, a.ctx.Err())
		_, err = a.client.Upload(a.ctx, bytes.NewReader(make([]byte, 512<<10)), client.Attributes{})
	}

	a.createBucket()
	a.files.ReleaseFile(garbage)
	c.RunCommand("admin", "access-key", "delete", c.S3AccessKey) // It waits for a restore point.
	a.waitUntilDeleted(garbage)
}

func TestMaxFileSizeDoesNotLimitTheArchive(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	for _, server := range c.VolumeServers {
		server.Command = append(server.Command, "--max-file-size=4KiB")
	}
	cluster.Restart(c.VolumeServers...)
	a := newApplication(t, c, "")
	a.createBucket()
	// A small segment is sent in one call, and a large one over HTTP.
	for _, objectCount := range []int{8, 600} {
		var puts errgroup.Group
		for number := range objectCount {
			put := &schema.PutObject{BucketId: a.bucketID, Name: fmt.Sprint(number, strings.Repeat("x", 1000)), Content: &schema.Content{Md5: make([]byte, 16)}}
			puts.Go(func() error {
				_, err := a.index.ApplyOperation(a.ctx, &schema.Operation{Kind: &schema.Operation_PutObject{PutObject: put}})
				return err
			})
		}
		require.NoError(t, puts.Wait())
		a.waitUntilArchived(c)
	}
	_, err := a.client.Upload(a.ctx, bytes.NewReader(make([]byte, 5<<10)), client.Attributes{})
	require.ErrorIs(t, err, client.ErrTooLarge)
}
