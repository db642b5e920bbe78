package bench

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
)

// startStore serves the HTTP API from a map, with the named defect.
func startStore(t *testing.T, defect string) client.Config {
	var files sync.Map
	var nextKey atomic.Int64
	mux := http.NewServeMux()
	mux.HandleFunc("GET /dir/assign", func(writer http.ResponseWriter, request *http.Request) {
		count := nextKey.Add(1)
		key := count
		if defect == "repeats keys" && count > 30 {
			key = 1
		}
		_, _ = fmt.Fprintf(writer, `{"fid":"1,%06x%018x","url":%q}`, key, count, request.Host)
	})
	mux.HandleFunc("PUT /{id}", func(writer http.ResponseWriter, request *http.Request) {
		content, _ := io.ReadAll(request.Body)
		_, _ = fmt.Fprintf(writer, `{"size":%d}`, len(content))
		switch defect {
		case "corrupts files":
			content[len(content)-1]++
		case "truncates files":
			content = content[:len(content)-1]
		case "loses files":
			return
		}
		files.Store(request.PathValue("id"), content)
	})
	mux.HandleFunc("GET /{id}", func(writer http.ResponseWriter, request *http.Request) {
		if content, found := files.Load(request.PathValue("id")); found {
			_, _ = writer.Write(content.([]byte))
		} else {
			http.NotFound(writer, request)
		}
	})
	mux.HandleFunc("DELETE /{id}", func(writer http.ResponseWriter, request *http.Request) {
		if defect != "ignores deletes" {
			files.Delete(request.PathValue("id"))
		}
		_, _ = io.WriteString(writer, "{}")
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return client.Config{Addresses: []string{server.Listener.Addr().String()}}
}

func TestEachDefectOfAStoreIsReported(t *testing.T) {
	for defect, expected := range map[string]string{
		"none":            "",
		"repeats keys":    "assigned twice",
		"corrupts files":  "content differs",
		"truncates files": "content ends",
		"loses files":     "is missing",
		"ignores deletes": "deleted file",
	} {
		t.Run(defect, func(t *testing.T) {
			command := Command{
				Protocol: "http", Rate: 1000, Concurrency: 8, Preload: 20, ReadBack: true, Seed: 1, RangeSize: 1,
				Duration: 200 * time.Millisecond, Timeout: time.Minute, Interval: time.Second,
			}
			require.NoError(t, command.Mix.UnmarshalText([]byte("Upload=2, read ,delete")))
			require.NoError(t, command.Sizes.UnmarshalText([]byte("1-20 KiB")))
			err := command.Execute(t.Context(), startStore(t, defect), io.Discard)
			if expected == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, expected)
			}
		})
	}
}

func TestFailuresRankAsInfiniteLatency(t *testing.T) {
	recorder := newRecorder(time.Now(), time.Second)
	for index := range 1000 {
		next := sample{operation: Upload, offset: time.Duration(index) * time.Millisecond, latency: time.Millisecond}
		if index >= 500 && index < 505 {
			next.err = io.EOF
		}
		recorder.add([]sample{next})
	}
	report := recorder.buildReport(0, time.Second)
	result := report.Results[0]
	require.EqualValues(t, 1, result.P99)
	require.True(t, math.IsInf(float64(result.P999), 1))
	require.EqualValues(t, 5, result.LongestGap)
	require.Equal(t, map[int64]int64{2: 995}, result.Timeline[0].Histogram, "the bucket of 1 ms ends at 1,003 µs")
	require.ErrorContains(t, report.Check(), "5 operations failed")
}

func TestZipfFavorsLowIndexes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for exponent, expectedShare := range map[float64]float64{0: 0.01, 1: math.Log(11) / math.Log(1001), 2: 0.91} {
		const drawCount = 20000
		hitCount := 0
		for range drawCount {
			if drawZipf(random, exponent, 1000) < 10 {
				hitCount++
			}
		}
		require.InDelta(t, expectedShare, float64(hitCount)/drawCount, 0.01, "exponent %g", exponent)
	}
}

func TestRetryAfterIsObeyedOnlyOnRequest(t *testing.T) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1)%2 == 0 {
			_, _ = io.WriteString(writer, `{"fid":"1,01"}`)
			return
		}
		writer.Header().Set("Retry-After", "3600")
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	assign := func(obeysRetryAfter bool) error {
		config := client.Config{Addresses: []string{server.Listener.Addr().String()}}
		_, err := newHTTPDriver(config, httpOptions{obeysRetryAfter: obeysRetryAfter, maxConnections: 1}).assign(ctx)
		return err
	}
	require.NoError(t, assign(false))
	require.ErrorContains(t, assign(true), "status 503")
	require.NoError(t, ctx.Err(), "a wait past the deadline is not started")
}

func TestDelayedOperationsAreNotSent(t *testing.T) {
	r := run{Command: &Command{MaxDelay: time.Second, Timeout: time.Hour}, recorder: newRecorder(time.Now().Add(-time.Minute), time.Second)}
	require.NoError(t, r.Mix.UnmarshalText([]byte("assign")))
	callCount := 0
	r.work(rand.New(rand.NewPCG(1, 1)), func() (time.Time, bool) {
		callCount++
		return r.recorder.start, callCount == 1
	})
	require.ErrorContains(t, r.recorder.buildReport(0, time.Second).Check(), errNotSent.Error())
}
