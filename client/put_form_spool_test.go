package client

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

type mockFormStream struct{ statedStream }

func (mockFormStream) TrailerSize() int64 { return 0 }

// A server ends a raw body as stalled during a slow trailer, so the stream must be encoded as a form, or be repeatable.
func TestFormWhoseSpoolFailsCanOutlastASlowTrailer(t *testing.T) {
	const spoolLimit = 1 << 20
	_, store := startMockCluster(t)
	store.spoolBudget.limitBytes = spoolLimit
	body, err := store.newSource(t.Context(), mockFormStream{statedStream{bytes.NewReader(newContent(1000)), -1}})
	require.NoError(t, err)
	defer body.close()
	store.spoolBudget.usedBytes.Add(spoolLimit) // Other uploads fill the spool.
	_, err = io.Copy(io.Discard, &sourceReader{source: body})
	require.NoError(t, err)
	require.True(t, body.form != nil || body.isRepeatable(), "the body is raw, and its spool has failed: %v", body.tail.getLoss())
}
