package metadatatest

import (
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// Session is the session that OpenImport opens.
const Session = 7

// Reserve raises the cluster version, and reserves the volume ids below end.
func (c *Cluster) Reserve(end uint32) {
	require.Nil(c.t, c.Apply(&metadata.RaiseVersion{ClusterVersion: uint32(version.Cluster2), CheckedIndex: c.Index()}))
	require.Nil(c.t, c.Apply(&metadata.ConfigureImports{Request: &protocol.ConfigureImportsRequest{EndReserved: &end}}))
}

// TryImport applies request. A part that it creates is on the servers 1 to 3.
func (c *Cluster) TryImport(request *protocol.ChangeImportRequest) metadata.ImportResult {
	return c.Apply(&metadata.ChangeImport{Request: request, NewPart: c.NewVolume(request.PartSizeBytes, 1, 2, 3)}).(metadata.ImportResult)
}

// Import applies request for Session, and returns the newest part.
func (c *Cluster) Import(source uint32, request *protocol.ChangeImportRequest) (part uint32) {
	request.Source, request.Session = source, Session
	result := c.TryImport(request)
	require.NoError(c.t, result.Err)
	return result.LastPart
}

// OpenImport gives Session the lease of a volume, and returns the newest part.
func (c *Cluster) OpenImport(source uint32, sizeBytes uint64) (part uint32) {
	return c.Import(source, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_OPEN, Owner: "host", PartSizeBytes: sizeBytes})
}
