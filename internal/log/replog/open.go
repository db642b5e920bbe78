package replog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
	"github.com/mosaic-lens/smalti/internal/log/replog/snapshot"
	"github.com/mosaic-lens/smalti/internal/log/wal"
)

// The segments and the snapshot of a node are in a subdirectory "generation-N". A node that finds
// corruption creates the next generation, which empties its disk atomically and keeps the damaged
// files until it has recovered and restarted.
const generationPrefix = "generation-"

// initialIndex is the index of the snapshot of NodeConfig.InitialState.
const initialIndex = 1

// ErrBootstrapped reports that Bootstrap found a directory that a node has already used.
var ErrBootstrapped = errors.New("directory already holds a replicated log")

// lockDirectory creates and locks the node's directory, and returns its generations in ascending order.
func (c NodeConfig) lockDirectory() (io.Closer, []int, error) {
	if err := errors.Join(c.validate(), c.FS.MkdirAll(c.Directory)); err != nil {
		return nil, nil, err
	}
	lock, err := c.FS.Lock(filepath.Join(c.Directory, "lock"))
	if err != nil {
		return nil, nil, err
	}
	generations, err := c.listGenerations()
	if err != nil {
		return nil, nil, errors.Join(err, lock.Close())
	}
	return lock, generations, nil
}

// listGenerations returns the generations in ascending order, after it has removed a staged one.
func (c NodeConfig) listGenerations() (generations []int, err error) {
	names, err := c.FS.ReadDir(c.Directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		digits, hasPrefix := strings.CutPrefix(name, generationPrefix)
		digits, isMarker := strings.CutSuffix(digits, stagedSuffix)
		generation, parseErr := strconv.Atoi(digits)
		switch {
		case !hasPrefix || parseErr != nil:
		case isMarker: // It sorts after its directory.
			err = cmp.Or(c.FS.SyncDir(c.Directory), c.FS.Remove(filepath.Join(c.Directory, name)))
		case slices.Contains(names, name+stagedSuffix):
			err = c.removeGenerations([]int{generation})
		default:
			generations = append(generations, generation)
		}
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(generations)
	return generations, nil
}

func (c NodeConfig) formatGenerationPath(generation int) string {
	return filepath.Join(c.Directory, generationPrefix+strconv.Itoa(generation))
}

// BootstrapNode initializes config.Directory as a founding node of a new cluster.
func BootstrapNode(config NodeConfig) error {
	config = config.withDefaults()
	lock, generations, err := config.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	if len(generations) > 0 && slices.Max(generations) > 1 {
		return fmt.Errorf("%w: %s", ErrBootstrapped, config.Directory)
	}
	return config.createLog(config.formatGenerationPath(1), 0, config.InitialState)
}

// createLog writes the generation of a founding node. state may be nil.
func (c NodeConfig) createLog(directory string, recoveryCount uint32, state Changes) error {
	errUsed := fmt.Errorf("%w: %s", ErrBootstrapped, c.Directory)
	if err := c.FS.MkdirAll(directory); err != nil {
		return err
	}
	writer, err := wal.Open(c.FS, directory, func(uint64, []byte) error { return errUsed })
	if err != nil {
		return err
	}
	defer writer.Close()
	store := snapshot.Store{FS: c.FS, Directory: directory}
	if manifest, err := store.ReadManifest(); err != nil || manifest.Index > initialIndex {
		return errors.Join(errUsed, err)
	}
	preamble := &SegmentPreamble{Identity: c.newIdentity()}
	if state != nil {
		preamble.SnapshotIndex = uint64(recoveryCount)*slotsPerRecovery + initialIndex
		write := func(writer *snapshot.Writer) error { return state.WriteTo(writer) }
		if _, err := store.Append(snapshot.Manifest{}, preamble.SnapshotIndex, write); err != nil {
			return err
		}
	}
	return writer.Rotate(new(disk).encodeBatch(preamble, consensus.NewBootstrapWrite(c.NodeCount, recoveryCount)), 1)
}

// OpenNode restores machine from config.Directory. If the directory is empty or corrupt, the node
// recovers from its peers.
func OpenNode(config NodeConfig, machine StateMachine, driver Driver, now time.Duration) (*Node, error) {
	config = config.withDefaults()
	lock, generations, err := config.lockDirectory()
	if err != nil {
		return nil, err
	}
	if len(generations) == 0 {
		generations = []int{1}
	}
	n := &Node{config: config, machine: machine, driver: driver, lock: lock, now: now, uploads: make([]upload, config.NodeCount)}
	n.comparisons.peers = make([]peerComparison, config.NodeCount)
	generation := slices.Max(generations)
	err = n.load(config.formatGenerationPath(generation))
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, snapshot.ErrCorrupt) {
		config.Logger.Error("disk is corrupt, recovering from peers", "directory", n.disk.directory, "error", err)
		n.counters.DiscardedDisks++
		err = n.load(config.formatGenerationPath(generation + 1))
	} else if err == nil && n.core.Status().Phase != consensus.PhaseRecovering {
		err = config.removeEarlierGenerations(generations)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open replicated log in %s: %w", config.Directory, err), lock.Close())
	}
	return n, nil
}

// load starts the core from directory. It changes the state machine only if it succeeds.
func (n *Node) load(directory string) error {
	n.disk = disk{directory: directory}
	if err := n.config.FS.MkdirAll(directory); err != nil {
		return err
	}
	store := snapshot.Store{FS: n.config.FS, Directory: directory}
	// They may have filled the disk, to which the start of the write-ahead log writes.
	if err := store.RemoveTemporaryFiles(); err != nil {
		return err
	}
	manifest, err := store.ReadManifest()
	if err != nil {
		return err
	}
	n.snapshots = snapshots{store: store, base: manifest, durable: manifest, lastCapture: logPosition{time: n.now}}
	n.core, err = consensus.New(consensus.Config{
		Self:              consensus.NodeID(n.config.NodeIndex),
		NodeCount:         n.config.NodeCount,
		Process:           consensus.ProcessID(n.config.Process),
		Window:            consensus.Slot(n.config.Window),
		RevocationTimeout: n.config.Limits.RevocationTimeout,
		SnapshotIndex:     consensus.Slot(manifest.Index),
	})
	if err != nil {
		return err
	}
	// This also syncs the directory, and with it a manifest that a crashed process renamed.
	if n.disk.writer, err = wal.Open(n.config.FS, directory, n.replayRecord); err != nil {
		return err
	}
	restorer := n.newRestorer()
	if err := store.Restore(manifest, restorer.Put); err != nil {
		return err
	}
	if err := n.core.Start(n.now); err != nil {
		return err
	}
	if err := n.loadHaltReason(); err != nil {
		return err
	}
	if manifest.Index > 0 {
		n.installRestorer(restorer, manifest.Index, nil)
	}
	return nil
}

func (n *Node) replayRecord(number uint64, record []byte) error {
	d := &n.disk
	if len(d.segments) == 0 || d.segments[len(d.segments)-1].number != number {
		d.segments = append(d.segments, segmentSummary{number: number})
		return n.checkPreamble(record)
	}
	lastSlot, err := n.core.ReplayRecord(record)
	segment := &d.segments[len(d.segments)-1]
	segment.lastSlot = max(segment.lastSlot, lastSlot)
	segment.size += int64(len(record))
	n.snapshots.writtenBytes += int64(len(record))
	return err
}

func (n *Node) checkPreamble(record []byte) error {
	var preamble SegmentPreamble
	if err := preamble.UnmarshalVT(record); err != nil {
		return err
	}
	if err := n.config.checkCluster(preamble.Identity); err != nil {
		return fmt.Errorf("disk does not match the configuration: %w", err)
	}
	if index := int(preamble.Identity.NodeIndex); index != n.config.NodeIndex {
		return fmt.Errorf("disk belongs to node %d, expected node %d", index, n.config.NodeIndex)
	}
	if index := n.snapshots.base.Index; index < preamble.SnapshotIndex {
		return fmt.Errorf("%w: its index is %d, but the log was truncated for index %d", snapshot.ErrCorrupt, index, preamble.SnapshotIndex)
	}
	return nil
}

func (c NodeConfig) removeGenerations(generations []int) error {
	for _, generation := range generations {
		directory := c.formatGenerationPath(generation)
		names, err := c.FS.ReadDir(directory)
		for _, name := range names {
			err = errors.Join(err, c.FS.Remove(filepath.Join(directory, name)))
		}
		if err := errors.Join(err, c.FS.Remove(directory)); err != nil {
			return err
		}
	}
	return nil
}
