package protocol

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// ReportRefusal goes to every metadata node. It has no response, and any report may be lost.
var ReportRefusal = rpc.Declare[RefusedServer, Empty](102, "ReportRefusal", rpc.RoleNode)

// FindOffer returns the offer of a disk, or nil.
func (x *RegisterRequest) FindOffer(disk uint64) *DiskOffer {
	for _, offer := range x.GetOffers() {
		if offer.Disk == disk {
			return offer
		}
	}
	return nil
}

// Generation returns the generation that makes the offer, or 0 if the receiver is nil.
func (x *DiskOffer) Generation() uint64 {
	if generations := x.GetGenerations(); len(generations) > 0 {
		return generations[len(generations)-1]
	}
	return 0
}

// GetTokens returns the fencing tokens of the holders of the file at index.
func (x *CommitRequest) GetTokens(index int) (first, second uint64) {
	if len(x.FirstTokens) == 0 {
		return 0, 0
	}
	return x.FirstTokens[index], x.SecondTokens[index]
}

// FindOutcome returns the answer to the offer of a disk. Both are nil if the disk has passed to another process.
func (x *RegisterResponse) FindOutcome(disk uint64) (*DiskGrant, *DiskInUse) {
	for _, inUse := range x.DisksInUse {
		if inUse.Disk == disk {
			return nil, inUse
		}
	}
	for _, grant := range x.Grants {
		if grant.Disk == disk {
			return grant, nil
		}
	}
	return nil, nil
}
