package metadata_test

import (
	"math/rand/v2"
	"testing"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metadata/metadatatest"
)

const benchmarkVolumeCount = 16

func newBenchmarkCluster(b *testing.B) *metadatatest.Cluster {
	c := metadatatest.New(b)
	c.AddServers(3, diskSize)
	for range benchmarkVolumeCount {
		c.Grant(c.CreateVolume(1, 1, 2, 3), fileid.KeyLimit)
	}
	return c
}

// BenchmarkCommitFile is the cost of one upload to the state machine of its
// proposer, in batches of 16 files that share no word: validate, encode and apply.
func BenchmarkCommitFile(b *testing.B) {
	c := newBenchmarkCluster(b)
	commandBytes := 0
	b.ResetTimer()
	for batch := range b.N/benchmarkVolumeCount + 1 {
		command, key := new(metadata.CommitFiles), uint32(batch%fileid.KeyLimit)
		for volume := uint32(1); volume <= benchmarkVolumeCount; volume++ {
			if err := c.CheckCommit(volume, key, 1, 2); err != nil {
				b.Fatal(err)
			}
			command.Add(volume, key, 1, 2)
		}
		encoded := metadata.Encode(command)
		c.ApplyCommutative(1, encoded)
		commandBytes += len(encoded)
	}
	b.ReportMetric(float64(commandBytes)/float64(b.N), "log-bytes/op")
}

// BenchmarkCheckTokens is what fencing adds to BenchmarkCommitFile, for the last of 12 disks.
func BenchmarkCheckTokens(b *testing.B) {
	c := metadatatest.New(b)
	for server := range uint64(3) {
		var disks []uint64
		for index := range uint64(12) {
			disks = append(disks, 1+12*server+index)
		}
		c.Register(newRegistration(string(rune('a'+server)), 1, disks...))
	}
	volume := c.CreateVolume(1, 1, 2, 3)
	for b.Loop() {
		if c.CheckToken(volume, 1, 0) != nil || c.CheckToken(volume, 2, 0) != nil {
			b.Fatal("a current token is refused")
		}
	}
}

func BenchmarkFileState(b *testing.B) {
	const keyCount = 13_334
	c := newBenchmarkCluster(b)
	command := new(metadata.CommitFiles)
	for file := range uint32(benchmarkVolumeCount * keyCount) {
		command.Add(1+file/keyCount, file%keyCount, 1, 2)
	}
	c.Apply(command)
	for b.Loop() {
		if state := c.FileState(1+rand.Uint32N(benchmarkVolumeCount), rand.Uint32N(keyCount)); state != metadata.Saved {
			b.Fatal(state)
		}
	}
}

// BenchmarkFullReport is the cost of one replica status when 600 servers report
// 300,000 volumes. The goroutine that applies it also answers read rounds.
func BenchmarkFullReport(b *testing.B) {
	const volumeCount, pageLength = 300_000, 512
	state := metadata.New(metadatatest.Window)
	heartbeat := &protocol.HeartbeatRequest{Server: 1}
	for range pageLength {
		heartbeat.Replicas = append(heartbeat.Replicas, new(protocol.ReplicaStatus))
	}
	newPage := func() []byte {
		heartbeat.Sequence++
		for _, status := range heartbeat.Replicas {
			status.Volume, status.Replica, status.SizeBytes = 1+rand.Uint32N(volumeCount), 1+rand.Uint32N(3), 30<<30
		}
		return metadata.Encode(&metadata.Heartbeats{Heartbeats: []*protocol.HeartbeatRequest{heartbeat}})
	}
	for range 4 * volumeCount / pageLength {
		state.ApplyCommutative(1, newPage())
	}
	pages := make([][]byte, b.N/pageLength+1)
	for index := range pages {
		pages[index] = newPage()
	}
	b.ResetTimer()
	for _, page := range pages {
		state.ApplyCommutative(1, page)
	}
}
