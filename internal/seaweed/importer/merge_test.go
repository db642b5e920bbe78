package importer

import (
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

const (
	// absent stands for the checksum of a key without a file.
	absent        = uint32(0)
	modelKeyCount = 4
)

// mergeModel is a volume whose replicas are imported at random times, each by its own host.
type mergeModel struct {
	*replicatedVolume
	random *rand.Rand
	// A failed request reaches one replica. A lost one is acknowledged, and reaches the first replica and at most one other.
	failureShare, lossShare float64
	clockOffsets            []time.Duration
	// allowed has, for each key, the result of the last acknowledged request and of the failed ones after it.
	allowed map[uint64][]uint32
	steps   []string
}

func newMergeModel(t *testing.T, seed uint64) *mergeModel {
	m := &mergeModel{
		replicatedVolume: &replicatedVolume{t: t, hosts: []string{"a", "b", "c"}}, random: rand.New(rand.NewPCG(seed, 0)),
		failureShare: float64(seed&1) * 0.3, lossShare: float64(seed>>1&1) * 0.3, allowed: map[uint64][]uint32{}, steps: []string{fmt.Sprint("seed ", seed)},
	}
	m.clearMap()
	for range m.hosts {
		replica, clockOffset := oldvolume.Create(t, t.TempDir(), 1, oldvolume.Options{Replication: 2}), time.Duration(0)
		putFile(replica, modelKeyCount+1, "never changed")
		if m.lossShare > 0 {
			clockOffset = time.Duration(m.random.IntN(3)) * time.Hour
		}
		m.replicas, m.clockOffsets = append(m.replicas, replica), append(m.clockOffsets, clockOffset)
	}
	for key := range uint64(modelKeyCount) {
		m.allowed[key+1] = []uint32{absent}
	}
	return m
}

func (m *mergeModel) sendRequest(key uint64, isDelete bool) {
	indexes, content := []int{0, 1, 2}, fmt.Append(nil, "step ", len(m.steps))
	if m.random.Float64() < m.failureShare {
		indexes = []int{m.random.IntN(len(m.replicas))}
	} else if m.allowed[key] = nil; m.random.Float64() < m.lossShare {
		indexes = [][]int{{0}, {0, 1}, {0, 2}}[m.random.IntN(3)]
	}
	checksum := crc32.Checksum(content, castagnoli)
	if isDelete {
		checksum = absent
	}
	m.allowed[key], m.steps = append(m.allowed[key], checksum), append(m.steps, fmt.Sprintf("key %d = %d at %v", key, checksum, indexes))
	for _, index := range indexes {
		time.Sleep(time.Millisecond)
		if isDelete {
			m.replicas[index].Delete(key)
		} else {
			m.replicas[index].Put(oldvolume.File{Key: key, Cookie: 0xc00c1e00 + uint32(key), Content: content, AppendedAt: time.Now().Add(m.clockOffsets[index])})
		}
	}
}

// runRound imports each replica once, in a random order, and checks the keys that the last pass has not refused.
func (m *mergeModel) runRound() (refusedCount int) {
	for step, index := range m.random.Perm(len(m.replicas)) {
		m.steps = append(m.steps, fmt.Sprint("pass ", index))
		m.runPass(index)
		// A file that the flags select may await the next pass.
		if !m.isComplete && (step < len(m.replicas)-1 || m.options.LiveIDs != nil) {
			continue
		}
		for key, allowed := range m.allowed {
			actual := absent
			if held, found := m.session.Find(key); found && held.State == importclient.Live {
				actual = decodeStamp(held.Stamp).Checksum
			}
			if m.isComplete || !slices.Contains(m.refusedKeys, formatKey(key)) {
				require.Contains(m.t, allowed, actual, "key %d: %q", key, m.steps)
			}
		}
	}
	return len(m.refusedKeys)
}

// importAgain imports the volume into a new map, and returns its files if it is complete.
func (m *mergeModel) importAgain() (files map[uint64]string, refusedCount int) {
	m.clearMap()
	m.steps = append(m.steps, "new map")
	m.runRound()
	if refusedCount = m.runRound(); m.isComplete {
		files = m.describeFiles()
	}
	require.Equal(m.t, m.isComplete, refusedCount == 0, "%q", m.steps)
	return files, refusedCount
}

func checkMerge(t *testing.T, seed uint64) {
	m := newMergeModel(t, seed)
	hasFaults := m.failureShare+m.lossShare > 0
	for range m.random.IntN(40) {
		switch index, draw := m.random.IntN(len(m.replicas)), m.random.IntN(10); {
		case draw < 6:
			m.sendRequest(1+m.random.Uint64N(modelKeyCount), draw < 2)
		case draw < 8:
			m.steps = append(m.steps, fmt.Sprint("vacuum ", index))
			m.replicas[index].Vacuum()
		default:
			intact, isKilled := m.session, m.random.IntN(4) == 0
			if m.steps = append(m.steps, fmt.Sprint("pass ", index, ", killed: ", isKilled)); isKilled {
				m.session = killedSession{intact}
			}
			require.True(t, m.runPass(index).RefusedCount == 0 || hasFaults, "%q", m.steps)
			m.session = intact
		}
	}
	for _, replica := range m.replicas {
		replica.MarkReadOnly()
	}
	m.runRound()
	require.True(t, m.isComplete || hasFaults, "a routine vacuum has stopped the import: %q", m.steps)
	refusedCount := m.runRound()
	require.Equal(t, m.isComplete, refusedCount == 0, "%q", m.steps)

	expectedFiles, expectedCount := m.importAgain()
	files, refusedCount := m.importAgain()
	require.Equal(t, []any{expectedFiles, expectedCount}, []any{files, refusedCount}, "the order of the hosts matters: %q", m.steps)

	// The application knows the acknowledged requests, and the first replica has lost none.
	liveKeys := []uint64{modelKeyCount + 1}
	for key, allowed := range m.allowed {
		if allowed[0] != absent {
			liveKeys = append(liveKeys, key)
		}
	}
	m.listLiveKeys(liveKeys...)
	m.options.PreferredReplicas = m.hosts
	expectedFiles, _ = m.importAgain()
	require.NotNil(t, expectedFiles, "the flags leave a conflict: %q", m.steps)
	files, _ = m.importAgain()
	require.Equal(t, expectedFiles, files, "the order of the hosts matters: %q", m.steps)
}

// FuzzMerge checks that a complete import has the result of the last acknowledged request of each key, or of a later one.
// Any other import ends in refusals, which do not depend on the order of the hosts, and which the flags resolve.
func FuzzMerge(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		synctest.Test(t, func(t *testing.T) { checkMerge(t, seed) })
	})
}
