package names_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func findNamesOfOneFence(bucketID uint64, nameCount int) (found []string) {
	for index := 0; len(found) < nameCount; index++ {
		if name := fmt.Sprint(index); uint16(xxh3.HashStringSeed(name, bucketID)) == 0 {
			found = append(found, name)
		}
	}
	return found
}

func TestSharedFenceRefusesEveryLateWriteAndSparesOtherNames(t *testing.T) {
	const seed, recentWriteCount = 1, 4
	t.Log("seed", seed)
	random, g := rand.New(rand.NewPCG(seed, 0)), newGateway(t)
	require.Equal(t, schema.Status_OK, g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)}).Status)
	objectNames, lastSequences := findNamesOfOneFence(g.bucketID, 8), map[string]uint64{}
	var lateCount, sparedCount int
	for range 2000 {
		name, baseSequence := objectNames[random.IntN(len(objectNames))], uint64(max(0, len(g.journal)-random.IntN(24)))
		var laterCount int
		for _, sequence := range lastSequences {
			if sequence > baseSequence {
				laterCount++
			}
		}
		batch := g.newBatch(&schema.DeleteObject{BucketId: g.bucketID, Name: name})
		batch.Operations[0].Guard = &schema.WriteGuard{BaseSequence: baseSequence, Id: 1}
		isOvertaken := g.applyKind(batch).Operations[0].Status == schema.Status_OVERTAKEN
		if lastSequences[name] > baseSequence {
			require.True(t, isOvertaken, "name %q has %d later names", name, laterCount)
			lateCount++
		} else if laterCount > 0 && laterCount <= recentWriteCount {
			require.False(t, isOvertaken, "name %q has %d later names", name, laterCount)
			sparedCount++
		}
		if !isOvertaken {
			lastSequences[name] = uint64(len(g.journal))
		}
	}
	require.Greater(t, min(lateCount, sparedCount), 100)
	g.runAudit()
}
