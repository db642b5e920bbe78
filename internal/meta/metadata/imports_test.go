package metadata_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

type importRequest = protocol.ChangeImportRequest

func TestReservedIDsAreNotDropped(t *testing.T) {
	c := newCluster(t)
	reserve := &metadata.ConfigureImports{Request: &protocol.ConfigureImportsRequest{EndReserved: new(uint32(100))}}
	require.ErrorContains(t, c.Apply(reserve).(error), "cluster version 2")
	c.Reserve(50)
	require.ErrorContains(t, c.Apply(reserve).(error), "from 2 to 49 are already reserved")
	require.ErrorIs(t, c.CheckDelete(2, 0), metadata.ErrUnknownVolume)
	require.Equal(t, metadata.NotSaved, c.FileState(49, 0))
	require.EqualValues(t, 50, c.CreateVolume(volumeSize, 1, 2, 3))
	require.ErrorIs(t, c.TryImport(&importRequest{Action: protocol.ChangeImportRequest_OPEN, Source: 1, Session: 1}).Err, metadata.ErrInvalid)
}

// A metadata node may propose a copy of a hedged request at any later time.
func TestRepeatedImportRequestsChangeNothing(t *testing.T) {
	c := newCluster(t)
	c.Reserve(50)
	part := c.OpenImport(2, volumeSize)
	requests := []*importRequest{
		{Action: protocol.ChangeImportRequest_ADD_PART, Part: part},
		{Action: protocol.ChangeImportRequest_RECORD_DELETE, NeedleKey: 5, Cookie: 6},
		{Action: protocol.ChangeImportRequest_PUBLISH, MapFile: 10, MapVersion: 1},
		{Action: protocol.ChangeImportRequest_PUBLISH, MapFile: 11, MapVersion: 2, Switches: true},
	}
	for _, request := range requests {
		c.Import(2, request)
		c.Import(2, request)
	}
	require.ErrorIs(t, c.TryImport(requests[1]).Err, metadata.ErrConflict, "a delete after the switch needs the map")
	requests[1].Switches, requests[1].MapVersion = true, 1
	require.ErrorIs(t, c.TryImport(requests[1]).Err, metadata.ErrConflict, "the next map may have the key")
	require.ErrorIs(t, c.TryImport(requests[2]).Err, metadata.ErrConflict)

	require.NoError(t, c.TryImport(&importRequest{Action: protocol.ChangeImportRequest_OPEN, Source: 2, Session: 8, PreviousSession: metadatatest.Session}).Err)
	for _, action := range []protocol.ChangeImportRequest_Action{
		protocol.ChangeImportRequest_OPEN, protocol.ChangeImportRequest_CLOSE, protocol.ChangeImportRequest_GRANT_KEYS, protocol.ChangeImportRequest_PUBLISH,
	} {
		superseded := &importRequest{Action: action, Source: 2, Session: metadatatest.Session, Part: part, MapFile: 12, MapVersion: 3}
		require.ErrorIs(t, c.TryImport(superseded).Err, metadata.ErrConflict, action)
	}

	snapshot := make(records)
	require.NoError(t, c.CaptureChanges().WriteTo(snapshot))
	restored := metadata.New(metadatatest.Window)
	restorer := restored.NewRestorer()
	for key, value := range snapshot {
		require.NoError(t, restorer.Put(key, value))
		clear(value)
	}
	restorer.Install(c.Index(), func(func(uint64, []byte) bool) {})
	for _, state := range []*metadata.State{c.State, restored} {
		imported, parts := state.GetImport(2)
		require.Len(t, parts, 2)
		require.Equal(t, []any{uint64(8), uint64(11), true, []uint64{5}}, []any{imported.Session, imported.MapFile, imported.IsSwitched, imported.DeletedKeys})
		require.Equal(t, []uint32{2}, state.ListImportSources(0, 10))
		require.True(t, state.ImportSettings().IsReserved(49))
	}
}

func TestRecordedDeletesAreBounded(t *testing.T) {
	c := newCluster(t)
	c.Reserve(50)
	request := &importRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE}
	for ; request.NeedleKey < metadata.MaxRecordedDeleteCount; request.NeedleKey++ {
		c.Import(2, request)
	}
	require.ErrorIs(t, c.TryImport(request).Err, metadata.ErrTooManyRecordedDeletes)
}

// BenchmarkImportedMemory reports the heap for sealed volumes of 30 GB with files of 2.25 MB.
func BenchmarkImportedMemory(b *testing.B) {
	const volumeCount, fileCount = 2000, 13_333
	for name, create := range map[string]func(c *metadatatest.Cluster, source uint32) uint32{
		"native": func(c *metadatatest.Cluster, _ uint32) uint32 { return c.CreateVolume(1, 1, 2, 3) },
		"imported": func(c *metadatatest.Cluster, source uint32) uint32 {
			c.OpenImport(source, 1)
			c.Import(source, &importRequest{Action: protocol.ChangeImportRequest_PUBLISH, MapFile: 1, MapVersion: 1, Switches: true})
			return c.Import(source, &importRequest{Action: protocol.ChangeImportRequest_CLOSE})
		},
	} {
		b.Run(name, func(b *testing.B) {
			c := metadatatest.New(b)
			c.AddServers(3, 1<<40)
			c.Reserve(volumeCount + 1)
			heapBytes := measureHeap()
			for source := range uint32(volumeCount) {
				volume, files := create(c, source+1), new(metadata.CommitFiles)
				for key := range uint32(fileCount) {
					files.Add(volume, key, 1, 2)
				}
				c.Apply(files)
				c.Seal(volume)
				c.Apply(&metadata.ReportHeld{CompleteReplicas: []*metadata.ReplicaName{{Volume: volume, Replica: 1}, {Volume: volume, Replica: 2}, {Volume: volume, Replica: 3}}})
			}
			c.CaptureChanges()
			b.ReportMetric(float64(measureHeap()-heapBytes)/volumeCount/fileCount, "B/file")
			runtime.KeepAlive(c)
		})
	}
}

func measureHeap() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}
