package erasure

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/salvage"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func replaceDisks(nodes ...*cluster.Node) {
	cluster.Kill(nodes...)
	for _, node := range nodes {
		node.WipeDisk()
	}
}

func (s *site) listReplicaServers() (servers []*cluster.Node) {
	for _, replica := range s.getVolume().Replicas {
		servers = append(servers, s.FindNode(replica.Address))
	}
	return servers
}

// requireSalvagedFiles compares the export of stopped servers with the live and the deleted files.
func (s *site) requireSalvagedFiles(servers []*cluster.Node) {
	arguments := []string{"salvage", "--json", "--output", s.t.TempDir()}
	for _, server := range servers {
		arguments = append(arguments, server.DataDirectory)
	}
	records := map[string]salvage.Record{}
	output, _ := s.NewCommand(arguments...).Output() // Other volumes, which have lost replicas, may be incomplete.
	for line := range bytes.Lines(output) {
		var record salvage.Record
		require.NoError(s.t, json.Unmarshal(line, &record))
		if record.Volume == s.volume || record.Volume == 0 {
			records[record.ID] = record
		}
	}
	require.Len(s.t, records, len(s.files)+len(s.deleted), "%v", records[""])
	for _, file := range s.files {
		require.Equal(s.t, salvage.Saved, records[file.id].State, file.id)
		content, err := os.ReadFile(records[file.id].Path)
		require.NoError(s.t, err)
		require.True(s.t, string(content) == file.getContent(), file.id)
	}
	for _, file := range s.deleted {
		require.Equal(s.t, salvage.Deleted, records[file.id].State, file.id)
	}
}

func TestEncodedVolumeOutlastsItsIndexReplicasAndTheMetadata(t *testing.T) {
	requireFullSize(t)
	s := startSite(t, "--racks=6", "--encode-after=1s")
	s.waitUntilComplete(0)
	s.waitUntilUsage(1.45)
	s.deleteFiles(2)

	lost := s.listReplicaServers()
	replaceDisks(lost...)
	cluster.Restart(lost...)
	cluster.WaitUntil(t, convergenceTimeout, "the index replicas are recreated", func() bool { return s.checkFiles() == nil })
	s.waitUntilComplete(0)
	s.deleteFiles(1)

	replaceDisks(s.MetadataNodes...)
	cluster.Launch(s.MetadataNodes...)
	cluster.WaitUntil(t, convergenceTimeout, "every volume server has announced itself", func() bool {
		plan, _ := s.tryCommand("admin recover")
		return strings.Contains(plan, fmt.Sprintf("Volume servers             %d,", serverCount))
	})
	// Other volumes, without files, may still name the wiped disks.
	plan := s.RunCommand("admin", "recover", "--yes", "--inventory", s.WriteInventory(), "--absent", lost[0].Address+","+lost[1].Address+","+lost[2].Address)
	require.Contains(t, string(plan), "Encoded volumes            1\n")
	cluster.WaitUntilReady(s.Nodes()...)
	if strings.Contains(string(plan), "whose deletes may be only on absent servers") {
		s.RunCommand("admin", "recover", "--declare-loss", "--yes", "--absent", strings.Join(cluster.ListAddresses(lost), ","))
		s.RunCommand("admin", "accept-loss", fmt.Sprint(s.volume), "--yes")
	}
	volume := s.waitUntilComplete(0)
	require.NoError(t, s.checkFiles())
	s.deleteFiles(1)

	absent := s.listShardServers(volume)[:4]
	cluster.Stop(s.VolumeServers...)
	s.requireSalvagedFiles(slices.DeleteFunc(slices.Clone(s.VolumeServers), func(server *cluster.Node) bool { return slices.Contains(absent, server) }))
}
