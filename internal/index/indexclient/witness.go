package indexclient

import (
	"context"
	"sync"

	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// witnessTransport adds to each request the last position of the log that a result has had. So index nodes
// that start on older copies of their disks halt, even if the archive lacks the lost commands too.
type witnessTransport struct {
	transport Transport
	mutex     sync.Mutex
	position  *history.Position
}

func (t *witnessTransport) getPosition() *history.Position {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.position
}

// recordPosition also follows a restore, which starts another incarnation. Nodes of release 0.4.0 send nil.
func (t *witnessTransport) recordPosition(position *history.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if position != nil && (position.Incarnation != t.position.GetIncarnation() || position.Length > t.position.GetLength()) {
		t.position = position
	}
}

// SubmitCommand implements Transport.
func (t *witnessTransport) SubmitCommand(ctx context.Context, command *schema.Command) (*schema.Result, error) {
	request := &schema.Command{ClusterVersion: command.ClusterVersion, Kind: command.Kind, WitnessedPosition: t.getPosition()}
	result, err := t.transport.SubmitCommand(ctx, request)
	t.recordPosition(result.GetPosition())
	return result, err
}

// RunQuery implements Transport.
func (t *witnessTransport) RunQuery(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	result, err := t.transport.RunQuery(ctx, &schema.Query{Credential: query.Credential, Kind: query.Kind, WitnessedPosition: t.getPosition()})
	t.recordPosition(result.GetPosition())
	return result, err
}
