package indexnode

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"hash/crc32"
	"log/slog"
	"math"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

var preloadedNameCount = flag.Int("preloaded-names", 0, "names in the stores before TestLoad starts")

// userBitCount makes half of the names belong to about 1,000 of 8 million users.
const userBitCount = 24

func scrambleUser(rank uint64) uint64 { return rank * 2654435761 % 1e10 }

func formatName(user, first, second uint64) string {
	return fmt.Sprintf("users/%010d/pic/%016x%016x.jpg", user, first, second)
}

// preloadNames adds names with the distribution of the load to new nodes, whose stores share the tables through hard links.
func preloadNames(t *testing.T, processes []*process, bucketID uint64) {
	var directories []string
	for _, p := range processes {
		p.killNode()
		directories = append(directories, filepath.Join(p.config.Directory, "state-1", "store"))
	}
	store, err := pebblestore.Open(pebblestore.Config{FS: vfs.OS{}, Directory: directories[0], Logger: slog.Default()})
	require.NoError(t, err)
	pages := make(chan []byte, 4)
	go generatePages(bucketID, pages)
	require.NoError(t, store.LoadPages(pages))
	t.Logf("%d preloaded names take %d bytes each", *preloadedNameCount, store.MeasureDiskBytes()/int64(*preloadedNameCount))
	require.NoError(t, store.Close())
	entries, err := os.ReadDir(directories[0])
	require.NoError(t, err)
	for _, directory := range directories[1:] {
		require.NoError(t, cmp.Or(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
		for _, entry := range entries {
			source, target := filepath.Join(directories[0], entry.Name()), filepath.Join(directory, entry.Name())
			if filepath.Ext(source) == ".sst" {
				require.NoError(t, os.Link(source, target))
				continue
			}
			content, err := os.ReadFile(source)
			require.NoError(t, cmp.Or(err, os.WriteFile(target, content, 0o600)))
		}
	}
	restartAll(t, processes)
	for _, p := range processes {
		p.waitUntilServing()
	}
}

func generatePages(bucketID uint64, pages chan<- []byte) {
	defer close(pages)
	ranks := make([]uint64, 1<<(userBitCount-1))
	for index := range ranks {
		ranks[index] = uint64(index)
	}
	slices.SortFunc(ranks, func(a, b uint64) int { return cmp.Compare(scrambleUser(a), scrambleUser(b)) })
	var page []byte
	sendPage := func() {
		pages <- binary.LittleEndian.AppendUint32(page, crc32.Checksum(page, crc32.MakeTable(crc32.Castagnoli)))
		page = make([]byte, 0, cap(page))
	}
	for _, rank := range ranks {
		share := (math.Ldexp(2, -bits.Len64(rank)) - math.Ldexp(2, -userBitCount)) / userBitCount
		nameCount := uint64(share*float64(*preloadedNameCount) + rand.Float64())
		for index := range nameCount {
			if len(page) > 1<<20 {
				sendPage()
			}
			spacing := math.MaxUint64 / nameCount
			key := append(binary.BigEndian.AppendUint64([]byte{'o'}, bucketID), formatName(scrambleUser(rank), index*spacing+rand.Uint64N(spacing), rand.Uint64())...)
			value, _ := (&schema.Object{
				Version: rand.Uint64N(1 << 32), ModifyTimeMs: 1<<40 + rand.Int64N(1<<36), Size: rand.Uint64N(1 << 22), Md5: binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, rand.Uint64()), rand.Uint64()),
				FileId: schema.EncodeFileID(fileid.ID{Volume: rand.Uint32N(1 << 18), BaseKey: rand.Uint32N(1 << 16), BatchCount: 1, MAC: rand.Uint64()}),
			}).MarshalVT()
			page = protowire.AppendBytes(protowire.AppendBytes(page, key), value)
		}
	}
	sendPage()
}
