package cli

import (
	"context"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestSessionReportsARefusedTokenOnlyFromHalfOfTheNodes(t *testing.T) {
	refusal, outage := rpc.Errorf(rpc.Unauthenticated, "unknown key"), rpc.Errorf(rpc.Unavailable, "starting")
	for _, test := range []struct {
		results  []error
		expected error
	}{
		{[]error{refusal, nil}, nil},
		{[]error{refusal, refusal, outage, nil, nil}, nil},
		{[]error{refusal, outage, outage, outage, refusal}, outage},
		{[]error{refusal, refusal, outage}, refusal},
		{[]error{refusal, outage}, refusal},
		{[]error{refusal}, refusal},
	} {
		s, results := &session{addresses: []string{"0"}}, make(map[string]error) // openSession lists its first node twice.
		for index, result := range test.results {
			address := strconv.Itoa(index)
			s.addresses, results[address] = append(s.addresses, address), result
		}
		err := s.tryNodes(t.Context(), func(_ context.Context, address string) error { return results[address] })
		require.Equal(t, test.expected, err, "results %v", test.results)
	}
}
