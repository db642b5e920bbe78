package replog

import (
	"errors"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/internal/log/replog/snapshot"
)

// maxChunkAttempts is the number of unanswered requests for a chunk after which a download moves
// to another peer, whose layers are different files.
const maxChunkAttempts = 6

type downloadStep uint8

const (
	stepManifest  downloadStep = iota // request the peer's manifest
	stepInventory                     // find what earlier attempts have stored
	stepChunks                        // request and store the rest, then load it
)

// download copies a peer's snapshot. The receiver requests one chunk at a time, so a transfer
// occupies at most one chunk of any queue, and the receiver alone sets its rate.
type download struct {
	minIndex uint64
	peer     int
	step     downloadStep
	manifest snapshot.Manifest
	// missing lists what remains to be requested.
	missing []missingRange
	// nextRequestTime is when to send the current request, or to send it again.
	nextRequestTime time.Duration
	lastRequestTime time.Duration
	attemptCount    int
}

// missingRange is the part of a layer from offset to its end.
type missingRange struct {
	layer  snapshot.Layer
	offset int64
}

// isFarBehind reports whether the node is copying a snapshot or a backlog of entries, so that requests should fail at once.
// A request that waited for that would be late, and its caller would send it to other nodes as well.
func (n *Node) isFarBehind() bool {
	return n.download != nil && n.download.step == stepChunks || n.core.IsCatchingUp()
}

// requireSnapshot starts a download unless one is running.
func (n *Node) requireSnapshot(minIndex uint64) {
	if n.download == nil {
		// The order of peers is fixed, so a restarted node resumes with the layers that it has.
		// It starts opposite this node, so that two neighbors that return together use different peers.
		n.download = &download{peer: n.config.NodeIndex + n.config.NodeCount/2 - 1}
		n.selectNextPeer(n.now)
		n.snapshots.cancelMerge() // The download replaces its layers.
	}
	n.download.minIndex = minIndex
}

func (n *Node) selectNextPeer(requestTime time.Duration) {
	d := n.download
	peer := (d.peer + 1) % n.config.NodeCount
	if peer == n.config.NodeIndex {
		peer = (peer + 1) % n.config.NodeCount
	}
	*d = download{minIndex: d.minIndex, peer: peer, nextRequestTime: requestTime}
}

// advanceDownload takes the next step, and returns the time at which another is due.
func (n *Node) advanceDownload() time.Duration {
	d := n.download
	switch {
	case d == nil || n.snapshots.isBusy:
		return never
	case n.appliedIndex >= d.minIndex:
		n.download = nil // Another peer still had the slots.
		return never
	case d.step == stepInventory:
		n.findMissingRanges()
		return never
	case d.step == stepChunks && len(d.missing) == 0:
		n.loadDownload()
		return never
	case n.now < d.nextRequestTime:
		return d.nextRequestTime
	}
	if d.step == stepManifest && d.attemptCount > 0 || d.attemptCount == maxChunkAttempts {
		n.selectNextPeer(n.now)
	}
	request := &TransferMessage{Kind: TransferMessage_MANIFEST_REQUEST}
	if d.step == stepChunks {
		request = &TransferMessage{Kind: TransferMessage_CHUNK_REQUEST, LayerId: d.missing[0].layer.ID, Offset: d.missing[0].offset}
	}
	n.driver.SendTransfer(d.peer, request)
	d.attemptCount++
	d.lastRequestTime, d.nextRequestTime = n.now, n.now+n.config.Limits.TransferTimeout
	return d.nextRequestTime
}

func (n *Node) receiveDownloadReply(peer int, reply *TransferMessage) error {
	d := n.download
	if d == nil || d.peer != peer || n.snapshots.isBusy {
		return nil
	}
	if reply.Kind == TransferMessage_MANIFEST {
		return n.receiveManifest(reply.Data)
	}
	if len(d.missing) == 0 || d.missing[0].layer.ID != reply.LayerId || d.missing[0].offset != reply.Offset {
		return nil // A duplicate.
	}
	if reply.Kind == TransferMessage_CHUNK_REFUSAL {
		n.selectNextPeer(n.now)
		return nil
	}
	return n.storeChunk(reply.Data)
}

func (n *Node) receiveManifest(data []byte) error {
	d := n.download
	manifest, err := snapshot.DecodeManifest(data)
	if err != nil || d.step != stepManifest {
		return err
	}
	if manifest.Index < d.minIndex {
		n.selectNextPeer(n.now + n.config.Limits.TransferTimeout/10)
		return nil
	}
	d.step, d.manifest, d.attemptCount, d.nextRequestTime = stepInventory, manifest, 0, n.now
	return nil
}

func (n *Node) findMissingRanges() {
	d := n.download
	layers := d.manifest.Layers
	used := append(n.listUsedLayers(), layers...)
	var missing []missingRange
	var missingBytes int64
	n.startStoreJob(func(store snapshot.Store) error {
		for _, layer := range layers {
			offset, err := store.GetReceivedSize(layer, n.config.Limits.ChunkBytes)
			if err != nil {
				return err
			}
			if offset < layer.Size {
				missing = append(missing, missingRange{layer, offset})
				missingBytes += layer.Size - offset
			}
		}
		return store.RemoveUnusedLayers(used)
	}, func() {
		n.config.Logger.Info("downloading a snapshot", "peer", d.peer, "index", d.manifest.Index, "bytes", missingBytes)
		d.step, d.missing = stepChunks, missing
	})
}

func (n *Node) storeChunk(chunk []byte) error {
	d := n.download
	target, size := d.missing[0], int64(len(chunk))
	if size == 0 || size > target.layer.Size-target.offset {
		return fmt.Errorf("chunk at offset %d has %d bytes, but its layer has %d", target.offset, size, target.layer.Size)
	}
	n.startStoreJob(func(store snapshot.Store) error { return store.WriteChunk(target.layer, target.offset, chunk) }, func() {
		n.counters.DownloadBytes += uint64(size)
		d.missing[0].offset += size
		if d.missing[0].offset == target.layer.Size {
			d.missing = d.missing[1:]
		}
		d.attemptCount = 0
		d.nextRequestTime = d.lastRequestTime + time.Duration(size*int64(time.Second)/n.config.Limits.TransferRate)
	})
	return nil
}

// loadDownload verifies the complete snapshot, makes it durable and installs it.
func (n *Node) loadDownload() {
	manifest, restorer := n.download.manifest, n.newRestorer()
	var restoreErr error
	n.startStoreJob(func(store snapshot.Store) error {
		if restoreErr = store.Restore(manifest, restorer.Put); restoreErr == nil {
			return store.Commit(manifest)
		}
		if errors.Is(restoreErr, snapshot.ErrCorrupt) {
			// The damage may be in a layer that this node already had.
			return store.RemoveCorruptLayers(manifest)
		}
		return restoreErr
	}, func() {
		if restoreErr != nil {
			n.config.Logger.Error("snapshot is corrupt, downloading its damaged layers from the next peer", "peer", n.download.peer, "error", restoreErr)
			n.selectNextPeer(n.now + n.config.Limits.TransferTimeout)
		} else {
			n.download, n.snapshots.durable = nil, manifest
			// Inputs since the last Flush may have extended the chosen prefix.
			n.handleOutput(n.core.TakeOutput())
			if manifest.Index > n.appliedIndex {
				n.installSnapshot(manifest, restorer)
				n.config.Logger.Info("installed a snapshot", "index", manifest.Index)
			}
		}
		n.removeUnusedLayers()
	})
}
