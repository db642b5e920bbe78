package client

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestClosedConnectionIsNotTheEndOfAFile(t *testing.T) {
	for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF} {
		err := exportError("get", rpc.Errorf(rpc.Unavailable, "connect: %w", cause))
		require.ErrorIs(t, err, ErrUnavailable)
		require.NotErrorIs(t, err, cause)
	}
}
