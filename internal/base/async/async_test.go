package async

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSignalCoalescesNotifications(t *testing.T) {
	signal := NewSignal()
	signal.Notify()
	signal.Notify()
	require.Len(t, signal, 1)
}

func TestSleepEndsWithContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	require.True(t, Sleep(ctx, time.Microsecond))
	cancel()
	require.False(t, Sleep(ctx, time.Hour))
}

func TestAwaitReturnsOutcome(t *testing.T) {
	value, err := Await(t.Context(), func(done func(int, error)) { go done(7, io.EOF) })
	require.Equal(t, 7, value)
	require.ErrorIs(t, err, io.EOF)
}

func TestAwaitEndsWithContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var complete func(int, error)
	_, err := Await(ctx, func(done func(int, error)) { complete = done })
	require.ErrorIs(t, err, context.Canceled)
	complete(7, nil) // It must return although nothing receives the outcome.
}
