package controller

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestCorruptCollectionNamesAreReported(t *testing.T) {
	c := &Controller{state: metadata.New(1)}
	c.collections.usage.Store(&usageTable{byName: map[string]usage{"\x00\x82": {}, "\x00\x83": {}}, computedAt: time.Now(), lifetime: time.Hour})
	statuses := c.describeCollections()
	require.Len(t, statuses, 2)
	require.NotEqual(t, statuses[0].Settings.Name, statuses[1].Settings.Name)
	require.NotPanics(t, func() { collectCollections(statuses, make(chan prometheus.Metric, 100)) })
	_, err := protojson.Marshal(statuses[0])
	require.NoError(t, err)
}
