package backup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// disaster is the backup of a cluster under load and faults, its loss, and a restore under faults.
type disaster struct {
	t        *testing.T
	location string
	// environment has the settings of an S3 target.
	environment []string
	// scale multiplies the number of files.
	scale int

	source  *site
	files   []*savedFile
	objects savedObjects
}

func TestLostClusterIsRestoredFromADirectory(t *testing.T) {
	t.Parallel()
	(&disaster{t: t, location: t.TempDir(), scale: 1}).run()
}

func (d *disaster) startSite(volumeServerCount int, arguments ...string) *site {
	s := startSite(d.t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: volumeServerCount, HasIndex: true, DiskSize: "8GiB"}, arguments...)
	s.environment = d.environment
	return s
}

func (d *disaster) run() {
	t := d.t
	d.source = d.startSite(7, "--first-volume-id=100", "--encode-after=1s") // Seven servers permit RS(4,2).
	d.fillSource()
	d.backUpUnderFaults()
	excluded := []*savedFile{d.files[len(d.files)-1], d.files[1]} // A native file, and an imported one.
	d.source.deleteFiles(excluded...)
	readKey := d.source.RunCommand("admin", "collection", "key", "private")
	cluster.Kill(slices.Concat(d.source.Nodes(), d.source.Gateways)...)
	d.source.runCommand(0, "backup", "verify", d.location)

	restored := d.startSite(4, restoreFlag)
	restored.requireFailure(2, "--accept-loss", "restore", d.location)
	d.restoreUnderFaults(restored, "restore", d.location, "--accept-loss", "--access-keys", d.source.S3AccessKey, "--read-keys=private",
		"--exclude", writeLines(t, excluded[0].ID, excluded[1].ID))
	restored.requireFiles(d.files)
	restored.connectToS3(d.source).requireObjects(d.objects, "Last-Modified")
	require.Equal(t, readKey, restored.RunCommand("admin", "collection", "key", "private"))
	require.Contains(t, string(restored.RunCommand("admin", "collection", "list", "--json")), `"quotaBytes":1073741824`)
	restored.runCommand(0, "admin", "index", "audit")
	lateExclusion := d.files[len(d.files)-3]
	restored.runCommand(0, "restore", d.location, "--accept-loss", "--exclude", writeLines(t, lateExclusion.ID))
	require.False(t, lateExclusion.isDeleted)
	lateExclusion.isDeleted = true
	restored.requireFiles([]*savedFile{lateExclusion})

	added := saveFiles(t, restored.store, 5, 100)
	require.Regexp(t, `^1677\d{4},`, added[0].ID)
	restored.deleteFiles(d.files[2], d.files[len(d.files)-2])
	restored.connectToS3(restored).putObject(d.objects, "/photos/after-the-restore", 10)
	cluster.WaitUntil(t, waitTimeout, "the restored cluster is healthy", func() bool { return restored.newCommand("status", "--check").Run() == nil })

	// The disks alone must know which ids are imported.
	cluster.Kill(restored.MetadataNodes...)
	for _, node := range restored.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(restored.MetadataNodes...)
	cluster.WaitUntil(t, waitTimeout, "the metadata is rebuilt", func() bool { return restored.newCommand("admin", "recover", "--yes").Run() == nil })
	restored.requireFiles(slices.DeleteFunc(slices.Concat(d.files, added), func(file *savedFile) bool { return file.isDeleted }))
}

func (d *disaster) fillSource() {
	t, source := d.t, d.source
	source.RunCommand("admin", "collection", "create", "private", "--private", "--quota", "1GiB")
	d.files = source.importFiles(7, 1, 20*d.scale)
	d.files = append(d.files, saveFiles(t, source.store.WithCollection("private"), 3*d.scale, 100, 300<<10)...)
	d.files = append(d.files, saveFiles(t, source.store.WithTTL(time.Hour), 3*d.scale, 100)...)
	d.files = append(d.files, saveFiles(t, source.store, d.scale, 18<<20)...)
	d.files = append(d.files, saveFiles(t, source.store, 25*d.scale, 0, 1, 40<<10, 300<<10)...)
	source.encodeVolumesOf(d.files[20*d.scale], d.files[len(d.files)-1])
	source.deleteFiles(d.files[0], d.files[20*d.scale])
	d.objects = savedObjects{}
	bucket := source.connectToS3(source)
	bucket.requireStatus(http.StatusOK, http.MethodPut, "/photos", nil)
	for index := range 5 * d.scale {
		bucket.putObject(d.objects, fmt.Sprint("/photos/", index), int64(index)*1000)
	}
	bucket.putMultipartObject(d.objects, "/photos/multipart")
	bucket.requireStatus(http.StatusOK, http.MethodPost, "/photos/unfinished?uploads=", nil)
}

func (d *disaster) backUpUnderFaults() {
	t, source := d.t, d.source
	bucket, overwritten := source.connectToS3(source), "/photos/overwritten"
	bucket.requireStatus(http.StatusOK, http.MethodPut, overwritten, []byte("first"))
	// Its versions become garbage while a backup runs, so the audit of the restored index fails without the hold.
	stopLoad := repeatInBackground(t, func() error {
		_, _ = bucket.SendRequest(t.Context(), http.MethodPut, overwritten, generateContent(rand.Uint64(), 1000)) // A fault may fail it.
		file, err := saveFile(context.Background(), source.store, 2000)
		if err == nil && file.seed%2 == 0 {
			err = source.store.Delete(context.Background(), file.ID)
		}
		time.Sleep(10 * time.Millisecond)
		return err
	})
	arguments := []string{"backup", d.location, "--mass-delete-percent=100"}
	startTime := time.Now()
	require.True(t, source.killWhen(func() bool { return time.Since(startTime) > 2*time.Second }, append(arguments, "--max-rate=4MiB")...))
	source.requireFailure(1, "no complete backup", "backup", "verify", d.location)
	require.EqualValues(t, 1<<24, source.runForSummary(arguments...).FirstVolumeID)

	source.deleteFiles(d.files[3], d.files[len(d.files)-3])
	d.files = slices.Concat(d.files, source.importFiles(7, 1000, 3), saveFiles(t, source.store, 20*d.scale, 100, 200<<10))
	source.encodeVolumesOf(d.files[len(d.files)-1]) // In most runs, the server that is killed below has a shard of it.
	bucket.deleteObject(d.objects, "/photos/1")
	bucket.putObject(d.objects, "/photos/2", 77)
	victims := []*cluster.Node{source.MetadataNodes[1], source.VolumeServers[0], source.IndexNodes[0]}
	var output strings.Builder
	command := source.newCommand(append(arguments, fmt.Sprintf("--max-rate=%dMiB", 2*d.scale))...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, command.Start())
	time.Sleep(rand.N(time.Second))
	cluster.Kill(victims...)
	require.NoError(t, command.Wait(), "%s", &output)
	stopLoad()
	require.Less(t, source.MetadataNodes[0].ReadMetric("smalti_cluster_backup_age_seconds"), waitTimeout.Seconds())
}

func (d *disaster) restoreUnderFaults(restored *site, arguments ...string) {
	t := d.t
	shortTimeoutClient, err := client.New(client.Config{Addresses: cluster.ListAddresses(restored.MetadataNodes), RetryTimeout: time.Millisecond})
	require.NoError(t, err)
	defer shortTimeoutClient.Close()
	var refusalCount atomic.Int64
	bucket := restored.connectToS3(d.source)
	stopReads := repeatInBackground(t, func() error {
		err := checkFile(context.Background(), shortTimeoutClient, d.files[rand.N(len(d.files))])
		if errors.Is(err, client.ErrUnavailable) {
			refusalCount.Add(1)
			return nil
		}
		// The source's access key exists once the restore has begun.
		if response, _ := bucket.SendRequest(context.Background(), http.MethodHead, "/photos/3", nil); response != nil && response.Status == http.StatusNotFound {
			return errors.New("an object that is still to come gets 404")
		}
		return err
	})
	hasFiles := func() bool {
		load, err := protocol.GetClusterLoad.CallAny(t.Context(), restored.store.MetadataNodes(), new(protocol.Empty))
		return err == nil && load.LiveFileCount > int64(15*d.scale)
	}
	require.True(t, restored.killWhen(hasFiles, append(arguments, "--concurrency=1")...))
	restored.requireFailure(1, "has not finished", "backup", t.TempDir())
	cluster.WaitUntil(t, waitTimeout, "the status names the restore, and no waiver", func() bool {
		status := string(restored.RunCommand("status"))
		return strings.Contains(status, "has not restored yet") && !strings.Contains(status, "accept-loss")
	})
	cluster.Restart(slices.Concat(restored.MetadataNodes, restored.VolumeServers)...)
	cluster.Kill(restored.VolumeServers[1])
	result := restored.runForSummary(arguments...)
	require.Less(t, result.TransferredFileCount, result.FileCount-int64(10*d.scale), "the restore resumes")
	cluster.Restart(restored.VolumeServers[1])
	stopReads()
	require.Positive(t, refusalCount.Load())
}
