package imports

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestListContinuesPastAnUnavailableMap(t *testing.T) {
	s := startSiteWithServers(t, 6, "--racks=3")
	absent, present := s.VolumeServers[:3], s.VolumeServers[3:]
	for index, servers := range [][]*cluster.Node{absent, present} {
		volume := uint32(index + 1)
		s.importFiles(volume, map[fileid.Needle]string{newNeedle(volume, 1): "content"})
		s.sealParts(volume)
		s.movePart(s.lookUpImport(volume).Parts[0].Volume, servers)
	}
	cluster.Stop(absent...)
	var diagnostics bytes.Buffer
	command := s.NewCommand("ls")
	command.Stderr = &diagnostics
	output, _ := command.Output()
	require.Equal(t, cli.ExitUnavailable, command.ProcessState.ExitCode())
	require.Equal(t, newNeedle(2, 1).String()+"\n", string(output))
	require.Contains(t, diagnostics.String(), "The list lacks the files of imported volume 1")
}
