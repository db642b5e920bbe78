package collections

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBenchAndListTakeACollection(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runCollectionCommand("create", "load")
	id, previousCount := s.uploadFile(s.metadata, "", "a"), 0
	for _, protocol := range []string{"client", "http"} {
		s.RunCommand("bench", "--collection", "load", "--protocol", protocol, "--rate", "50", "--duration", "200ms", "--warmup", "0s")
		fileCount := len(strings.Fields(string(s.RunCommand("ls", "--collection", "load"))))
		require.Greater(t, fileCount, previousCount)
		require.Len(t, strings.Fields(string(s.RunCommand("ls"))), fileCount+1)
		previousCount = fileCount
	}
	require.Equal(t, id+"\n", string(s.RunCommand("ls", "--collection", "default")))
	for _, name := range []string{"", "lod", ".objects"} {
		require.Error(t, s.NewCommand("ls", "--collection", name).Run(), name)
	}
}
