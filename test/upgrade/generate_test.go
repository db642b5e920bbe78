package upgrade

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/overlay"
)

var archivePath = flag.String("archive", "", "store a cluster of the working tree in this file")

// generator fills a cluster with data in every format.
type generator struct {
	*cluster.Cluster
	gateway
	features storedFeatures
	// table is "files.tsv", as testdata/generate.sh describes it.
	table strings.Builder
}

// buildArchiveBinary gives snapshots, truncated logs, tables and checkpoints from little data, and keeps tus uploads for a century.
// The edits change no format.
func buildArchiveBinary(t *testing.T) string {
	edits := []overlay.Edit{
		{Path: "../../internal/log/replog/config.go", Original: "SegmentBytes, 4<<20", Replacement: "SegmentBytes, 32<<10"},
		{Path: "../../internal/log/replog/config.go", Original: "SnapshotBytes, 4<<20", Replacement: "SnapshotBytes, 32<<10"},
		{Path: "../../internal/index/indexnode/config.go", Original: "ArchiveJournalBytes, 64<<20", Replacement: "ArchiveJournalBytes, 1<<10"},
		{Path: "../../internal/index/pebblestore/store.go", Original: "Store) Close() error {", Replacement: "Store) Close() error { _ = s.Flush();"},
		{Path: "../../internal/index/names/resumable.go", Original: "Settings.ResumableExpiryMs", Replacement: "Settings.ResumableExpiryMs*36500"},
	}
	path := filepath.Join(t.TempDir(), "smalti")
	output, err := exec.Command("go", "build", "-overlay", overlay.Write(t, edits), "-o", path, "../../cmd/smalti").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

func (g *generator) waitUntil(description string, condition func() bool) {
	cluster.WaitUntil(g.t, waitTimeout, description, condition)
}

// fillVolume saves files of these sizes in one volume.
func (g *generator) fillVolume(sizes ...int) (ids []string) {
	var reply struct{ FIDs []string }
	require.NoError(g.t, json.Unmarshal(g.requireStatus(http.StatusOK, http.MethodGet, fmt.Sprint("/dir/assign?count=", len(sizes)), "").Body, &reply))
	for index, size := range sizes {
		g.requireStatus(http.StatusCreated, http.MethodPut, "/"+reply.FIDs[index], generateContent(size))
	}
	return reply.FIDs
}

// storeVolume fills a volume, passes its id to prepare, and then deletes the file of the first size.
func (g *generator) storeVolume(prepare func(volumeID string), sizes ...int) (volumeID string) {
	ids := g.fillVolume(sizes...)
	volumeID = getVolumeID(g.t, ids[0])
	prepare(volumeID)
	g.requireStatus(http.StatusAccepted, http.MethodDelete, "/"+ids[0], "")
	state := "deleted"
	for index, id := range ids {
		fmt.Fprintf(&g.table, "%s\t%d\t%s\n", id, sizes[index], state)
		state = "saved"
	}
	return volumeID
}

func (g *generator) sealVolume(volumeID string) {
	g.RunCommand("admin", "seal", volumeID, "--immediate")
}

func (g *generator) storeTokens() {
	enableCredentials(g.t, g.Cluster)
	createToken := func(name string) string {
		return strings.TrimSpace(string(g.RunCommand("admin", "token", "create", name, "--collection", "albums", "--valid-for", "36500d")))
	}
	g.features.Token, g.features.RevokedToken = createToken("albums-app"), createToken("leaked")
	g.RunCommand("admin", "token", "revoke", "leaked")
	g.TLS, g.Token = nil, ""
	restartWithEnvironment(g.Nodes())
	cluster.Restart(g.Node)
}

func (g *generator) storeCollections() {
	g.RunCommand("admin", "collection", "create", "albums", "--private", "--quota", "1GiB")
	g.RunCommand("admin", "collection", "create", "stories", "--ttl", "36500d", "--cache-max-age", "1m")
	g.features.PrivateID = g.saveFile("collection=albums", generateContent(privateSize))
	g.features.ExpiringID = g.saveFile("collection=stories", generateContent(expiringSize))
	g.features.ExpiredID = g.saveFile("collection=stories&ttl=2s", "expired")
	g.waitUntilExpired(g.features.ExpiredID)
}

func (g *generator) storeObjects() {
	g.features.AccessKey = string(g.RunCommand("admin", "access-key", "create"))
	photos := g.openBucket(g.features.AccessKey)
	sendRequest := func(method, target, body string) http.Header {
		return photos.requireStatus(http.StatusOK, method, target, body).Header
	}
	uploadPart := func(key string) (target, eTag string) {
		target = "/" + key + "?uploadId=" + photos.requireStatus(http.StatusOK, http.MethodPost, "/"+key+"?uploads", "").GetElement("UploadId")
		return target, sendRequest(http.MethodPut, target+"&partNumber=1", generateContent(partSize)).Get("ETag")
	}
	sendRequest(http.MethodPut, "", "")
	sendRequest(http.MethodPut, "/cat.jpg", "replaced")
	sendRequest(http.MethodPut, "/deleted.jpg", "deleted")
	target, eTag := uploadPart("clip.mp4")
	sendRequest(http.MethodPost, target, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+eTag+"</ETag></Part></CompleteMultipartUpload>")
	g.features.ResumableUploadPath = g.beginResumableUpload(generateContent(resumableSize))
	// The restart moves these rows to the store's tables. The later ones stay in the logs.
	restartWithEnvironment(g.IndexNodes)
	sendRequest(http.MethodPut, "/cat.jpg", generateContent(objectSize))
	photos.requireStatus(http.StatusNoContent, http.MethodDelete, "/deleted.jpg", "")
	uploadPart("unfinished.mp4")
}

func (g *generator) storePunchedVolume() {
	const deletedSize = 200_003
	g.storeVolume(g.sealVolume, deletedSize, 0, 101, 262_145, 3_000_001)
	restartWithEnvironment(g.MetadataNodes, "SMALTI_RECLAIM_DEADLINE=2s")
	g.waitUntil("the deleted file is erased", func() bool {
		return !slices.ContainsFunc(g.VolumeServers, func(server *cluster.Node) bool { return server.HasContent(generateContent(deletedSize)[:70]) })
	})
	var punchCount float64
	for _, server := range g.VolumeServers {
		punchCount += server.ReadMetric("smalti_volume_hole_punches_total")
	}
	require.Positive(g.t, punchCount)
	restartWithEnvironment(g.MetadataNodes)
}

// storeEncodedVolume also encodes the volumes that are sealed already.
func (g *generator) storeEncodedVolume() {
	restartWithEnvironment(g.MetadataNodes, "SMALTI_ENCODE_AFTER=0s")
	g.features.EncodedVolume = g.storeVolume(func(volumeID string) {
		g.sealVolume(volumeID)
		g.waitUntil("the volume has only index replicas", func() bool { return countFullReplicas(g.t, g.Cluster, volumeID) == 0 })
	}, 1001, 0, 1, 16_384, 262_144, 1_048_577)
	restartWithEnvironment(g.MetadataNodes)
}

func (g *generator) storeConvertingVolume() {
	g.features.ConvertingVolume = g.storeVolume(func(volumeID string) {
		g.sealVolume(volumeID)
		g.RunCommand("admin", "encode", volumeID)
		g.waitUntil("the volume has one full replica", func() bool { return countFullReplicas(g.t, g.Cluster, volumeID) == 1 })
	}, 1002, 3001, 300_001)
}

// TestWriteArchive stores the directory of a cluster as a crash leaves it.
func TestWriteArchive(t *testing.T) {
	if *archivePath == "" {
		t.Skip(`run "make release-archive"`)
	}
	c := cluster.Start(t, cluster.Options{
		Binary: buildArchiveBinary(t), MetadataNodeCount: 3, VolumeServerCount: 7, VolumeSize: "16MiB", HasIndex: true,
	})
	g := &generator{Cluster: c, gateway: getGateway(t, c)}
	g.storeCollections()
	g.storeTokens()
	g.storeObjects()
	backUpCluster(t, c) // It is encrypted, so large files would not compress.
	g.storeEncodedVolume()
	g.storePunchedVolume()
	g.storeConvertingVolume()
	g.storeVolume(func(string) {}, 1003, 7, 4007, 400_001, 1_400_000)
	g.RunCommand("admin", "maintenance", "start", "--server", c.VolumeServers[0].Address, "--for", "1s")
	require.FileExists(t, filepath.Join(c.MetadataNodes[0].DataDirectory, "generation-1", "manifest"))
	cluster.Kill(append(c.Nodes(), g.Node)...)

	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(c.Directory)))
	// The probe files have random bytes, which no server reads after a start.
	for _, path := range slices.Concat(listPaths(t, directory, "*.log"), listPaths(t, directory, "volume-?", "probe"), []string{directory + "/logs", directory + "/setup", directory + "/cluster.json"}) {
		require.NoError(t, os.RemoveAll(path))
	}
	features, err := json.Marshal(g.features)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, featuresFileName), features, 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "files.tsv"), []byte(g.table.String()), 0o644))
	writeArchive(t, *archivePath, directory)
}
