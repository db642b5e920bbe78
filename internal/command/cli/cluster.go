package cli

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

const (
	callTimeout  = 30 * time.Second
	pollInterval = 250 * time.Millisecond
	// outageTimeout is how long a command that waits for an operation tolerates an unavailable cluster.
	outageTimeout = time.Minute
	// idleTimeout is how long it waits for a move to start. It exceeds the lifetime of assigned ids, which delays a seal.
	idleTimeout = 3 * time.Minute
)

// session calls the metadata nodes. It stays with one node while that node answers,
// so a status read reflects the session's earlier calls.
type session struct {
	pool      *rpc.Pool
	dialer    rpc.Dialer
	addresses []string
	current   int
}

// openSession learns all metadata nodes from the ones that flags lists. The session ends with ctx.
func openSession(ctx context.Context, flags *config.Connection) (*session, error) {
	clientConfig, err := NewClientConfig(flags)
	if err != nil {
		return nil, err
	}
	dialer := rpc.Dialer{Seeds: clientConfig.Addresses, Token: clientConfig.Token, TLS: clientConfig.TLS, LocalAddress: clientConfig.LocalAddress}
	s := &session{pool: rpc.NewPool(dialer), dialer: dialer, addresses: clientConfig.Addresses}
	context.AfterFunc(ctx, s.pool.Close)
	response, err := callProcedure(ctx, s, protocol.Members, &protocol.Empty{})
	if err != nil {
		s.pool.Close()
		return nil, err
	}
	s.addresses, s.current = append([]string{s.addresses[s.current]}, response.Members...), 0
	return s, nil
}

// tryNodes calls attempt for one node after another, while the error is specific to the node. A node that missed
// a key rotation refuses valid tokens, so Unauthenticated is the result only if half of the nodes report it.
func (s *session) tryNodes(ctx context.Context, attempt func(ctx context.Context, address string) error) error {
	var refusal, failure error
	refusedAddresses, failedAddresses := make(map[string]bool), make(map[string]bool)
	for range s.addresses {
		address := s.addresses[s.current]
		attemptCtx, cancel := context.WithTimeout(ctx, callTimeout)
		err := attempt(attemptCtx, address)
		cancel()
		switch code := rpc.CodeOf(err); {
		case ctx.Err() != nil:
			return err
		case code == rpc.Unauthenticated:
			refusal, refusedAddresses[address] = err, true
		case code.IsNodeSpecific():
			failure, failedAddresses[address] = err, true
		default:
			return err
		}
		s.current = (s.current + 1) % len(s.addresses)
	}
	if len(refusedAddresses) >= len(failedAddresses) {
		return refusal
	}
	return failure
}

func callProcedure[Request, Response any](
	ctx context.Context, s *session, procedure rpc.Procedure[Request, Response], request *Request,
) (response *Response, err error) {
	err = s.tryNodes(ctx, func(ctx context.Context, address string) error {
		response, err = procedure.Call(ctx, s.pool.Client(address), request)
		return err
	})
	return response, err
}
