package importer

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/seaweed/format"
)

// maxUnreadKeyCount bounds the size of a history.
const maxUnreadKeyCount = 1000

// history is what passes over a volume tell later ones, on any host. It is stored with the map, as JSON.
type history struct {
	Collection string `json:"collection"`
	// FinalReplicas names, as host:path, the replicas that were imported completely while they were read-only.
	FinalReplicas []string `json:"finalReplicas"`
	// Vacuum describes the imported replica with the highest revision.
	Vacuum vacuum `json:"vacuum"`
	// Replicas describes the last pass over each replica, by the names of FinalReplicas.
	Replicas map[string]replicaRecord `json:"replicas"`
	// OnlySource, unless empty, names the replica from which all entries of the map stem.
	OnlySource string `json:"onlySource,omitempty"`
	// Servers are the sorted URLs of the old servers that had the volume in the last pass.
	Servers []string `json:"servers,omitempty"`
	// Votes has, for each key about which replicas disagree, what each of them has.
	Votes map[uint64]map[string]vote `json:"votes,omitempty"`
	// Differences has, for each replica, the keys in which it differs from the map.
	Differences map[string]map[uint64]difference `json:"differences"`
	// DamagedKeys has, by key, the replicas in which a damaged index entry or needle hides a request.
	DamagedKeys map[uint64][]string `json:"damagedKeys,omitempty"`
	// OnlyDirectoryID, unless empty, is the UUID of the directory from which all passes have read.
	OnlyDirectoryID string `json:"onlyDirectoryId,omitempty"`
	// IsVerified is set once all replicas were final, or the operator has switched the volume without the others.
	IsVerified bool `json:"isVerified,omitempty"`
}

type replicaRecord struct {
	Revision    uint16 `json:"revision"`
	Fingerprint string `json:"fingerprint"`
	// HighestKey bounds the keys that any pass has found in the replica.
	HighestKey uint64 `json:"highestKey,omitempty"`
	// Verified has the entries that were compared with their needles and with the map, and need no further read.
	Verified format.IndexPrefix `json:"verified"`
}

// vacuum is the evidence of deletes that have left no tombstone: that replica lacked every key which is neither
// in the map nor in UnreadKeys.
type vacuum struct {
	Revision   uint16   `json:"revision"`
	HighestKey uint64   `json:"highestKey"`
	UnreadKeys []uint64 `json:"unreadKeys"`
}

func decodeHistory(encoded []byte, collection string) (history, error) {
	h := history{Collection: collection, Replicas: map[string]replicaRecord{}, Votes: map[uint64]map[string]vote{}, DamagedKeys: map[uint64][]string{}}
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &h); err != nil {
			return h, fmt.Errorf("decode the history of the import: %w", err)
		}
	}
	if h.Differences == nil { // The passes of releases before 0.4.0 recorded none.
		h.discardComparisons()
	}
	return h, nil
}

// discardComparisons makes the next pass over each replica compare all its keys with the map.
func (h *history) discardComparisons() {
	h.FinalReplicas, h.Differences = nil, map[string]map[uint64]difference{}
	for name, record := range h.Replicas {
		record.Verified, record.HighestKey = format.IndexPrefix{}, 0
		h.Replicas[name] = record
	}
}

func (h *history) setDifference(replicaName string, key uint64, d difference) {
	if h.Differences[replicaName] == nil {
		h.Differences[replicaName] = map[uint64]difference{}
	}
	h.Differences[replicaName][key] = d
}

func (h *history) encode() []byte {
	encoded, _ := json.Marshal(h) // Every field has an encoding.
	return encoded
}

// recordVacuum is called when all keys of a replica are in the map, except unreadKeys, which are sorted.
func (h *history) recordVacuum(replica *format.Replica, unreadKeys []uint64) {
	if replica.Revision < max(h.Vacuum.Revision, 1) || len(unreadKeys) > maxUnreadKeyCount {
		return
	}
	h.Vacuum = vacuum{Revision: replica.Revision, UnreadKeys: unreadKeys}
	if entries := replica.Entries(); len(entries) > 0 {
		h.Vacuum.HighestKey = entries[len(entries)-1].Key
	}
}

// infer returns the stamp of a key that is not in the map, if the vacuumed replica lacked it.
func (v vacuum) infer(key uint64) (inferred stamp, isKnown bool) {
	_, isUnread := slices.BinarySearch(v.UnreadKeys, key)
	return stamp{Revision: v.Revision, IsInferred: true}, v.Revision > 0 && !isUnread
}

func (h *history) setFinal(replicaName string, isFinal bool) {
	switch index, found := slices.BinarySearch(h.FinalReplicas, replicaName); {
	case isFinal && !found:
		h.FinalReplicas = slices.Insert(h.FinalReplicas, index, replicaName)
	case !isFinal && found:
		h.FinalReplicas = slices.Delete(h.FinalReplicas, index, index+1)
	}
}
