package replog

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestConcurrentOrderedCommandsGetDistinctResults(t *testing.T) {
	cluster := startCluster(t, 5, smallLimits)
	const commandCount = 500
	results := make([]int, commandCount)
	var group sync.WaitGroup
	for i := range commandCount {
		node := cluster[i%len(cluster)]
		group.Add(1)
		node.StartProposal(Proposal{Command: encodeCommand(uint64(i+1), 0)}, func(result Result, err error) {
			defer group.Done()
			if err == nil && node.AppliedIndex() >= result.Slot {
				results[i] = result.Value.(int)
			}
		})
	}
	group.Wait()
	slices.Sort(results)
	for i, result := range results {
		require.Equal(t, i+1, result)
	}
	cluster.requireState(nil)
}

func TestSingleNode(t *testing.T) {
	cluster := startCluster(t, 1, smallLimits)
	keys := cluster.commitMany(100, 1000)
	cluster[0].crash()
	cluster[0].start()
	cluster.requireState(keys)
}

func TestReadSeesCommandAcknowledgedElsewhere(t *testing.T) {
	cluster := startCluster(t, 5, Limits{})
	for i := range 200 {
		key, reader := cluster[i%5].commit(Commutative, 0), cluster[(i+1+i/5%4)%5]
		round, err := reader.Read(t.Context())
		require.NoError(t, err)
		require.NoError(t, reader.WaitSlots(t.Context(), round.ListConflictSlots(key)))
		require.True(t, reader.machine.contains(key))
	}
}

func TestCommutativeCommandsAndTheirReadsDoNotWaitForRevocation(t *testing.T) {
	cluster := startCluster(t, 5, Limits{RevocationTimeout: testTimeout / 2})
	// A slot of the crashed node that its peers do not know as chosen would need the revocation.
	cluster.requireState(cluster.commitMany(5, 0))
	cluster[4].crash()
	var key uint64
	for i := range 40 {
		key = cluster[i%4].commit(Commutative, 0)
		reader := cluster[(i+1)%4]
		round, err := reader.Read(t.Context())
		require.NoError(t, err)
		// A busy node delays its Commit by RevocationTimeout/15, which here is most of RequestTimeout.
		waitUntil(t, "the reported slots are applied", func() bool { return reader.WaitSlots(t.Context(), round.Slots) == nil })
		require.True(t, reader.machine.contains(key))
	}
	_, err := cluster[0].Propose(t.Context(), Proposal{Command: encodeCommand(key, 0), Class: Ordered})
	require.ErrorIs(t, err, ErrUnavailable, "the lane was revoked")
}

// blockSyncs blocks the syncs of nodes until release is called, and counts those that are blocked.
func blockSyncs(t *testing.T, nodes testCluster) (blockedCount *atomic.Int32, release func()) {
	blockedCount, released := new(atomic.Int32), make(chan struct{})
	for _, node := range nodes {
		node.disk.SetHook(func(operation vfs.Operation, _ string) error {
			if operation == vfs.OperationSync {
				blockedCount.Add(1)
				<-released
			}
			return nil
		})
	}
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return blockedCount, release
}

func TestReadDoesNotWaitForSyncButProposalDoes(t *testing.T) {
	cluster := startCluster(t, 3, Limits{})
	cluster.commitMany(3, 0)
	blockedCount, release := blockSyncs(t, cluster)
	_, err := cluster[0].Propose(t.Context(), Proposal{Command: encodeCommand(1, 0), Class: Commutative})
	require.ErrorIs(t, err, ErrUnavailable)
	require.EqualValues(t, 3, blockedCount.Load())
	for _, node := range cluster {
		_, err := node.Read(t.Context())
		require.NoError(t, err)
	}
	release()
}

func TestMinorityRefusesRequests(t *testing.T) {
	cluster := startCluster(t, 5, Limits{})
	keys := cluster.commitMany(5, 0)
	for _, node := range cluster[2:] {
		node.crash()
	}
	_, err := cluster[0].Propose(t.Context(), Proposal{Command: encodeCommand(lastTestKey.Add(1), 0), Class: Commutative})
	require.ErrorIs(t, err, ErrUnavailable)
	_, err = cluster[1].Read(t.Context())
	require.ErrorIs(t, err, ErrUnavailable)
	require.ErrorIs(t, cluster[1].WaitApplied(t.Context(), 1<<40), ErrUnavailable)
	_, err = cluster[2].Read(t.Context())
	require.ErrorIs(t, err, errStopped)

	cluster[4].start()
	majority := testCluster{cluster[0], cluster[1], cluster[4]}
	majority.requireState(append(keys, majority.commitMany(6, 0)...))
}

func TestValidate(t *testing.T) {
	cluster := startCluster(t, 3, Limits{})
	errInvalid := errors.New("invalid")
	original, replacement := lastTestKey.Add(1), lastTestKey.Add(1)
	propose := func(command []byte, err error) error {
		validate := func() ([]byte, error) { return command, err }
		_, err = cluster[0].Propose(t.Context(), Proposal{Command: encodeCommand(original, 0), Class: Commutative, Validate: validate})
		return err
	}
	require.ErrorIs(t, propose(nil, errInvalid), errInvalid)
	require.ErrorContains(t, propose(encodeCommand(replacement, MaxCommandSize), nil), "above the limit")
	require.NoError(t, propose(encodeCommand(replacement, 0), nil))
	cluster.requireState([]uint64{replacement})
	require.False(t, cluster[0].machine.contains(original))
}

func TestAwaitFinalityOnIdleLog(t *testing.T) {
	cluster := startCluster(t, 5, Limits{})
	result, err := cluster[0].Propose(t.Context(), Proposal{Command: encodeCommand(1, 0), AwaitFinality: true})
	require.NoError(t, err)
	require.Equal(t, 1, result.Value)
	require.GreaterOrEqual(t, cluster[0].AppliedIndex(), result.Slot+DefaultWindow)
}

func TestFailedSyncStopsNode(t *testing.T) {
	cluster := startCluster(t, 3, Limits{})
	cluster[2].disk.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			return syscall.EIO
		}
		return nil
	})
	keys := cluster[:2].commitMany(4, 0)
	waitUntil(t, "the node stops", func() bool {
		_, err := cluster[2].Read(t.Context())
		return errors.Is(err, errStopped)
	})
	require.ErrorIs(t, cluster[2].stop(), syscall.EIO)
	cluster[2].disk.SetHook(nil)
	cluster[2].start()
	cluster.requireState(keys)
}

func TestOpenRefusesAnotherNodesDisk(t *testing.T) {
	node := startCluster(t, 3, Limits{})[0]
	_, _, err := (&testNode{config: node.config, disk: node.disk}).open()
	require.ErrorIs(t, err, vfs.ErrLocked)
	node.crash()
	require.ErrorIs(t, Bootstrap(node.config), ErrBootstrapped)
	for expected, change := range map[string]func(*Config){
		`cluster id is "test", expected "other"`: func(config *Config) { config.ClusterID = "other" },
		"belongs to node 0, expected node 1":     func(config *Config) { config.NodeIndex = 1 },
		"window is 262144 slots, expected 1000":  func(config *Config) { config.Window = 1000 },
		"node count is 3, expected 1":            func(config *Config) { config.Addresses = config.Addresses[:1] },
		"node index is 3, expected 0 to 2":       func(config *Config) { config.NodeIndex = 3 },
	} {
		other := &testNode{config: node.config, disk: node.disk}
		change(&other.config)
		_, _, err := other.open()
		require.ErrorContains(t, err, expected)
	}
}
