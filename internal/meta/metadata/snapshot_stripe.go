package metadata

import (
	"fmt"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/codec"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// writeGroups deletes the records of the nil values of groups.
func writeGroups(writer replog.RecordWriter, groups map[uint32]*Group) error {
	for _, id := range slices.Sorted(maps.Keys(groups)) {
		var err error
		if key := getRecordKey(groupRecordKind, id); groups[id] == nil {
			err = writer.Delete(key)
		} else {
			err = writer.Put(key, mustMarshal(encodeGroupRecord(groups[id])))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (x *groupIndex) listAll() map[uint32]*Group {
	groups := make(map[uint32]*Group, len(x.entries))
	for id, entry := range x.entries {
		groups[id] = entry.group
	}
	return groups
}

func encodeGroupRecord(group *Group) *GroupRecord {
	record := &GroupRecord{Epoch: group.Epoch, DataCount: uint32(group.Code.DataCount), ParityCount: uint32(group.Code.ParityCount)}
	for _, member := range group.Members {
		record.Members = append(record.Members, &ShardMemberRecord{Index: member.Index, Server: member.Server, Disk: member.Disk, Slot: member.Slot})
	}
	return record
}

// encodeStripeRecord returns nil if stripe is nil, and otherwise record.
func encodeStripeRecord(record *StripeRecord, stripe *Stripe) *StripeRecord {
	if stripe == nil {
		return nil
	}
	*record = StripeRecord{
		Id: stripe.ID[:], Number: stripe.Number, Group: stripe.Group.ID, DescriptorDigest: stripe.getDigest(), ShardBytes: stripe.ShardBytes,
		EncoderReplica: stripe.EncoderReplica, VerifierReplica: stripe.VerifierReplica, Slot: stripe.Slot, IsRetiring: stripe.IsRetiring, TimeUnix: stripe.TimeUnix,
	}
	return record
}

// ensureGroup returns the group with id, which is empty until its record is put.
func (r *restorer) ensureGroup(id uint32) *Group {
	if r.groups.get(id) == nil {
		r.groups.setGroup(&Group{ID: id})
	}
	return r.groups.get(id)
}

func (r *restorer) putGroup(id uint32, value []byte) error {
	var record GroupRecord
	if err := record.UnmarshalVT(value); err != nil {
		return err
	}
	group := r.ensureGroup(id)
	group.Epoch, group.Code = record.Epoch, codec.Code{DataCount: int(record.DataCount), ParityCount: int(record.ParityCount)}
	if group.Code.Check() != nil || len(record.Members) < group.Code.ShardCount() {
		return fmt.Errorf("group has the code %v and %d members", group.Code, len(record.Members))
	}
	group.Members = make([]ShardMember, len(record.Members))
	for index, member := range record.Members {
		group.Members[index] = ShardMember{Index: member.Index, Server: member.Server, Disk: member.Disk, Slot: member.Slot}
	}
	r.groups.indexMembers(group, true)
	return nil
}

func (r *restorer) decodeEncoding(volume uint32, record *OrderedVolumeRecord) (encoding Encoding, err error) {
	encoding = Encoding{
		NextStripe: record.NextStripe, CoolingStartUnix: record.CoolingStartUnix, IsEncodingRequested: record.IsEncodingRequested,
		AttemptCount: record.AttemptCount, AttemptTimeUnix: record.AttemptTimeUnix,
	}
	if encoding.Stripe, err = r.decodeStripe(volume, record.Stripe); err == nil {
		encoding.PendingStripe, err = r.decodeStripe(volume, record.PendingStripe)
	}
	return encoding, err
}

func (r *restorer) decodeStripe(volume uint32, record *StripeRecord) (*Stripe, error) {
	if record == nil {
		return nil, nil
	}
	if len(record.Id) != protocol.StripeIDSize || record.EncoderReplica == 0 && len(record.DescriptorDigest) != protocol.DescriptorDigestSize {
		return nil, fmt.Errorf("stripe has an id of %d bytes and a digest of %d", len(record.Id), len(record.DescriptorDigest))
	}
	stripe := &Stripe{
		ID: [protocol.StripeIDSize]byte(record.Id), Number: record.Number, Group: r.ensureGroup(record.Group), ShardBytes: record.ShardBytes,
		EncoderReplica: record.EncoderReplica, VerifierReplica: record.VerifierReplica, Slot: record.Slot, IsRetiring: record.IsRetiring, TimeUnix: record.TimeUnix,
	}
	copy(stripe.DescriptorDigest[:], record.DescriptorDigest)
	r.groups.addStripe(volume, stripe)
	r.stripeCounts[record.Group]++
	return stripe, nil
}

// installGroups adds the shards to diskUsage, and dates every group at index.
func (r *restorer) installGroups(index uint64) {
	for id, entry := range r.groups.entries {
		entry.slot = index
		for _, member := range entry.group.Members {
			usage := r.diskUsage[member.Disk]
			usage.ReservedBytes += entry.shardBytes
			usage.ShardCount += r.stripeCounts[id]
			r.diskUsage[member.Disk] = usage
		}
	}
}
