package scheduler

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// copyset is the servers of a volume's replicas. Their simultaneous loss erases the volume.
type copyset [replicaset.VoterCount]uint32

// getCopyset returns the servers that volume has once its moves are complete. isValid is false unless those are three.
func getCopyset(volume *metadata.Volume) (servers copyset, isValid bool) {
	if volume == nil {
		return servers, false
	}
	serverCount := 0
	for _, replica := range volume.Replicas {
		if serverCount < len(servers) && volume.FindSuccessor(replica.ID) == nil && !slices.Contains(servers[:], replica.Server) {
			servers[serverCount] = replica.Server
			serverCount++
		}
	}
	return servers, serverCount == len(servers)
}

// copysetEntry is a copyset without its first server.
type copysetEntry struct {
	second, third uint32
	volumeCount   int32
}

func compareEntries(a, b copysetEntry) int {
	return cmp.Or(cmp.Compare(a.second, b.second), cmp.Compare(a.third, b.third))
}

// CopysetIndex counts the volumes of each copyset in use. It is derived from the state, and safe for concurrent use.
type CopysetIndex struct {
	mutex sync.RWMutex
	// entries has all six permutations of each copyset, by their first server, sorted by compareEntries.
	entries map[uint32][]copysetEntry
}

// NewCopysetIndex adds an observer to state, so it must be called before the log runs.
func NewCopysetIndex(state *metadata.State) *CopysetIndex {
	index := new(CopysetIndex)
	index.rebuild(state)
	state.AddObserver(metadata.Observer{
		VolumeChanged: func(_ uint64, previous, current *metadata.Volume) { index.replaceVolume(previous, current) },
		Restored:      func(uint64) { index.rebuild(state) },
	})
	return index
}

func (x *CopysetIndex) rebuild(state *metadata.State) {
	var rebuilt CopysetIndex
	for _, volume := range state.ListVolumes(0, math.MaxInt) {
		rebuilt.replaceVolume(nil, volume)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.entries = rebuilt.entries
}

func (x *CopysetIndex) replaceVolume(previous, current *metadata.Volume) {
	removed, wasValid := getCopyset(previous)
	added, isValid := getCopyset(current)
	if wasValid && removed != added {
		x.addVolumes(removed, -1)
	}
	if isValid && removed != added {
		x.addVolumes(added, 1)
	}
}

func (x *CopysetIndex) addVolumes(servers copyset, volumeCount int32) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.entries == nil {
		x.entries = make(map[uint32][]copysetEntry)
	}
	a, b, c := servers[0], servers[1], servers[2]
	for _, order := range [...]copyset{{a, b, c}, {a, c, b}, {b, a, c}, {b, c, a}, {c, a, b}, {c, b, a}} {
		entries, entry := x.entries[order[0]], copysetEntry{second: order[1], third: order[2]}
		index, found := slices.BinarySearchFunc(entries, entry, compareEntries)
		if !found {
			entries = slices.Insert(entries, index, entry)
		}
		if entries[index].volumeCount += volumeCount; entries[index].volumeCount <= 0 {
			entries = slices.Delete(entries, index, index+1)
		}
		x.entries[order[0]] = entries
	}
}

// countCopysets returns the number of copysets that include server.
func (x *CopysetIndex) countCopysets(server uint32) int {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return len(x.entries[server]) / 2
}

// appendCopysets appends each copyset that includes server once.
func (x *CopysetIndex) appendCopysets(result []copysetEntry, server uint32) []copysetEntry {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, entry := range x.entries[server] {
		if entry.second < entry.third {
			result = append(result, entry)
		}
	}
	return result
}

// appendCompletions appends the copysets that include the servers first and second.
func (x *CopysetIndex) appendCompletions(result []copysetEntry, first, second uint32) []copysetEntry {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	entries := x.entries[first]
	index, _ := slices.BinarySearchFunc(entries, copysetEntry{second: second}, compareEntries)
	for ; index < len(entries) && entries[index].second == second; index++ {
		result = append(result, entries[index])
	}
	return result
}
