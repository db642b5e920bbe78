package client

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlainStreamWithoutASpoolIsNotSentAsAForm(t *testing.T) {
	_, store := startMockCluster(t)
	store.spoolBudget.limitBytes = -1
	content := newContent(1000)
	info, err := store.Upload(t.Context(), statedStream{bytes.NewReader(content), -1}, Attributes{})
	require.NoError(t, err)
	requireRange(t, store, info.ID, 0, -1, content)
}
