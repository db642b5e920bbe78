package erasure

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	serverCount        = 18
	parallelCallCount  = 8
	convergenceTimeout = 5 * time.Minute
)

var isFullSize = flag.Bool("full-size", false, "encode a volume of 1 GiB instead of 32 MiB, and run the slower tests")

func getVolumeBytes() int {
	if *isFullSize {
		return 1 << 30
	}
	return 32 << 20
}

// site is a cluster with one volume that has files.
type site struct {
	*cluster.Cluster
	t              *testing.T
	volume         uint32
	files, deleted []storedFile
	contentBytes   int
	// emptyBytes is the disk usage of the volume servers before the first upload.
	emptyBytes int64
}

type storedFile struct {
	id   string
	size int
	seed uint64
}

func (f storedFile) getContent() string {
	content := make([]byte, f.size)
	_, _ = rand.NewChaCha8([32]byte{byte(f.seed), byte(f.seed >> 8), byte(f.seed >> 16)}).Read(content)
	return string(content)
}

// drawSize follows the reference mix: half thumbnails, 49% photos and 1% videos, which are scaled to the volume.
func drawSize(random *rand.Rand) int {
	switch percentile := random.IntN(100); {
	case percentile < 50:
		return 10_000 + random.IntN(190_000)
	case percentile < 99:
		return 200_000 + random.IntN(min(7_800_000, getVolumeBytes()/32))
	}
	return getVolumeBytes()/64 + random.IntN(getVolumeBytes()/16)
}

func startSite(t *testing.T, arguments ...string) *site {
	return startSiteWith(t, cluster.Options{ExtraArguments: arguments})
}

func startSiteWith(t *testing.T, options cluster.Options) *site {
	options.MetadataNodeCount, options.VolumeServerCount, options.VolumeSize, options.DiskSize = 3, serverCount, "2GiB", "64GiB"
	options.ExtraArguments = append(options.ExtraArguments, "--gateways=1")
	s := &site{t: t, Cluster: cluster.Start(t, options)}
	s.emptyBytes = s.measureUsage()
	s.fillVolume()
	s.RunCommand("admin", "seal", fmt.Sprint(s.volume), "--immediate")
	return s
}

// fillVolume uploads only to the ids of one volume.
func (s *site) fillVolume() {
	seed := rand.Uint64()
	s.t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	var uploads errgroup.Group
	uploads.SetLimit(parallelCallCount)
	for s.contentBytes < getVolumeBytes() {
		var reply struct{ FID, URL string }
		status, body := cluster.SendRequest(http.MethodGet, s.MetadataNodes[0].URL("/dir/assign"), nil, "")
		require.Equal(s.t, http.StatusOK, status, body)
		require.NoError(s.t, json.Unmarshal([]byte(body), &reply))
		id, err := fileid.Parse(reply.FID)
		require.NoError(s.t, err)
		if len(s.files) == 0 {
			s.volume = id.Volume
		} else if id.Volume != s.volume {
			continue
		}
		file := storedFile{reply.FID, drawSize(random), uint64(len(s.files))}
		s.files, s.contentBytes = append(s.files, file), s.contentBytes+file.size
		uploads.Go(func() error {
			return requireStatus(http.StatusCreated, http.MethodPut, "http://"+reply.URL+"/"+file.id, file.getContent())
		})
	}
	require.NoError(s.t, uploads.Wait())
}

func requireStatus(expected int, method, url, content string) error {
	if status, body := cluster.SendRequest(method, url, nil, content); status != expected {
		return fmt.Errorf("%s %s: status %d, expected %d: %.300s", method, url, status, expected, body)
	}
	return nil
}

func (s *site) getURL(file storedFile) string { return s.Gateways[0].URL("/" + file.id) }

func (s *site) deleteFiles(fileCount int) {
	for _, file := range s.files[:fileCount] {
		require.NoError(s.t, requireStatus(http.StatusAccepted, http.MethodDelete, s.getURL(file), ""))
		s.contentBytes -= file.size
	}
	s.files, s.deleted = s.files[fileCount:], append(s.deleted, s.files[:fileCount]...)
}

// checkFiles reads each file whole and in a range, without a retry.
func (s *site) checkFiles() error {
	var reads errgroup.Group
	reads.SetLimit(parallelCallCount)
	for _, file := range s.files {
		reads.Go(func() error {
			content := file.getContent()
			if status, body := cluster.SendRequest(http.MethodGet, s.getURL(file), nil, ""); status != http.StatusOK || body != content {
				return fmt.Errorf("GET %s: status %d with %d bytes, expected the %d that were saved: %.200q", file.id, status, len(body), file.size, body)
			}
			header := http.Header{"Range": {fmt.Sprintf("bytes=%d-%d", file.size/3, file.size/2)}}
			if status, body := cluster.SendRequest(http.MethodGet, s.getURL(file), header, ""); status != http.StatusPartialContent || body != content[file.size/3:file.size/2+1] {
				return fmt.Errorf("GET %s with %v: status %d: %.200q", file.id, header, status, body)
			}
			return nil
		})
	}
	for _, file := range s.deleted {
		reads.Go(func() error { return requireStatus(http.StatusNotFound, http.MethodGet, s.getURL(file), "") })
	}
	return reads.Wait()
}

func (s *site) getVolume() *protocol.VolumeDetail {
	listing := new(protocol.ListVolumeDetailsResponse)
	require.NoError(s.t, protojson.Unmarshal(s.RunCommand("admin", "volumes", fmt.Sprint(s.volume), "--json"), listing))
	return listing.Volumes[0]
}

// waitUntilComplete waits for a stripe above minNumber with all its shards, three index replicas and no move.
func (s *site) waitUntilComplete(minNumber uint32) (volume *protocol.VolumeDetail) {
	cluster.WaitUntil(s.t, convergenceTimeout, "the volume has all its shards, and only index replicas", func() bool {
		volume = s.getVolume()
		stripe := volume.Stripe
		return stripe.GetNumber() > minNumber && len(stripe.Shards) == int(stripe.DataCount+stripe.ParityCount) && len(volume.Replicas) == 3 &&
			volume.TolerableFailureCount == int32(stripe.ParityCount) &&
			!slices.ContainsFunc(volume.Replicas, func(replica *protocol.ReplicaDetail) bool {
				return !replica.IsIndex || !replica.Available || replica.Unverified
			})
	})
	return volume
}

func (s *site) measureUsage() (byteCount int64) {
	for _, server := range s.VolumeServers {
		byteCount += server.MeasureDiskUsage()
	}
	return byteCount
}

// waitUntilUsage counts everything that the volume servers have added since their start. A small volume may exceed maxRatio by a constant.
func (s *site) waitUntilUsage(maxRatio float64) {
	limit := maxRatio * float64(s.contentBytes)
	if !*isFullSize {
		limit += 4 << 20
	}
	var usedBytes int64
	defer func() {
		s.t.Logf("%d files of %d bytes take %d bytes, or %.4f times their size", len(s.files), s.contentBytes, usedBytes, float64(usedBytes)/float64(s.contentBytes))
	}()
	cluster.WaitUntil(s.t, convergenceTimeout, "the full replicas and the replaced shards are erased", func() bool {
		usedBytes = s.measureUsage() - s.emptyBytes
		return float64(usedBytes) <= limit
	})
}

// listShardServers returns the servers of the shards that have no replica, those of the data shards first.
func (s *site) listShardServers(volume *protocol.VolumeDetail) (servers []*cluster.Node) {
	for _, shard := range volume.Stripe.Shards {
		if !slices.ContainsFunc(volume.Replicas, func(replica *protocol.ReplicaDetail) bool { return replica.Address == shard.Address }) {
			servers = append(servers, s.FindNode(shard.Address))
		}
	}
	return servers
}

// tryCommand returns both outputs of a command that may fail.
func (s *site) tryCommand(line string) (output string, err error) {
	combined, err := s.NewCommand(strings.Fields(line)...).CombinedOutput()
	return string(combined), err
}
