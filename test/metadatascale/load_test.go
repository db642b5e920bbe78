package metadatascale

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	volumesPerGroup = 4000
	// wordsPerCommand keeps a command of bitmap words under replog.MaxCommandSize.
	wordsPerCommand   = 16_000
	loaderConcurrency = 10
)

// loader fills the directories of five metadata nodes through their replicated
// log. It runs the production log and state machine, but proposes 64 files per
// word where uploads propose one, so that billions take a minute instead of a day.
type loader struct {
	size        size
	logs        []*replog.Log
	state       *metadata.State // of the first node
	stripeCount uint32
}

// unreadState has no conflict keys: nothing reads during the load, and the keys
// of a billion deletes would be most of the log.
type unreadState struct{ *metadata.State }

func (unreadState) AppendConflictKeys(keys []uint64, _ []byte) []uint64 { return keys }

// loadOrCopy is load, but keeps the result in -cache-directory, and copies it from there in later runs.
func loadOrCopy(t *testing.T, nodes []*cluster.Node, size size) {
	defer syscall.Sync() // Writeback of the copies would otherwise start during the measurement.
	cached := filepath.Join(*cacheDirectory, fmt.Sprintf("%d-%d-%d-%t", size.serverCount, size.volumeCount, size.filesPerVolume, size.hasStripes))
	if _, err := os.Stat(cached); *cacheDirectory != "" && err == nil {
		for _, node := range nodes {
			node.WipeDisk()
			require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(filepath.Join(cached, node.Name()))))
		}
		return
	}
	load(t, nodes, size)
	if *cacheDirectory != "" {
		require.NoError(t, os.RemoveAll(cached+".tmp"))
		for _, node := range nodes {
			require.NoError(t, os.CopyFS(filepath.Join(cached+".tmp", node.Name()), os.DirFS(node.DataDirectory)))
		}
		require.NoError(t, os.Rename(cached+".tmp", cached))
	}
}

// load replaces the state of the stopped nodes.
func load(t *testing.T, nodes []*cluster.Node, size size) {
	ctx, cancel := context.WithCancel(t.Context())
	running, ctx := errgroup.WithContext(ctx)
	l := &loader{size: size}
	defer func() {
		cancel()
		require.NoError(t, running.Wait())
	}()
	for _, node := range nodes {
		node.WipeDisk()
		config := replog.Config{
			ClusterID: clusterID, Directory: node.DataDirectory, Addresses: cluster.ListAddresses(nodes), NodeIndex: node.Index,
			Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
			RPC:   rpc.NewServer(clusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil }),
			Peers: rpc.NewPool(rpc.Dialer{ClusterID: clusterID}),
		}
		config.InitialState = replog.SeedHistory(metadata.NewInitialState(1), 0)
		require.NoError(t, replog.Bootstrap(config))
		state := metadata.New(replog.DefaultWindow)
		config.KeepsHistory = state.KeepsHistory
		log, err := replog.Open(config, unreadState{state})
		require.NoError(t, err)
		if l.logs = append(l.logs, log); l.state == nil {
			l.state = state
		}
		listener, err := net.Listen("tcp", node.Address)
		require.NoError(t, err)
		server := &http.Server{Handler: config.RPC}
		go func() { _ = server.Serve(listener) }()
		running.Go(func() error {
			defer config.Peers.Close()
			defer config.RPC.Close()
			defer server.Close()
			return log.Run(ctx)
		})
	}
	require.NoError(t, l.run(ctx))
	require.EqualValues(t, size.volumeCount, l.state.Totals().VolumeCounts[metadata.Sealed])
	for id := uint32(1); id <= size.volumeCount; id++ {
		require.Equal(t, size.isEncoded(id), l.state.Volume(id).CountIndexReplicas() == replicaset.VoterCount, "volume %d", id)
	}
}

// propose repeats a command until it is acknowledged. All of the loader's
// commands are idempotent, and are acknowledged before their volume is sealed.
func (l *loader) propose(ctx context.Context, log *replog.Log, proposal replog.Proposal) (replog.Result, error) {
	for {
		result, err := log.Propose(ctx, proposal)
		if rpc.CodeOf(err) != rpc.Unavailable || ctx.Err() != nil {
			return result, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// apply proposes commands one by one at the first node.
func (l *loader) apply(ctx context.Context, awaitFinality bool, commands ...metadata.Body) error {
	for _, command := range commands {
		proposal := metadata.NewProposal(command)
		proposal.AwaitFinality = awaitFinality
		if _, err := l.propose(ctx, l.logs[0], proposal); err != nil {
			return err
		}
	}
	return nil
}

func (l *loader) run(ctx context.Context) error {
	for server := uint32(1); server <= l.size.serverCount; server++ {
		if err := l.apply(ctx, false, &metadata.RegisterServer{Request: newRegistration(server)}); err != nil {
			return err
		}
	}
	if *measuresBackup { // A cluster's first backup would call the simulated servers, which have no listener.
		if err := l.apply(ctx, false, &metadata.RecordBackup{Record: &protocol.BackupRecord{VolumeCeiling: 1<<24 - 1, StartTimeUnix: 1}}); err != nil {
			return err
		}
	}
	var complete *metadata.ReportHeld
	for first := uint32(1); first <= l.size.volumeCount; first += volumesPerGroup {
		creations, grants, seals := &metadata.CreateVolumes{ExpectedNextVolume: first}, new(metadata.GrantKeyRanges), new(metadata.ChangeVolumes)
		complete = new(metadata.ReportHeld)
		end := min(first+volumesPerGroup, l.size.volumeCount+1)
		for id := first; id < end; id++ {
			creations.Volumes = append(creations.Volumes, l.newVolume())
			grants.Requests = append(grants.Requests, &metadata.KeyRequest{Volume: id, Count: l.size.filesPerVolume, KeyLimit: l.size.filesPerVolume})
			seals.Changes = append(seals.Changes, &metadata.VolumeChange{Action: metadata.VolumeChange_SEAL, Volume: id, Epoch: 1})
			for replica := range uint32(replicaset.VoterCount) {
				complete.CompleteReplicas = append(complete.CompleteReplicas, &metadata.ReplicaName{Volume: id, Replica: replica + 1})
			}
		}
		if err := l.apply(ctx, false, creations, grants); err != nil {
			return err
		}
		if err := l.addFiles(ctx, first, end); err != nil {
			return err
		}
		if err := l.apply(ctx, true, seals); err != nil {
			return err
		}
		if err := l.apply(ctx, false, complete); err != nil {
			return err
		}
		if l.size.hasStripes {
			if err := l.encodeVolumes(ctx, first, end); err != nil {
				return err
			}
		}
	}
	// A snapshot takes the bulk commands out of the log before real nodes replay it.
	index := l.state.Index()
	for slices.ContainsFunc(l.logs, func(log *replog.Log) bool { return log.Status().SnapshotIndex < index }) {
		if err := l.apply(ctx, false, &metadata.ReportHeld{Replicas: []*protocol.HeldKeys{newFiller(1)}}); err != nil {
			return err
		}
		time.Sleep(50 * time.Millisecond)
	}
	return nil
}

// newFiller returns a report of 400 KB that changes nothing.
func newFiller(volume uint32) *protocol.HeldKeys {
	return &protocol.HeldKeys{Volume: volume, Replica: 1, Keys: slices.Repeat([]uint32{200}, 200_000)}
}

// newVolume places a volume on random servers of three racks.
func (l *loader) newVolume() *metadata.NewVolume {
	volume := &metadata.NewVolume{Secret: make([]byte, fileid.SecretSize), SizeLimitBytes: l.size.getVolumeBytes()}
	cryptorand.Read(volume.Secret)
	for _, rack := range rand.Perm(rackCount)[:replicaset.VoterCount] {
		server := 1 + uint32(rack) + rackCount*rand.Uint32N(l.size.serverCount/rackCount)
		volume.Replicas = append(volume.Replicas, &metadata.Placement{Server: server, Disk: uint64(server)})
	}
	return volume
}

// addFiles commits the files of the volumes first to end-1, and deletes a quarter, through all nodes.
func (l *loader) addFiles(ctx context.Context, first, end uint32) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(loaderConcurrency)
	wordCount := (l.size.filesPerVolume + 63) / 64
	for step := max(wordsPerCommand/wordCount, 1); first < end; first += step {
		commits, deletes := new(metadata.CommitFiles), new(metadata.DeleteFiles)
		for id := first; id < min(first+step, end); id++ {
			for wordIndex := range wordCount {
				word := ^uint64(0) >> (64 - min(64, l.size.filesPerVolume-64*wordIndex))
				commits.Volumes, commits.WordIndexes = append(commits.Volumes, id), append(commits.WordIndexes, wordIndex)
				commits.Words, deletes.Words = append(commits.Words, word), append(deletes.Words, word&getDeletedWord(id, wordIndex))
			}
		}
		deletes.Volumes, deletes.WordIndexes = commits.Volumes, commits.WordIndexes
		commits.FirstHolders, commits.SecondHolders = slices.Repeat([]uint32{1}, len(commits.Words)), slices.Repeat([]uint32{2}, len(commits.Words))
		for _, command := range []metadata.Body{commits, deletes} {
			group.Go(func() error {
				_, err := l.propose(ctx, l.logs[rand.IntN(len(l.logs))], metadata.NewProposal(command))
				return err
			})
		}
	}
	return group.Wait()
}

// getDeletedWord returns the loaded tombstones of 64 keys: each with probability 1/4.
func getDeletedWord(volume, wordIndex uint32) uint64 {
	random := rand.NewPCG(uint64(volume), uint64(wordIndex))
	first := random.Uint64()
	return first & random.Uint64()
}
