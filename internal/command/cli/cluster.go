package cli

import (
	"context"
	"math"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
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
	// commandRevision may be outdated.
	commandRevision uint64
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
	s.commandRevision = response.CommandRevision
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

// requireClusterVersion must precede a request with a field that the nodes of an earlier release would ignore.
func (s *session) requireClusterVersion(ctx context.Context, required version.Cluster) error {
	return s.tryNodes(ctx, func(ctx context.Context, address string) error {
		// The version is a node's local view, so an empty, linearizable listing precedes it.
		node := s.pool.Client(address)
		if _, err := protocol.ListVolumeDetails.Call(ctx, node, &protocol.ListVolumeDetailsRequest{AfterVolume: math.MaxUint32}); err != nil {
			return err
		}
		members, err := protocol.Members.Call(ctx, node, new(protocol.Empty))
		if err == nil && version.DecodeCluster(members.ClusterVersion) < required {
			return rpc.Errorf(rpc.Conflict, `the operation needs cluster version %d; run "smalti admin finalize" first`, required)
		}
		return err
	})
}

// callProcedure repeats request at one node after another. A command takes effect at most once.
func callProcedure[Request, Response any](
	ctx context.Context, s *session, procedure rpc.Procedure[Request, Response], request *Request,
) (response *Response, err error) {
	send := func(ctx context.Context, address string) (err error) {
		response, err = procedure.Call(ctx, s.pool.Client(address), request)
		return err
	}
	command, isCommand := any(request).(protocol.GuardedRequest)
	if !isCommand || protocol.IsDryRun(request) {
		err = s.tryNodes(ctx, send)
		return response, err
	}
	err = protocol.CallGuarded(ctx, command, s.commandRevision, func() error {
		return s.tryNodes(ctx, func(ctx context.Context, address string) error {
			err := send(ctx, address)
			command.GetGuard().IsRepetition = true
			return err
		})
	})
	return response, err
}
