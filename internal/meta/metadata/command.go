package metadata

import (
	"fmt"
	"iter"
	"math"
	"math/bits"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// Body is one kind of command, such as *CommitFiles.
type Body interface {
	wrap() isCommand_Kind
}

func (x *CommitFiles) wrap() isCommand_Kind      { return &Command_CommitFiles{x} }
func (x *DeleteFiles) wrap() isCommand_Kind      { return &Command_DeleteFiles{x} }
func (x *ReportHeld) wrap() isCommand_Kind       { return &Command_ReportHeld{x} }
func (x *Heartbeats) wrap() isCommand_Kind       { return &Command_Heartbeats{x} }
func (x *RegisterServer) wrap() isCommand_Kind   { return &Command_RegisterServer{x} }
func (x *ConfigureServer) wrap() isCommand_Kind  { return &Command_ConfigureServer{x} }
func (x *CreateVolumes) wrap() isCommand_Kind    { return &Command_CreateVolumes{x} }
func (x *GrantKeyRanges) wrap() isCommand_Kind   { return &Command_GrantKeyRanges{x} }
func (x *ChangeVolumes) wrap() isCommand_Kind    { return &Command_ChangeVolumes{x} }
func (x *ConfigureCluster) wrap() isCommand_Kind { return &Command_ConfigureCluster{x} }
func (x *RaiseVersion) wrap() isCommand_Kind     { return &Command_RaiseVersion{x} }
func (x *RecordRestart) wrap() isCommand_Kind    { return &Command_RecordRestart{x} }
func (x *ConfigureImports) wrap() isCommand_Kind { return &Command_ConfigureImports{x} }
func (x *DeclareLoss) wrap() isCommand_Kind      { return &Command_DeclareLoss{x} }
func (x *ChangeImport) wrap() isCommand_Kind     { return &Command_ChangeImport{x} }

// Encode returns body as a command of the log.
func Encode(body Body) []byte {
	return mustMarshal(&Command{Kind: body.wrap()})
}

// NewProposal returns a proposal of body with its class set. A commutative
// proposal also needs a Validate function.
func NewProposal(body Body) replog.Proposal {
	proposal := replog.Proposal{Command: Encode(body), Class: replog.Ordered}
	switch body.(type) {
	case *CommitFiles, *DeleteFiles, *ReportHeld, *Heartbeats:
		proposal.Class = replog.Commutative
	}
	return proposal
}

// mustMarshal panics on an error, which generated proto3 codecs never return.
func mustMarshal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("marshal %T: %v", message, err))
	}
	return encoded
}

// decode returns nil, and sets Err, for a command that this binary cannot apply and for all later ones.
func (s *State) decode(encoded []byte) *Command {
	command := new(Command)
	if err := command.UnmarshalVT(encoded); err != nil || command.Kind == nil {
		_ = s.refuseUnknown(fmt.Sprintf("command %.8x", encoded))
	}
	if s.err != nil {
		return nil
	}
	return command
}

// refuseUnknown sets and returns Err.
func (s *State) refuseUnknown(description string) error {
	if s.err == nil {
		s.err = fmt.Errorf("the log has the %s, which release %s does not know: a newer release wrote it; upgrade this node", description, version.Release)
	}
	return s.err
}

// Err implements replog.StateMachine.
func (s *State) Err() error { return s.err }

// Add adds a file that the two holders have fsynced.
func (x *CommitFiles) Add(volume, key, firstHolder, secondHolder uint32) {
	last := len(x.Words) - 1
	if last < 0 || x.Volumes[last] != volume || x.WordIndexes[last] != key/keysPerWord ||
		x.FirstHolders[last] != firstHolder || x.SecondHolders[last] != secondHolder {
		x.Volumes = append(x.Volumes, volume)
		x.WordIndexes = append(x.WordIndexes, key/keysPerWord)
		x.Words = append(x.Words, 0)
		x.FirstHolders = append(x.FirstHolders, firstHolder)
		x.SecondHolders = append(x.SecondHolders, secondHolder)
		last++
	}
	x.Words[last] |= 1 << (key % keysPerWord)
}

// Add adds a file.
func (x *DeleteFiles) Add(volume, key uint32) {
	last := len(x.Words) - 1
	if last < 0 || x.Volumes[last] != volume || x.WordIndexes[last] != key/keysPerWord {
		x.Volumes = append(x.Volumes, volume)
		x.WordIndexes = append(x.WordIndexes, key/keysPerWord)
		x.Words = append(x.Words, 0)
		last++
	}
	x.Words[last] |= 1 << (key % keysPerWord)
}

// All yields the volume and key of each file.
func (x *DeleteFiles) All() iter.Seq2[uint32, uint32] {
	return func(yield func(volume, key uint32) bool) {
		for index, word := range x.Words {
			for ; word != 0; word &= word - 1 {
				if !yield(x.Volumes[index], x.WordIndexes[index]*keysPerWord+uint32(bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// VolumeConflictKey is the conflict key of a change to a volume's replica set.
// The conflict key of a delete is protocol.PackFile(volume, key).
func VolumeConflictKey(volume uint32) uint64 {
	return protocol.PackFile(volume, math.MaxUint32)
}

// drainKeyMask keeps the results of DrainConflictKey apart from those of VolumeConflictKey, so that no lookup waits for a drain.
const drainKeyMask = 1 << 31

// DrainConflictKey is the conflict key of the end of a volume's assigns, from cluster version 5 on.
func DrainConflictKey(volume uint32) uint64 { return VolumeConflictKey(volume ^ drainKeyMask) }

// ParseDrainConflictKey is the inverse of DrainConflictKey. A result of VolumeConflictKey gives an unrelated volume.
func ParseDrainConflictKey(key uint64) (volume uint32, isDrain bool) {
	volume, _ = protocol.UnpackFile(key)
	return volume ^ drainKeyMask, key == VolumeConflictKey(volume)
}

func (s *State) appendDrainKey(keys []uint64, volume uint32) []uint64 {
	if s.ClusterVersion() < version.Cluster5 {
		return keys
	}
	return append(keys, DrainConflictKey(volume))
}

// IsDeleteConflictKey reports whether a conflict key is that of a deleted file.
func IsDeleteConflictKey(key uint64) bool {
	volume, _ := protocol.UnpackFile(key)
	return volume != 0 && key != VolumeConflictKey(volume)
}

// The field numbers of the only kinds of Command that have conflict keys.
const (
	deleteFilesField         = 2
	registerServerField      = 5
	changeVolumesField       = 9
	configureImportsField    = 11
	changeImportField        = 12
	recordRestartField       = 14
	configureCollectionField = 50
	changeRestoreField       = 91
	guardedCommandField      = 100
)

// AppendConflictKeys implements replog.StateMachine. Only deletes, changes of a replica set, an import or a collection,
// drains and takeovers of a disk have keys. The other commands change nothing that a lookup
// of an existing file returns, so no read waits for their position in the order.
func (s *State) AppendConflictKeys(keys []uint64, encoded []byte) []uint64 {
	switch field, _, _ := protowire.ConsumeTag(encoded); field {
	case deleteFilesField:
		for volume, key := range s.decode(encoded).GetDeleteFiles().All() {
			keys = append(keys, protocol.PackFile(volume, key))
		}
	case registerServerField:
		for _, offer := range s.decode(encoded).GetRegisterServer().GetRequest().GetOffers() {
			if !offer.WasGranted {
				keys = append(keys, DiskConflictKey(offer.Disk))
			}
		}
	case guardedCommandField:
		keys = s.AppendConflictKeys(keys, s.decode(encoded).GetGuardedCommand().GetCommand())
	case configureImportsField:
		keys = append(keys, ImportSettingsConflictKey)
	case changeRestoreField:
		keys = append(keys, ImportSettingsConflictKey, VolumeConflictKey(s.decode(encoded).GetChangeRestore().GetRequest().GetVolume().GetId()))
	case configureCollectionField:
		keys = append(keys, CollectionsConflictKey)
	case changeImportField:
		if request := s.decode(encoded).GetChangeImport().GetRequest(); changesImportLookups(request.GetAction()) {
			keys = append(keys, VolumeConflictKey(request.GetSource()))
		}
	case recordRestartField:
		for _, volume := range s.decode(encoded).GetRecordRestart().GetVolumes() {
			keys = s.appendDrainKey(keys, volume)
		}
	case changeVolumesField:
		for _, change := range s.decode(encoded).GetChangeVolumes().Changes {
			switch change.Action {
			case VolumeChange_ADD_REPLICA, VolumeChange_REMOVE_REPLICA, VolumeChange_DROP:
				keys = append(keys, VolumeConflictKey(change.Volume))
			case VolumeChange_DRAIN, VolumeChange_SEAL:
				keys = s.appendDrainKey(keys, change.Volume)
			}
		}
	}
	return keys
}
