package replog

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"path/filepath"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/log/consensus"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// Two bootstraps may have one ClusterID, and differ only in the incarnation that their first batch gave the history.
// With Config.SeparatesIncarnations, a node takes nothing from a peer whose incarnation it has not adopted and stored.

// incarnationFileName is outside the generations, since the application's state outlasts a discarded one.
const incarnationFileName = "incarnation"

var (
	errForeignSender   = errors.New("has the log of another bootstrap of the cluster")
	errUnadoptedSender = errors.New("has the log of a bootstrap that no majority of the nodes is known to have")
)

// SelectIncarnation returns the incarnation of the peers that a node may take data from: own, or else that of a majority
// of nodeCount, or 0. announced has one element for each peer that answers. It is nil for release 0.4.0, which matches any.
func SelectIncarnation(own uint64, announced []*uint64, nodeCount int) uint64 {
	var selected uint64
	counts, legacyCount := map[uint64]int{}, 0
	for _, incarnation := range announced {
		if incarnation == nil {
			legacyCount++
		} else if *incarnation != 0 {
			if counts[*incarnation]++; counts[*incarnation] > counts[selected] {
				selected = *incarnation
			}
		}
	}
	if own != 0 || counts[selected]+legacyCount <= nodeCount/2 {
		return own
	}
	return selected
}

// ReadIncarnation returns the incarnation that config.Directory has stored. It is 0 if the file is absent, unreadable or
// damaged, so that the node has to adopt one again.
func ReadIncarnation(config Config) uint64 {
	const size = 8
	encoded, err := vfs.ReadFile(config.newNodeConfig().FS, filepath.Join(config.Directory, incarnationFileName))
	if err != nil || len(encoded) != size+crc32.Size || binary.BigEndian.Uint32(encoded[size:]) != crc32.ChecksumIEEE(encoded[:size]) {
		return 0
	}
	return binary.BigEndian.Uint64(encoded)
}

// GetIncarnation returns the node's incarnation. It is 0 until the node has one, and without Config.SeparatesIncarnations.
func (l *Log) GetIncarnation() uint64 {
	if l.incarnation == nil {
		return 0
	}
	return l.incarnation.get()
}

// incarnationState belongs to the goroutine of Log.Run, except for get.
type incarnationState struct {
	node             *Node
	isFirstBootstrap bool
	stored           atomic.Uint64
	isStoring        bool
	// announced has the last Sender.Incarnation of each peer that has sent a message.
	announced map[int]*uint64
}

// newIncarnationState returns nil without config.SeparatesIncarnations.
func newIncarnationState(config Config, node *Node) *incarnationState {
	if !config.SeparatesIncarnations {
		return nil
	}
	state := &incarnationState{node: node, isFirstBootstrap: config.IsFirstBootstrap, announced: map[int]*uint64{}}
	state.stored.Store(ReadIncarnation(config))
	return state
}

func (s *incarnationState) get() uint64 {
	return cmp.Or(s.stored.Load(), s.node.chain.GetIncarnation())
}

// followHistory stores the incarnation of the history. It halts a node that has adopted another, and may have taken its data.
func (s *incarnationState) followHistory() {
	switch incarnation, stored := s.node.chain.GetIncarnation(), s.stored.Load(); {
	case stored == 0:
		s.store(incarnation)
	case incarnation != 0 && incarnation != stored:
		s.node.Halt("this node has followed two bootstraps of the cluster")
	}
}

// isUnknown holds while the write-ahead log, which is not applied yet, may have an incarnation.
func (s *incarnationState) isUnknown() bool { return s != nil && !s.node.hasFlushed && s.get() == 0 }

// store starts a write of the incarnation file, unless incarnation is 0 or a write is in progress.
func (s *incarnationState) store(incarnation uint64) {
	if s.isStoring || incarnation == 0 {
		return
	}
	s.isStoring = true
	config, encoded := &s.node.config, binary.BigEndian.AppendUint64(nil, incarnation)
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
	s.node.startJob(JobBackground, func() error {
		return vfs.WriteFileAtomic(config.FS, filepath.Join(config.Directory, incarnationFileName), encoded)
	}, func() {
		s.isStoring = false
		s.stored.Store(incarnation)
	})
}

// checkPeer returns nil if the node may take the messages of peer, which has sent incarnation. A peer without an incarnation
// has taken nothing from any bootstrap.
func (s *incarnationState) checkPeer(peer int, incarnation *uint64) error {
	s.announced[peer] = incarnation
	own := s.get()
	if own == 0 {
		s.store(s.selectAdoption(incarnation))
	}
	switch {
	case incarnation == nil || *incarnation == 0 || *incarnation == own:
		return nil
	case own != 0:
		return errForeignSender
	}
	return errUnadoptedSender
}

// selectAdoption returns the incarnation that a node without one adopts after a peer has sent offered, or 0.
func (s *incarnationState) selectAdoption(offered *uint64) uint64 {
	if offered != nil && *offered != 0 && s.isFounderOf(*offered) {
		return *offered
	}
	var announced []*uint64
	for _, incarnation := range s.announced {
		announced = append(announced, incarnation)
	}
	return SelectIncarnation(0, announced, s.node.config.NodeCount)
}

// isFounderOf reports whether the node belongs to incarnation without the evidence of a majority. The first node that
// learns the first batch is alone with its incarnation, and the nodes that have accepted that batch must follow it.
func (s *incarnationState) isFounderOf(incarnation uint64) bool {
	if s.isFirstBootstrap && s.node.core.HasBootstrapDisk() {
		return true
	}
	return s.node.core.HasAcceptedBatch(func(slot consensus.Slot, origin consensus.ProcessID) bool {
		return history.ComputeIncarnation(uint64(slot), origin) == incarnation
	})
}
