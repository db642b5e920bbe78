package cli

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

func TestVolumesPrintsNoToleranceThatANodeMayHaveOmitted(t *testing.T) {
	defer func(original *os.File) { os.Stdout = original }(os.Stdout)
	for clusterVersion, expected := range map[version.Cluster]string{version.Cluster3: "?", version.Cluster4: "0"} {
		node, s := startFakeNode(t)
		stubProcedure(node, protocol.Members, &protocol.MembersResponse{ClusterVersion: uint32(clusterVersion)}, nil)
		protocol.ListVolumeDetails.Handle(node, func(_ context.Context, request *protocol.ListVolumeDetailsRequest) (*protocol.ListVolumeDetailsResponse, error) {
			if request.AfterVolume > 0 {
				return new(protocol.ListVolumeDetailsResponse), nil
			}
			return &protocol.ListVolumeDetailsResponse{Volumes: []*protocol.VolumeDetail{{Id: 1}}}, nil
		})
		output, err := os.Create(filepath.Join(t.TempDir(), "output"))
		require.NoError(t, err)
		os.Stdout = output
		require.NoError(t, new(volumesCommand).Run(t.Context(), s))
		require.NoError(t, output.Close())
		text, err := os.ReadFile(output.Name())
		require.NoError(t, err)
		columns := strings.Fields(string(text))
		require.Equal(t, expected, columns[len(columns)-1])
	}
}
