package importer

import (
	"context"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

// absent stands for the checksum of a key without a file.
const absent = uint32(0)

// mergeModel is a volume whose replicas are imported at random times, each by its own host.
type mergeModel struct {
	t           *testing.T
	random      *rand.Rand
	directories []string
	replicas    []*oldvolume.Volume
	session     session
	// allowed has, for each key, the result of the last acknowledged request and of the failed ones after it.
	allowed map[uint64][]uint32
	steps   []string
}

func (m *mergeModel) runPass(index int) Summary {
	m.steps = append(m.steps, fmt.Sprint("pass ", index))
	locations, err := format.FindReplicas(m.directories[index:][:1])
	require.NoError(m.t, err)
	im, err := New(nil, locations, Options{Report: func(Event) {}})
	require.NoError(m.t, err)
	im.openSession = func(context.Context, *job) (session, error) { return m.session, nil }
	summary, err := im.Run(m.t.Context())
	require.NoError(m.t, err)
	return summary
}

// sendRequest writes or deletes a key. A request that fails reaches one replica.
func (m *mergeModel) sendRequest(key uint64, isDelete, fails bool) {
	replicas, content := m.replicas, fmt.Append(nil, "step ", len(m.steps))
	if fails {
		replicas = replicas[m.random.IntN(len(replicas)):][:1]
	} else {
		m.allowed[key] = nil
	}
	result := crc32.Checksum(content, castagnoli)
	if isDelete {
		result = absent
	}
	m.allowed[key] = append(m.allowed[key], result)
	m.steps = append(m.steps, fmt.Sprintf("key %d = %d at %d from %s", key, result, len(replicas), replicas[0].BasePath[len(replicas[0].BasePath)-3:]))
	for _, replica := range replicas {
		if isDelete {
			replica.Delete(key)
		} else {
			replica.Put(oldvolume.File{Key: key, Content: content})
		}
	}
}

func checkMerge(t *testing.T, seed uint64) {
	const keyCount, replicaCount = 4, 3
	m := &mergeModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), allowed: map[uint64][]uint32{}}
	m.session, _ = openDrySession(t.Context(), nil)
	root, failureShare := t.TempDir(), float64(seed%2)*0.3
	for index := range replicaCount {
		m.directories = append(m.directories, fmt.Sprint(root, "/", index))
		m.replicas = append(m.replicas, oldvolume.Create(t, m.directories[index], 1, oldvolume.Options{}))
	}
	for key := range uint64(keyCount) {
		m.allowed[key+1] = []uint32{absent}
	}
	for range m.random.IntN(40) {
		switch index, draw := m.random.IntN(replicaCount), m.random.IntN(10); {
		case draw < 6:
			m.sendRequest(1+m.random.Uint64N(keyCount), draw < 2, m.random.Float64() < failureShare)
		case draw < 8:
			m.steps = append(m.steps, fmt.Sprint("vacuum ", index))
			m.replicas[index].Vacuum()
		default:
			m.runPass(index)
		}
	}
	for _, index := range m.random.Perm(replicaCount) {
		if summary := m.runPass(index); failureShare == 0 {
			require.Zero(t, summary.RefusedCount, "seed %d: %q", seed, m.steps)
		}
	}
	// No later pass may leave the allowed results either.
	for index := range replicaCount + 1 {
		for key, allowed := range m.allowed {
			actual := absent
			if held, found := m.session.Find(key); found && held.State == importclient.Live {
				actual = decodeStamp(held.Stamp).Checksum
			}
			require.Contains(t, allowed, actual, "seed %d, key %d: %q", seed, key, m.steps)
		}
		m.runPass(index % replicaCount)
	}
}

// FuzzMerge checks that passes over all replicas leave the result of the last acknowledged request, or of a later one.
func FuzzMerge(f *testing.F) {
	for seed := range uint64(300) {
		f.Add(seed)
	}
	f.Add(uint64(436)) // A replica with a lower revision than the stamp's has vacuumed a delete.
	f.Fuzz(checkMerge)
}
