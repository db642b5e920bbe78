package volumeserver

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/timebounds"
)

func TestSlowServerKeepsAStatedTimeThatHasPassed(t *testing.T) {
	const serverUnix, clusterUnix = 1000, 1240
	readClock := func(context.Context) (timebounds.Bounds, error) {
		return timebounds.Bounds{Earliest: time.Unix(clusterUnix, 0), Latest: time.Unix(clusterUnix, 0)}, nil
	}
	for statedUnix, expected := range map[int64]int64{0: serverUnix, clusterUnix: clusterUnix, clusterUnix + 1: serverUnix} {
		attributes := blobapi.Attributes{ModifiedAt: serverUnix}
		require.NoError(t, keepStatedTime(t.Context(), &attributes, statedUnix, readClock))
		require.Equal(t, expected, attributes.ModifiedAt)
	}
}

func TestFirstAttemptIsUsedOnlyIfTheCallerClockIsPlausible(t *testing.T) {
	const nowUnix = 10_000
	for header, expected := range map[string]bool{
		"10000 0": true, "10001 0": true, "9940 0": true, "6400 3600": true, "6400 3540": true, "6400 3601": true,
		"10002 0": false, "9939 0": false, "6400 3539": false, "6400 3602": false, "13600 -3600": false, "0 10000": false,
		"": false, "10000": false, "10000 x": false, "9223372036854775807 9223372036854775807": false,
	} {
		require.Equal(t, expected, isCallerClockPlausible(protocol.ParseFirstAttempt(header), nowUnix), "header %q", header)
	}
}

func TestStatedTimeOverridesTheFirstAttempt(t *testing.T) {
	c := startCluster(t)
	firstAttempt := protocol.FirstAttempt{StartUnix: time.Now().Unix() - 3600, AgeSeconds: 3600}
	for query, expectedUnix := range map[string]int64{"": firstAttempt.StartUnix, "?ts=-1": firstAttempt.StartUnix, "?ts=1000": 1000} {
		response := c.a.send(http.MethodPut, c.assign().String()+query, strings.NewReader("photo"), protocol.FirstAttemptHeader, firstAttempt.FormatHeader())
		response.expect(http.StatusCreated, "")
		require.Equal(t, time.Unix(expectedUnix, 0).UTC().Format(http.TimeFormat), response.Header.Get("Last-Modified"), "query %q", query)
	}
}
