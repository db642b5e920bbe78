package replog

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/consensus"
)

// isolatedDriver drops all messages and never runs a job.
type isolatedDriver struct{}

func (isolatedDriver) Send(*consensus.Message)            {}
func (isolatedDriver) SendTransfer(int, *TransferMessage) {}
func (isolatedDriver) StartJob(*Job)                      {}

func openIsolatedNode(t testing.TB) *Node {
	config := NodeConfig{NodeCount: 3, Process: ProcessID{1}, FS: vfs.NewMemory(0), Directory: testDirectory}
	require.NoError(t, BootstrapNode(config))
	node, err := OpenNode(config, &testMachine{testState: newTestState()}, isolatedDriver{}, 0)
	require.NoError(t, err)
	return node
}

func TestQueuesAreBoundedAndExpireWithinRequestTimeout(t *testing.T) {
	node := openIsolatedNode(t)
	errorCounts := map[error]int{}
	for range maxQueueLength + 1 {
		node.Propose(Proposal{Command: encodeCommand(1, 0)}, func(_ Result, err error) { errorCounts[err]++ })
		node.Read(func(_ *ReadRound, err error) { errorCounts[err]++ })
		node.Wait(1, func(err error) { errorCounts[err]++ })
	}
	require.Equal(t, map[error]int{ErrOverloaded: 3}, errorCounts)
	for now := time.Duration(0); now <= RequestTimeout; {
		node.SetTime(now)
		deadline, err := node.Flush()
		require.NoError(t, err)
		require.Greater(t, deadline, now)
		now = deadline
	}
	require.Equal(t, map[error]int{ErrOverloaded: 3, ErrUnavailable: 3 * maxQueueLength}, errorCounts)
	require.Zero(t, node.proposer.foreground.bytes)
}

func TestBatchTakesForegroundFirstAndBoundsBackground(t *testing.T) {
	node := openIsolatedNode(t)
	const paddingSize = backgroundBatchBytes / 3
	for key := range uint64(10) {
		node.Propose(Proposal{Command: encodeCommand(key, paddingSize), Background: key != 9}, func(Result, error) {})
	}
	batch, _ := node.proposer.assembleBatch(node.machine)
	require.Equal(t, []uint64{9, 0, 1}, batch.ConflictKeys)
}

func TestLargestCommandFitsAfterOthers(t *testing.T) {
	node := openIsolatedNode(t)
	for _, paddingSize := range []int{fullBatchBytes - 20, MaxCommandSize - 16} {
		node.Propose(Proposal{Command: encodeCommand(1, paddingSize)}, func(Result, error) {})
	}
	batch, requests := node.proposer.assembleBatch(node.machine)
	require.Len(t, requests, 2)
	require.LessOrEqual(t, batch.Size(), consensus.MaxBatchBytes)
}

func TestBatchThatLostItsSlotIsValidatedAgain(t *testing.T) {
	for _, isUnknown := range []bool{false, true} {
		node := openIsolatedNode(t)
		var validatedKeys, failedKeys []uint64
		propose := func(key uint64, class Class) {
			validate := func() ([]byte, error) {
				validatedKeys = append(validatedKeys, key)
				return nil, nil
			}
			node.Propose(Proposal{Command: encodeCommand(key, 0), Class: class, Validate: validate},
				func(Result, error) { failedKeys = append(failedKeys, key) })
		}
		propose(1, Ordered)
		propose(2, Commutative)
		_, requests := node.proposer.assembleBatch(node.machine)
		node.proposer.unchosen = []proposedBatch{{3, requests}}
		propose(3, Commutative)
		node.requeueBatch(consensus.FailedProposal{Slot: 3, IsUnknown: isUnknown})
		node.proposer.assembleBatch(node.machine)
		if isUnknown {
			require.Equal(t, []uint64{1, 2, 2, 3}, validatedKeys)
			require.Equal(t, []uint64{1}, failedKeys, "an ordered command that may have been applied must not be repeated")
		} else {
			require.Equal(t, []uint64{1, 2, 1, 2, 3}, validatedKeys)
			require.Empty(t, failedKeys)
		}
	}
}

// FuzzReceive passes arbitrary bytes to the parsers of messages and batches, and to a node that is
// downloading a snapshot.
func FuzzReceive(f *testing.F) {
	header := binary.AppendUvarint(nil, 1)
	f.Add(appendMessage(append(header, 0), &TransferMessage{Kind: TransferMessage_CHUNK_REQUEST, LayerId: 1, Offset: 2}))
	f.Add(appendCommand(appendCommand(nil, Ordered, []byte("a")), Commutative, []byte("bc")))
	f.Fuzz(func(t *testing.T, data []byte) {
		commandBytes := 0
		for _, command := range iterateCommands(&consensus.Batch{Data: data}, Ordered) {
			commandBytes += len(command)
		}
		require.LessOrEqual(t, commandBytes, len(data))
		if message, err := decodeMessage(data, true); err == nil {
			node := openIsolatedNode(t)
			node.requireSnapshot(1)
			_ = node.ReceiveTransfer(1, message.transfer)
			_, err := node.Flush()
			require.NoError(t, err)
			require.Zero(t, node.AppliedIndex())
		}
	})
}
