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
	// Absences has, for each replica, the live keys of the map that it lacked in its last pass.
	// The value is true if the replica is known to have had a vacuum since the key was imported.
	Absences map[string]map[uint64]bool `json:"absences,omitempty"`
	// StaleAbsences has further keys that a replica lacked in its last pass: those that it had deleted or that were imported later,
	// and its Absences from before a server left the masters' list. They count only after another pass over that replica.
	StaleAbsences map[string]map[uint64]bool `json:"staleAbsences,omitempty"`
	// LostKeys has the keys of Absences that a replica first lacked after a vacuum, with their stamp's revision at that time.
	LostKeys map[uint64]uint16 `json:"lostKeys,omitempty"`
	// Rejections has, for each replica, the versions that its last pass did not apply, and that may be the latest.
	Rejections map[string]map[uint64]rejection `json:"rejections,omitempty"`
	// OnlyDirectoryID, unless empty, is the UUID of the directory from which all passes have read.
	OnlyDirectoryID string `json:"onlyDirectoryId,omitempty"`
	// MaxCopyCount is the highest replication that the volume is known to have had.
	MaxCopyCount int `json:"maxCopyCount,omitempty"`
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
	Revision uint16 `json:"revision"`
	// ModifiedAt is in Unix nanoseconds.
	ModifiedAt int64    `json:"modifiedAt"`
	HighestKey uint64   `json:"highestKey"`
	UnreadKeys []uint64 `json:"unreadKeys"`
}

func decodeHistory(encoded []byte, collection string) (history, error) {
	h := history{
		Collection: collection, Replicas: map[string]replicaRecord{}, Votes: map[uint64]map[string]vote{},
		Absences: map[string]map[uint64]bool{}, StaleAbsences: map[string]map[uint64]bool{},
		LostKeys: map[uint64]uint16{}, Rejections: map[string]map[uint64]rejection{},
	}
	if len(encoded) > 0 {
		if err := json.Unmarshal(encoded, &h); err != nil {
			return h, fmt.Errorf("decode the history of the import: %w", err)
		}
	}
	// The passes of release 0.2.0 did not compare replicas.
	h.FinalReplicas = slices.DeleteFunc(h.FinalReplicas, func(name string) bool { return h.Replicas[name] == replicaRecord{} })
	return h, nil
}

func (h *history) encode() []byte {
	encoded, _ := json.Marshal(h) // Every field has an encoding.
	return encoded
}

// recordVacuum is called when all keys of a replica are in the map, except unreadKeys, which are sorted.
func (h *history) recordVacuum(replica *format.Replica, unreadKeys []uint64) {
	modifiedAt, entries := replica.ModifiedAt.UnixNano(), replica.Entries()
	isLater := replica.Revision > h.Vacuum.Revision || replica.Revision == h.Vacuum.Revision && modifiedAt >= h.Vacuum.ModifiedAt
	if replica.Revision == 0 || !isLater || len(unreadKeys) > maxUnreadKeyCount {
		return
	}
	h.Vacuum = vacuum{Revision: replica.Revision, ModifiedAt: modifiedAt, UnreadKeys: unreadKeys}
	if len(entries) > 0 {
		h.Vacuum.HighestKey = entries[len(entries)-1].Key
	}
}

// infer returns the stamp of a key that is not in the map, if the vacuumed replica lacked it.
func (v vacuum) infer(key uint64) (inferred stamp, isKnown bool) {
	_, isUnread := slices.BinarySearch(v.UnreadKeys, key)
	return stamp{Revision: v.Revision, Time: v.ModifiedAt, IsInferred: true}, v.Revision > 0 && !isUnread
}

func (h *history) setFinal(replicaName string, isFinal bool) {
	switch index, found := slices.BinarySearch(h.FinalReplicas, replicaName); {
	case isFinal && !found:
		h.FinalReplicas = slices.Insert(h.FinalReplicas, index, replicaName)
	case !isFinal && found:
		h.FinalReplicas = slices.Delete(h.FinalReplicas, index, index+1)
	}
}
