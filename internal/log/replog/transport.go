package replog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/internal/log/consensus"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Both procedures are one-way, and carry:
//
//	| uvarint: size of the sender | Sender | consensus.Message or TransferMessage |
var (
	consensusProcedure = rpc.Declare[rpc.Bytes, rpc.Bytes](100, "LogConsensus", rpc.RoleNode)
	transferProcedure  = rpc.Declare[rpc.Bytes, rpc.Bytes](101, "LogTransfer", rpc.RoleNode)
)

const (
	// addressTimeout is how long a member must be silent before another address may replace it.
	// Members send at least once a second, so two live processes cannot share an index.
	addressTimeout = 2 * time.Second
	// maxInboxBytes bounds the messages that wait for the node. Further ones are dropped.
	maxInboxBytes = 64 << 20
)

// receivedMessage is a message whose body was decoded on the goroutine of its connection.
type receivedMessage struct {
	size      int
	sender    []byte // an encoded Sender
	consensus consensus.Message
	transfer  *TransferMessage // nil for a consensus message
	err       error            // of decoding
}

type member struct {
	client *rpc.Client
	// sender is the encoded Sender that the member was last accepted with, or nil.
	sender      []byte
	lastContact time.Duration
}

// transport connects a node to its peers. Only receive runs outside the goroutine of Log.Run.
type transport struct {
	config     NodeConfig
	pool       *rpc.Pool
	inbox      *inbox
	inboxBytes atomic.Int64
	members    []member
	// buffer holds the message that is being sent, after a header with sender.
	buffer     rpc.Bytes
	headerSize int
	sender     *Sender
	// incarnation is nil without Config.SeparatesIncarnations.
	incarnation *incarnationState
	warnings    rate.Sometimes
}

func newTransport(config Config, nodeConfig NodeConfig, inbox *inbox, node *Node) *transport {
	t := &transport{config: nodeConfig, pool: config.Peers, inbox: inbox, warnings: rate.Sometimes{Interval: 10 * time.Second}}
	for _, address := range config.Addresses {
		t.members = append(t.members, member{client: t.pool.Client(address)})
	}
	t.incarnation = newIncarnationState(config, node)
	t.sender = &Sender{Identity: nodeConfig.newIdentity(), Address: config.Addresses[config.NodeIndex]}
	t.encodeHeader()
	consensusProcedure.HandleInline(config.RPC, func(data *rpc.Bytes, _ rpc.Responder[rpc.Bytes]) { t.receive(*data, false) })
	transferProcedure.HandleInline(config.RPC, func(data *rpc.Bytes, _ rpc.Responder[rpc.Bytes]) { t.receive(*data, true) })
	return t
}

func (t *transport) encodeHeader() {
	t.buffer = appendMessage(binary.AppendUvarint(nil, uint64(t.sender.SizeVT())), t.sender)
	t.headerSize = len(t.buffer)
}

// updateIncarnation puts the node's incarnation into the header, and stores it. After a change, peers are identified again.
func (t *transport) updateIncarnation() {
	if t.incarnation == nil {
		return
	}
	t.incarnation.followHistory()
	own := t.incarnation.get()
	if t.sender.Incarnation == nil || *t.sender.Incarnation != own {
		t.sender.Incarnation = new(own)
		t.encodeHeader()
		for index := range t.members {
			t.members[index].sender = nil
		}
	}
}

func (d driver) Send(message *consensus.Message) {
	if d.incarnation.isUnknown() { // The consensus repeats what is dropped.
		return
	}
	d.updateIncarnation()
	d.buffer = message.AppendTo(d.buffer[:d.headerSize])
	consensusProcedure.Send(d.members[message.To].client, &d.buffer)
}

// SendTransfer copies the message on another goroutine, since copying chunks would take a tenth of the log's.
func (d driver) SendTransfer(peer int, message *TransferMessage) {
	d.updateIncarnation()
	client, buffer := d.pool.BulkClient(d.members[peer].client.Address()), append(getTransferBuffer(), d.buffer[:d.headerSize]...)
	d.jobs.Go(func() {
		buffer = appendMessage(buffer, message)
		transferProcedure.Send(client, (*rpc.Bytes)(&buffer))
		transferBuffers.Put(&buffer)
		if message.Kind == TransferMessage_CHUNK {
			transferBuffers.Put(&message.Data)
		}
	})
}

func (t *transport) receive(data []byte, isTransfer bool) {
	message, err := decodeMessage(data, isTransfer)
	message.err = err
	if t.inboxBytes.Add(int64(message.size)) > maxInboxBytes || push(t.inbox, &t.inbox.messages, message) != nil {
		t.inboxBytes.Add(-int64(message.size))
	}
}

func decodeMessage(data []byte, isTransfer bool) (message receivedMessage, err error) {
	senderSize, prefixSize := binary.Uvarint(data)
	if prefixSize <= 0 || senderSize == 0 || senderSize > uint64(len(data)-prefixSize) {
		return message, errors.New("message has no valid sender size")
	}
	end := prefixSize + int(senderSize)
	message.size, message.sender = len(data), data[prefixSize:end]
	if isTransfer {
		message.transfer = &TransferMessage{}
		return message, message.transfer.UnmarshalVTUnsafe(data[end:])
	}
	message.consensus, err = consensus.DecodeMessage(data[end:])
	return message, err
}

func (t *transport) deliverMessage(node *Node, message *receivedMessage, now time.Duration) {
	t.inboxBytes.Add(-int64(message.size))
	// An empty node drops messages until it has heard a majority, which normally takes less than addressTimeout.
	if err := t.dispatchMessage(node, message, now); err != nil && (!errors.Is(err, errUnadoptedSender) || now > addressTimeout) {
		t.warnings.Do(func() { t.config.Logger.Warn("dropped a log message", "error", err) })
	}
}

func (t *transport) dispatchMessage(node *Node, message *receivedMessage, now time.Duration) error {
	t.updateIncarnation()
	if t.incarnation.isUnknown() {
		return nil
	}
	peer, err := t.identifySender(message.sender, now)
	if errors.Is(err, errForeignSender) && message.transfer.GetIsConfirmed() && !node.comparisons.isConfirmed {
		node.Halt(err.Error())
	}
	switch {
	case err != nil || message.err != nil:
		return cmp.Or(err, message.err) // A newer format explains a failure to decode.
	case message.transfer != nil:
		return node.ReceiveTransfer(peer, message.transfer)
	case int(message.consensus.From) != peer:
		return fmt.Errorf("node %d sent a message in the name of node %d", peer, message.consensus.From)
	default:
		return node.Receive(message.consensus)
	}
}

// identifySender returns the index of an encoded Sender. It stores the sender's address if the
// member's previous one is silent, which is how a node is replaced with no change to its peers.
func (t *transport) identifySender(encoded []byte, now time.Duration) (int, error) {
	for index := range t.members {
		if member := &t.members[index]; member.sender != nil && bytes.Equal(member.sender, encoded) {
			member.lastContact = now
			return index, nil
		}
	}
	var sender Sender
	if err := sender.UnmarshalVT(encoded); err != nil {
		return 0, err
	}
	if err := t.config.checkCluster(sender.Identity); err != nil {
		return 0, fmt.Errorf("node at %q does not match this cluster: %w", sender.Address, err)
	}
	index := int(sender.Identity.NodeIndex)
	if t.incarnation != nil && index != t.config.NodeIndex {
		if err := t.incarnation.checkPeer(index, sender.Incarnation); err != nil {
			return 0, fmt.Errorf("node at %q %w", sender.Address, err)
		}
	}
	member := &t.members[index]
	if address := member.client.Address(); index == t.config.NodeIndex ||
		sender.Address != address && member.sender != nil && now-member.lastContact < addressTimeout {
		return 0, fmt.Errorf("node at %q claims index %d, which the node at %q is using", sender.Address, index, address)
	} else if sender.Address != address {
		t.config.Logger.Info("member has a new address", "index", index, "address", sender.Address, "previous_address", address)
	}
	member.client, member.sender, member.lastContact = t.pool.Client(sender.Address), bytes.Clone(encoded), now
	return index, nil
}
