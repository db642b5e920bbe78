package rpc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestResponsesStayValidUntilTheyAreRecycled(t *testing.T) {
	_, address := startServer(t, handleEcho)
	pool := NewPool(Dialer{})
	defer pool.Close()
	var recycler Recycler
	call := func(value byte, size int) *Bytes {
		response, err := echo.WithRecycler(&recycler).Call(t.Context(), pool.Client(address), new(Bytes(bytes.Repeat([]byte{value}, size))))
		require.NoError(t, err)
		return response
	}
	first, second := call(1, minRecycledSize), call(2, minRecycledSize)
	call(3, 1) // The connection has now added the earlier responses.
	require.Equal(t, minRecycledSize, bytes.Count(*first, []byte{1}))
	require.Equal(t, minRecycledSize, bytes.Count(*second, []byte{2}))
	require.Len(t, recycler.buffers, 2)
	recycler.Recycle()
	require.Empty(t, recycler.buffers)
}
