package indexnode

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
)

var seedCount = flag.Uint64("seeds", 1, "number of fault schedules in TestRandomFaults")

// damageFiles inverts a byte in every 64 of each file below path whose path contains pattern, and returns their number.
func damageFiles(t *testing.T, disk *vfs.Memory, path, pattern string) (fileCount int) {
	if entries, err := disk.ReadDir(path); err == nil {
		for _, entry := range entries {
			fileCount += damageFiles(t, disk, filepath.Join(path, entry), pattern)
		}
		return fileCount
	}
	if !strings.Contains(path, pattern) {
		return 0
	}
	content, err := vfs.ReadFile(disk, path)
	require.NoError(t, err)
	for offset := 10; offset < len(content); offset += 64 {
		content[offset] ^= 0xff
	}
	require.NoError(t, vfs.WriteFileAtomic(disk, path, content))
	return 1
}

var damagePatterns = []string{".sst", ".journal", "store/MANIFEST", "store/OPTIONS", "identity", "/log/"}

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runSimulation(t, seed, 5, smallLimits, func(t *testing.T, s *simulation) {
				random, w := rand.New(rand.NewPCG(seed, 0)), startWorkload(t, s.client, 30*time.Millisecond)
				for range 8 {
					injectFaults(t, s, random)
					for _, h := range s.hosts {
						h.waitForPhase(indexrpc.NodeStatus_SERVING)
					}
				}
				w.stopAndVerify()
			})
		})
	}
}

// injectFaults gives two nodes a fault each, and may cut the power of all nodes while those recover.
func injectFaults(t *testing.T, s *simulation, random *rand.Rand) {
	sleepUpTo := func(limit time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(limit)))) }
	for _, index := range random.Perm(len(s.hosts))[:2] {
		switch h := s.hosts[index]; random.IntN(5) {
		case 0:
			s.isolateHost(h)
		case 1:
			h.crashNode(vfs.CrashMode(random.IntN(3)))
		case 2:
			h.crashNode(vfs.DropUnsynced)
			h.disk = vfs.NewMemory(random.Uint64())
		case 3:
			h.crashNode(vfs.TearUnsynced)
			damageFiles(t, h.disk, "/", damagePatterns[random.IntN(len(damagePatterns))])
		case 4:
			outdated := h.disk.Clone()
			sleepUpTo(time.Second)
			h.crashNode(vfs.DropUnsynced)
			h.disk = outdated
		}
	}
	sleepUpTo(4 * time.Second)
	s.network.RestoreLinks()
	for _, h := range s.hosts {
		if h.stopNode == nil {
			h.startNode()
		}
	}
	sleepUpTo(time.Second)
	if random.IntN(2) == 0 {
		for _, h := range s.hosts {
			h.crashNode(vfs.CrashMode(random.IntN(2)))
		}
		for _, h := range s.hosts {
			h.startNode()
		}
	}
}

func TestDamagedNodeRepairsItself(t *testing.T) {
	for _, pattern := range damagePatterns {
		t.Run(filepath.Base(pattern), func(t *testing.T) {
			runSimulation(t, 1, 3, smallLimits, func(t *testing.T, s *simulation) {
				h, w := s.hosts[0], startWorkload(t, s.client, 30*time.Millisecond)
				s.waitUntilTrimmed(nil)
				h.crashNode(vfs.KeepUnsynced)
				require.Positive(t, damageFiles(t, h.disk, "/", pattern))
				h.startNode()
				w.stopAndVerify()
			})
		})
	}
}

func failFiles(failedOperation vfs.Operation, pattern string, err error) vfs.Hook {
	return func(operation vfs.Operation, name string) error {
		if operation == failedOperation && strings.Contains(name, pattern) {
			return err
		}
		return nil
	}
}

func TestNodeThatCrashesOnAFullDiskKeepsItsState(t *testing.T) {
	for _, pattern := range []string{".journal", ".sst", "store/MANIFEST"} {
		t.Run(filepath.Base(pattern), func(t *testing.T) {
			runSimulation(t, 1, 3, smallLimits, func(t *testing.T, s *simulation) {
				h, w := s.hosts[0], startWorkload(t, s.client, 30*time.Millisecond)
				h.disk.SetHook(failFiles(vfs.OperationWrite, pattern, syscall.ENOSPC))
				waitUntil(t, "the log stops", func() bool { return !h.node.GetStatus().IsIntact })
				time.Sleep(100 * time.Millisecond)
				h.crashNode(vfs.KeepUnsynced)
				h.startNode()
				w.stopAndVerify()
				require.Zero(t, h.node.GetStatus().CopiedCheckpointCount)
			})
		})
	}
}

func TestNodeStopsAtAFailedSyncAndWaitsForSpace(t *testing.T) {
	for _, pattern := range []string{".journal", ".sst", "store/MANIFEST"} {
		for operation, expected := range map[vfs.Operation]error{vfs.OperationWrite: syscall.ENOSPC, vfs.OperationSync: syscall.EIO} {
			t.Run(fmt.Sprint(filepath.Base(pattern), "_", operation), func(t *testing.T) {
				limits := smallLimits
				if operation == vfs.OperationWrite {
					limits.JournalBytes = 1 << 30 // The peers keep the commands while the node waits.
				}
				runSimulation(t, 1, 3, limits, func(t *testing.T, s *simulation) {
					h, w := s.hosts[0], startWorkload(t, s.client, 30*time.Millisecond)
					h.disk.SetHook(failFiles(operation, pattern, expected))
					waitUntil(t, "the log stops", func() bool { return !h.node.GetStatus().IsIntact })
					time.Sleep(100 * time.Millisecond)
					if operation == vfs.OperationSync {
						require.ErrorIs(t, h.stopNode(), expected)
						h.crashNode(vfs.KeepUnsynced)
						h.startNode()
					} else {
						require.ErrorContains(t, h.node.CheckReady(t.Context()), expected.Error())
						time.Sleep(5 * time.Second)
						h.disk.SetHook(nil)
						h.waitForPhase(indexrpc.NodeStatus_SERVING)
					}
					w.stopAndVerify()
					require.Zero(t, h.node.GetStatus().CopiedCheckpointCount)
				})
			})
		}
	}
}
