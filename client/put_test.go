package client

import (
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestLatePhotoIsSentToAnotherReplica(t *testing.T) {
	cluster, store := startMockCluster(t)
	content := newContent(protocol.MaxInlineSize + 1)
	_, err := store.Upload(t.Context(), bytes.NewReader(content), Attributes{})
	require.NoError(t, err)
	cluster.stallsNextPut.Store(true) // The server still answers pings.
	info, err := store.Upload(t.Context(), bytes.NewReader(content), Attributes{})
	require.NoError(t, err)
	require.False(t, cluster.stallsNextPut.Load())
	requireRange(t, store, info.ID, 0, -1, content)
}

func TestCoordinatorIsStalledOnlyIfAnotherReplicaAnswers(t *testing.T) {
	cluster, store := startMockCluster(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0") // It never accepts, like a paused process.
	require.NoError(t, err)
	defer listener.Close()
	paused, running := store.pool.Client(listener.Addr().String()), store.pool.Client(cluster.locations[0].Address)
	require.False(t, isStalled(t.Context(), paused, paused))
	require.False(t, isStalled(t.Context(), running, paused))
	for !isStalled(t.Context(), paused, running) { // A busy machine can delay the answer.
	}
	require.False(t, paused.IsResponsive())
}

type statedStream struct {
	io.Reader
	length int64
}

func (s statedStream) ContentLength() int64 { return s.length }

func TestStreamIsSavedOnlyIfItEndsAtItsStatedLength(t *testing.T) {
	for _, size := range []int64{100, 1 << 20, maxHedgedSize + 2} {
		cluster, store := startMockCluster(t)
		content := newContent(int(size))
		failure := errors.New("wrong checksum")
		_, err := store.Upload(t.Context(), statedStream{io.MultiReader(bytes.NewReader(content), iotest.ErrReader(failure)), size}, Attributes{})
		require.ErrorIs(t, err, failure)
		_, err = store.Upload(t.Context(), statedStream{bytes.NewReader(content), size + 1}, Attributes{})
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		if size > maxHedgedSize {
			_, err = store.Upload(t.Context(), statedStream{bytes.NewReader(content), size - 1}, Attributes{})
			require.ErrorContains(t, err, "exceeds its ContentLength")
		}
		for key := range cluster.files.Range {
			t.Errorf("key %d was saved", key)
		}
		for _, length := range []int64{size, -1} {
			info, err := store.Upload(t.Context(), statedStream{bytes.NewReader(content), length}, Attributes{})
			require.NoError(t, err)
			requireRange(t, store, info.ID, 0, -1, content)
		}
	}
}

func TestStreamBeyondTheSpoolLimitIsSentOnce(t *testing.T) {
	cluster, store := startMockCluster(t)
	store.spoolBudget.limitBytes, cluster.abortOffset = 100_000, 500_000
	cluster.abortCount.Store(1)
	_, err := store.Upload(t.Context(), statedStream{bytes.NewReader(newContent(1 << 20)), -1}, Attributes{})
	require.ErrorContains(t, err, "limit of 100000 bytes")
	_, err = store.Upload(t.Context(), statedStream{bytes.NewReader(newContent(1 << 20)), -1}, Attributes{})
	require.NoError(t, err)
	require.Zero(t, store.spoolBudget.usedBytes.Load())
}

func TestFailedStreamLeavesOtherIdleConnectionsUnused(t *testing.T) {
	const idleCount = 4
	content := newContent(1 << 20)
	for _, expectedErr := range []error{io.ErrUnexpectedEOF, ErrUnavailable} {
		cluster, store := startMockCluster(t)
		for _, location := range slices.Repeat(cluster.locations, idleCount) {
			idle, err := store.connections.dial(t.Context(), store.pool.Client(location.Address))
			require.NoError(t, err)
			store.connections.release(idle)
		}
		stream := io.Reader(bytes.NewReader(content))
		if errors.Is(expectedErr, ErrUnavailable) {
			store.spoolBudget.limitBytes, cluster.abortOffset = -1, 500_000
			cluster.abortCount.Store(1)
		} else {
			stream = io.MultiReader(stream, iotest.ErrReader(expectedErr))
		}
		_, err := store.Upload(t.Context(), statedStream{stream, -1}, Attributes{})
		assert.ErrorIs(t, err, expectedErr)
		assert.EqualValues(t, len(cluster.locations)*idleCount-1, store.connections.openCount.Load())
	}
}
