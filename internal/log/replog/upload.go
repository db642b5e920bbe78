package replog

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/log/replog/snapshot"
)

// transferBuffers recycles chunks, whose garbage would start several collections per transfer.
var transferBuffers = sync.Pool{New: func() any { return new([]byte) }}

func getTransferBuffer() []byte { return (*transferBuffers.Get().(*[]byte))[:0] }

// upload is a snapshot that a peer is downloading from this node.
type upload struct {
	manifest snapshot.Manifest
	// expiry is the time until which the layers of manifest are kept for the peer.
	expiry    time.Duration
	isReading bool
}

// ReceiveTransfer handles a transfer message from peer. An error means that it was invalid.
func (n *Node) ReceiveTransfer(peer int, message *TransferMessage) error {
	if peer < 0 || peer >= n.config.NodeCount {
		return fmt.Errorf("transfer message is from node %d, expected 0 to %d", peer, n.config.NodeCount-1)
	}
	switch message.Kind {
	case TransferMessage_MANIFEST_REQUEST:
		upload := &n.uploads[peer]
		// A merge keeps the index. The peer may have parts of the layers that it replaced.
		if n.now >= upload.expiry || upload.manifest.Index != n.snapshots.base.Index {
			upload.manifest = n.snapshots.base
		}
		upload.expiry = n.computeUploadExpiry()
		n.driver.SendTransfer(peer, &TransferMessage{Kind: TransferMessage_MANIFEST, Data: upload.manifest.Encode()})
	case TransferMessage_CHUNK_REQUEST:
		n.sendChunk(peer, message)
	case TransferMessage_MANIFEST, TransferMessage_CHUNK, TransferMessage_CHUNK_REFUSAL:
		return n.receiveDownloadReply(peer, message)
	case TransferMessage_POSITION, TransferMessage_POSITION_EXCHANGE:
		n.receivePosition(peer, message)
	default:
		return fmt.Errorf("transfer message has unknown kind %d", message.Kind)
	}
	return nil
}

// computeUploadExpiry allows for the peer's retries, and for its loading the snapshot at the end.
func (n *Node) computeUploadExpiry() time.Duration {
	return n.now + n.config.Limits.RetentionTime + maxChunkAttempts*n.config.Limits.TransferTimeout
}

func (n *Node) sendChunk(peer int, request *TransferMessage) {
	upload := &n.uploads[peer]
	if upload.isReading {
		return
	}
	reply := &TransferMessage{Kind: TransferMessage_CHUNK_REFUSAL, LayerId: request.LayerId, Offset: request.Offset}
	layers := n.listUsedLayers()
	index := slices.IndexFunc(layers, func(layer snapshot.Layer) bool { return layer.ID == request.LayerId })
	if index < 0 || request.Offset < 0 || request.Offset >= layers[index].Size {
		n.driver.SendTransfer(peer, reply)
		return
	}
	layer := layers[index]
	upload.isReading, upload.expiry = true, n.computeUploadExpiry()
	n.startJob(JobBackground, func() error {
		size := int(min(int64(n.config.Limits.ChunkBytes), layer.Size-reply.Offset))
		chunk := slices.Grow(getTransferBuffer(), size)[:size]
		// After a failure, the peer tries another node.
		if err := n.snapshots.store.ReadChunk(layer, reply.Offset, chunk); err != nil {
			n.config.Logger.Warn("cannot read a snapshot chunk", "peer", peer, "error", err)
		} else {
			reply.Kind, reply.Data = TransferMessage_CHUNK, chunk
		}
		return nil
	}, func() {
		upload.isReading = false
		n.driver.SendTransfer(peer, reply)
	})
}
