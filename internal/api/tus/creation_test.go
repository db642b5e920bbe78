package tus

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	tusd "github.com/tus/tusd/v2/pkg/handler"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func FuzzCreation(f *testing.F) {
	f.Add("ttl=3m", "filename YS5tcDQ=, collection c3Rvcmllcw==,flag")
	f.Add("collection=a", "collection Yg==")
	f.Add("jwt=%", "collection LnVwbG9hZHM=")
	f.Add("", "a YQ==,a Yg==,b  YQ")
	f.Fuzz(func(t *testing.T, query, text string) {
		metadata, err := parseMetadata(text)
		if err != nil {
			require.Equal(t, rpc.InvalidArgument, rpc.CodeOf(err))
			return
		}
		require.Equal(t, tusd.ParseMetadataHeader(text), metadata)
		for pair := range strings.SplitSeq(text, ",") {
			if key, _, _ := strings.Cut(strings.TrimSpace(pair), " "); key != "" {
				require.Contains(t, metadata, key)
			}
		}
		class, err := parseClass(query, metadata)
		if err != nil {
			require.Equal(t, rpc.InvalidArgument, rpc.CodeOf(err))
			return
		}
		require.False(t, collection.IsReserved(class.Collection))
		if name := metadata["collection"]; name != "" {
			expected, err := collection.ParseName(name)
			require.NoError(t, err)
			require.Equal(t, expected, class.Collection)
		}
	})
}

func TestPartEndsEarlyOnlyAfterItsMinimumSize(t *testing.T) {
	readPart := func(limitBytes int64, remainingTime time.Duration) int64 {
		part := &partReader{source: bytes.NewReader(make([]byte, 2*maxPartSize)), buffers: bufferpool.NewBudget(limitBytes), deadline: time.Now().Add(remainingTime)}
		size, err := io.Copy(io.Discard, part)
		require.NoError(t, err)
		require.False(t, part.isLast)
		return size
	}
	require.EqualValues(t, maxPartSize, readPart(1, time.Hour))
	require.EqualValues(t, minPartSize, readPart(1, -time.Second))
	require.EqualValues(t, minPartSize, readPart(0, time.Hour))
}
