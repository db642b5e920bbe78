package metadata

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// State is the metadata of a cluster. It implements replog.StateMachine.
type State struct {
	window    uint64
	observers []Observer
	// current is replaced as a whole when a snapshot is installed.
	current atomic.Pointer[contents]
	// retirementVersion grows after a change that may retire a replica has become visible.
	retirementVersion atomic.Uint64
	// err belongs to the goroutine that applies commands.
	err error
}

var _ replog.StateMachine = (*State)(nil)

// Observer is told of changes after they become visible to readers. Its
// functions run on the goroutine that applies commands, so they must not block.
// They must not modify their arguments. Any of them may be nil.
type Observer struct {
	// VolumeChanged reports a new epoch, in slot order. previous is nil for a
	// created volume, and current is nil for a dropped one.
	VolumeChanged func(slot uint64, previous, current *Volume)
	// ServerChanged reports a registration or an operator's change, in slot order.
	ServerChanged func(slot uint64, server *Server)
	// The next three report commutative commands: in any order, maybe repeatedly,
	// and maybe before the creation of the volume or server that they name.
	FilesDeleted     func(slot uint64, files *DeleteFiles)
	HeldReported     func(slot uint64, report *ReportHeld)
	HeartbeatApplied func(slot uint64, heartbeat *protocol.HeartbeatRequest)
	// Restored reports that a snapshot at index replaced the state. The known
	// commutative commands above index are then reported again.
	Restored func(index uint64)
	// VersionRaised reports the cluster version after a command or a snapshot has set it.
	VersionRaised func(version.Cluster)
}

// contents is everything that a snapshot replaces.
type contents struct {
	index            atomic.Uint64
	version          version.Active
	migration        atomic.Int32 // A MigrationRecord.
	nextVolume       atomic.Uint32
	startedMoveCount atomic.Uint64
	settings         atomic.Pointer[Settings]
	importSettings   atomic.Pointer[protocol.ImportSettings]
	collections      atomic.Pointer[collection.Set]
	volumes          table[volumeEntry]
	servers          table[serverEntry]
	importParts      table[idSet] // by reserved id; each set is immutable
	unknownVolumes   atomic.Pointer[[]*VolumeRange]
	absentParts      atomic.Pointer[AbsentPartsRecord]
	lastRestart      atomic.Pointer[RestartRecord]
	loss             atomic.Pointer[LossRecord]
	backup           atomic.Pointer[protocol.BackupRecord]
	commands         atomic.Pointer[CommandHistory]

	maxOutageReadLease atomic.Int64 // A time.Duration.

	volumeIndexes
	groups groupIndex

	// Only the goroutine that applies commands uses the remaining fields.
	nextServer  uint32
	serverIndex serverIndex
	withdrawals []*Withdrawal // in order of final slot
	pendingCapture
	prefetchSum uint64 // keeps the compiler from removing loads
}

// volumeIndexes are derived from the volumes, and are in no snapshot.
type volumeIndexes struct {
	volumeCounts  [Sealed + 1]atomic.Int64 // by state
	liveFileCount atomic.Int64

	indexMutex      sync.RWMutex
	writable        idSet
	writableByClass map[collection.Class]idSet
	busy            idSet
	unsettled       unsettledIndex
	serverVolumes   map[uint32]idSet
}

// pendingCapture has what the next snapshot must write.
type pendingCapture struct {
	// dirtyVolumes is the next capture, kept up to date so that taking it visits no volume.
	dirtyVolumes  []capturedVolume
	captureNumber uint32
	dirtyServers  []*serverEntry
}

type serverEntry struct {
	id        uint32
	dirty     bool
	ordered   atomic.Pointer[Server]
	heartbeat atomic.Pointer[protocol.HeartbeatRequest] // without its replicas
}

// New returns an empty state for a log with the given window.
func New(window uint64) *State {
	state := &State{window: window}
	state.current.Store(newContents())
	return state
}

func newContents() *contents {
	c := &contents{nextServer: 1, pendingCapture: pendingCapture{captureNumber: 1}, serverIndex: newServerIndex()}
	c.writableByClass, c.serverVolumes = make(map[collection.Class]idSet), make(map[uint32]idSet)
	c.groups = newGroupIndex()
	c.nextVolume.Store(1)
	c.settings.Store(new(Settings))
	return c
}

// AddObserver must be called before the log starts to apply commands.
func (s *State) AddObserver(observer Observer) {
	s.observers = append(s.observers, observer)
}

// ApplyCommutative implements replog.StateMachine.
func (s *State) ApplyCommutative(slot uint64, encoded []byte) {
	if command := s.decode(encoded); command != nil {
		s.current.Load().join(command)
		s.notifyJoined(slot, command)
	}
}

// ApplyOrdered implements replog.StateMachine. It also accepts commutative
// commands. command.proto gives the result of each kind.
func (s *State) ApplyOrdered(slot uint64, _ replog.ProcessID, encoded []byte) any {
	c := s.current.Load()
	// Nodes call Advance at different indexes, but must agree on what is final here.
	s.finalizeWithdrawals(c, slot-1)
	apply := transition{contents: c, state: s, slot: slot}
	command := s.decode(encoded)
	if command == nil {
		return s.err
	}
	switch kind := command.Kind.(type) {
	case *Command_RegisterServer:
		if err := apply.checkServerVersion(kind.RegisterServer.GetRequest()); err != nil {
			return err
		}
		server, err := apply.registerServer(kind.RegisterServer.GetRequest())
		if err != nil {
			return err
		}
		return server
	case *Command_ConfigureServer:
		return apply.configureServer(kind.ConfigureServer)
	case *Command_CreateVolumes:
		return apply.createVolumes(kind.CreateVolumes)
	case *Command_GrantKeyRanges:
		return apply.grantKeyRanges(kind.GrantKeyRanges)
	case *Command_ChangeVolumes:
		return apply.changeVolumes(kind.ChangeVolumes)
	case *Command_ConfigureCluster:
		apply.configureCluster(kind.ConfigureCluster)
	case *Command_RaiseVersion:
		return apply.raiseVersion(kind.RaiseVersion)
	case *Command_ConfigureImports:
		return apply.configureImports(kind.ConfigureImports)
	case *Command_ChangeImport:
		return apply.changeImport(kind.ChangeImport)
	case *Command_ConfigureCollection:
		return apply.configureCollection(kind.ConfigureCollection)
	case *Command_RecordBackup:
		return apply.recordBackup(kind.RecordBackup.GetRecord())
	case *Command_ChangeRestore:
		return apply.changeRestore(kind.ChangeRestore)
	case *Command_FinishStripe:
		return apply.finishStripe(kind.FinishStripe)
	case *Command_ChangeGroups:
		return apply.changeGroups(kind.ChangeGroups)
	case *Command_DeclareLoss:
		return apply.advanceDeclaration(kind.DeclareLoss)
	case *Command_SettleMembership:
		return apply.settleMembership(kind.SettleMembership)
	case *Command_LowerOutageReadLease:
		apply.lowerOutageReadLease(kind.LowerOutageReadLease)
	case *Command_GuardedCommand:
		return apply.applyGuarded(kind.GuardedCommand)
	case *Command_RecordRestart:
		apply.recordRestart(kind.RecordRestart)
		apply.requireConfirmations(kind.RecordRestart)
	default:
		c.join(command)
		s.notifyJoined(slot, command)
	}
	return nil
}

// Advance implements replog.StateMachine.
func (s *State) Advance(index uint64) (targetIndex uint64) {
	c := s.current.Load()
	s.finalizeWithdrawals(c, index)
	c.index.Store(index)
	if len(c.withdrawals) == 0 {
		return 0
	}
	return c.withdrawals[len(c.withdrawals)-1].FinalSlot
}

// finalizeWithdrawals completes the withdrawals whose window ends at or before index.
func (s *State) finalizeWithdrawals(c *contents, index uint64) {
	for len(c.withdrawals) > 0 && c.withdrawals[0].FinalSlot <= index {
		withdrawal := c.withdrawals[0]
		c.withdrawals = c.withdrawals[1:]
		transition{contents: c, state: s, slot: withdrawal.FinalSlot}.finalize(withdrawal)
	}
}

func (s *State) notifyJoined(slot uint64, command *Command) {
	for _, observer := range s.observers {
		switch kind := command.Kind.(type) {
		case *Command_DeleteFiles:
			if observer.FilesDeleted != nil {
				observer.FilesDeleted(slot, kind.DeleteFiles)
			}
		case *Command_ReportHeld:
			if observer.HeldReported != nil {
				observer.HeldReported(slot, kind.ReportHeld)
			}
		case *Command_Heartbeats:
			if observer.HeartbeatApplied != nil {
				for _, heartbeat := range kind.Heartbeats.Heartbeats {
					observer.HeartbeatApplied(slot, heartbeat)
				}
			}
		}
	}
}

// touchVolume returns the entry of a volume, created if necessary, and includes
// parts of it in the next snapshot.
func (c *contents) touchVolume(id uint32, parts recordParts) *volumeEntry {
	entry := c.ensureVolume(id)
	if entry.captureNumber != c.captureNumber {
		entry.captureNumber, entry.dirtyIndex, entry.dirtyParts = c.captureNumber, uint32(len(c.dirtyVolumes)), parts
		c.dirtyVolumes = append(c.dirtyVolumes, capturedVolume{entry: entry, ordered: entry.ordered.Load(), parts: parts})
	} else if parts&^entry.dirtyParts != 0 {
		entry.dirtyParts |= parts
		c.dirtyVolumes[entry.dirtyIndex].parts |= parts
	}
	return entry
}

// storeVolume replaces the ordered state of a volume. volume is nil after a drop.
func (c *contents) storeVolume(id uint32, volume *Volume) {
	entry := c.touchVolume(id, volumePart)
	entry.ordered.Store(volume)
	c.dirtyVolumes[entry.dirtyIndex].ordered = volume
}

func (c *contents) ensureVolume(id uint32) *volumeEntry {
	entry := c.volumes.get(id)
	if entry == nil {
		entry = &volumeEntry{id: id}
		c.volumes.set(id, entry)
	}
	return entry
}

// touchServer is touchVolume for a server.
func (c *contents) touchServer(id uint32) *serverEntry {
	entry := c.servers.get(id)
	if entry == nil {
		entry = &serverEntry{id: id}
		c.servers.set(id, entry)
	}
	if !entry.dirty {
		entry.dirty = true
		c.dirtyServers = append(c.dirtyServers, entry)
	}
	return entry
}

func (c *contents) getServer(id uint32) *Server {
	if entry := c.servers.get(id); entry != nil {
		return entry.ordered.Load()
	}
	return nil
}

// lookUpVolume returns a volume with its entry, or ErrUnknownVolume or ErrVolumeDropped.
func (c *contents) lookUpVolume(id uint32) (*Volume, *volumeEntry, error) {
	// The counter advances after a volume is published, so it must be read first.
	if id == 0 || id >= c.nextVolume.Load() {
		return nil, nil, ErrUnknownVolume
	}
	if volume, entry := c.getVolume(id); volume != nil {
		return volume, entry, nil
	}
	if c.importSettings.Load().IsReserved(id) {
		return nil, nil, errVolumeReserved
	}
	switch ids := c.findUnknownRange(id); {
	case ids.GetIsLost():
		return nil, nil, ErrUnknownVolume
	case ids.isBeingRestored():
		return nil, nil, errVolumeNotRestored
	case ids != nil:
		return nil, nil, ErrUnseenVolume
	}
	// A restore may have created the volume and finished since the first read.
	if volume, entry := c.getVolume(id); volume != nil {
		return volume, entry, nil
	}
	return nil, nil, ErrVolumeDropped
}

func (c *contents) getVolume(id uint32) (*Volume, *volumeEntry) {
	if entry := c.volumes.get(id); entry != nil {
		return entry.ordered.Load(), entry
	}
	return nil, nil
}

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// idSet is a sorted set. Ids come from a counter, so most insertions append.
type idSet []uint32

// update adds or removes id.
func (set idSet) update(id uint32, isMember bool) idSet {
	position, found := slices.BinarySearch(set, id)
	switch {
	case isMember && !found:
		return slices.Insert(set, position, id)
	case !isMember && found:
		return slices.Delete(set, position, position+1)
	}
	return set
}
