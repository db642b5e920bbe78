package metadata

import (
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// CheckToken returns nil if token is the current fencing token of a replica. Like the checks of
// validate.go, it belongs in replog.Proposal.Validate: a new token is final one window after its slot.
func (s *State) CheckToken(volumeID, replicaID uint32, token uint64) error {
	volume, err := s.LookUpVolume(volumeID)
	if err != nil {
		return err
	}
	if err := volume.checkReplica(replicaID); err != nil {
		return err
	}
	replica := volume.FindReplica(replicaID)
	switch current := s.Server(replica.Server).FindDisk(replica.Disk).Token; {
	case token < current:
		return ErrSuperseded
	case token > current:
		return ErrUnknownReplica
	}
	return nil
}

// CheckProcess returns an ErrSuperseded unless the server's latest registration is that of a process.
func (s *Server) CheckProcess(processID []byte) error {
	if s.ProcessID != string(processID) {
		return fmt.Errorf("%w: another process, at %s, has registered as server %d", ErrSuperseded, s.Location.Address, s.ID)
	}
	return nil
}

// IsRevoked reports whether another server has taken disks or the address since the latest registration.
func (s *Server) IsRevoked() bool { return s.RevocationSlot != 0 }

func (s *Server) highestToken() (token uint64) {
	for _, disk := range s.Disks {
		token = max(token, disk.Token)
	}
	return token
}

// EncodeRegistration returns the response to a registration that resulted in server.
func (s *State) EncodeRegistration(server *Server) *protocol.RegisterResponse {
	response := &protocol.RegisterResponse{Server: server.ID, Registration: server.Registration, Zone: server.Location.Zone}
	if token := server.highestToken(); token != 0 {
		response.FinalIndex = token + s.window
	}
	for _, disk := range server.Disks {
		if !disk.Missing {
			response.Grants = append(response.Grants, &protocol.DiskGrant{
				Disk: disk.ID, Token: disk.Token, DivergenceSlot: disk.DivergenceSlot, MinLossEpoch: s.GetMinLossEpoch(),
				OutageReadLeaseNanoseconds: int64(disk.OutageReadLease),
			})
		}
	}
	return response
}

// DiskConflictKey is the conflict key of a registration that may take a disk from another
// process. It is that of a file of volume 0, so it sorts before all others. Two disks may share one.
func DiskConflictKey(disk uint64) uint64 { return protocol.PackFile(0, uint32(disk)) }

// IsDiskConflictKey reports whether key is a result of DiskConflictKey.
func IsDiskConflictKey(key uint64) bool { return key == DiskConflictKey(key) }
