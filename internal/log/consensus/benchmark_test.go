package consensus

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkCommit measures the CPU time of all five cores and both codecs for one
// batch of 32-byte commands, proposed by each node in turn.
func BenchmarkCommit(b *testing.B) {
	for _, commandCount := range []int{1, 256} {
		b.Run(fmt.Sprint("commands=", commandCount), func(b *testing.B) {
			var cores []*Core
			for _, node := range newTestCluster(b, 5).nodes {
				cores = append(cores, node.core)
			}
			data := make([]byte, 32*commandCount)
			var buffer []byte
			b.ReportAllocs()
			for index := 0; b.Loop(); index++ {
				proposer := cores[index%len(cores)]
				if _, err := proposer.Propose(&Batch{Data: data}, proposer.applied); err != nil {
					b.Fatal(err)
				}
				for isActive := true; isActive; {
					isActive = false
					for _, core := range cores {
						for _, message := range core.TakeOutput().Messages {
							buffer, isActive = message.AppendTo(buffer[:0]), true
							decoded, err := DecodeMessage(append([]byte(nil), buffer...))
							if err != nil || cores[message.To].Receive(decoded) != nil {
								b.Fatal("invalid message")
							}
						}
						if write := core.TakeWrite(); write != nil {
							buffer, isActive = write.AppendTo(buffer[:0]), true
							core.MarkDurable()
						}
					}
				}
				proposer.Truncate(proposer.applied)
			}
			require.GreaterOrEqual(b, int(cores[0].applied), b.N-len(cores))
			b.ReportMetric(float64(b.N*commandCount)/b.Elapsed().Seconds(), "commands/s")
		})
	}
}
