package names

import (
	"bytes"
	"strings"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	// maxPlannedCommandCount limits the commands of each kind that PlanCollection returns.
	maxPlannedCommandCount = 16
	// maxSweptRowCount limits the rows that one call of PlanLifecycle visits.
	maxSweptRowCount = 10_000
	// maxExpiredObjectCount keeps an ApplyLifecycle with the longest names below schema.MaxCommandSize.
	maxExpiredObjectCount = 250
)

// PlanCollection returns commands that collect a bounded part of the due leases and uploads. There is
// no more work once it returns none.
func PlanCollection(reader Reader) ([]*schema.Command, error) {
	s := newSnapshot(reader)
	return getResult(&s.view, append(s.planLeaseCollection(), s.planUploadCollection()...))
}

func (s *snapshot) planLeaseCollection() []*schema.Command {
	var commands []*schema.Command
	for row := range s.scanPrefix([]byte{leaseTable}, nil) {
		lease := &leaseRow{}
		lease.id, _ = splitNumberedKey(row.key)
		if !s.decodeRow(row.key, row.value, lease) || !s.isLeaseCollectable(lease) {
			continue
		}
		command := &schema.CollectLease{LeaseId: lease.id}
		for claim := range s.scanPrefix(makeClaimKey(lease.id, nil), nil) {
			_, fileID := splitNumberedKey(claim.key)
			if command.FileIds = append(command.FileIds, bytes.Clone(fileID)); len(command.FileIds) == schema.MaxItemCount {
				break
			}
		}
		commands = append(commands, schema.NewCommand(&schema.Command_CollectLease{CollectLease: command}))
		if len(commands) == maxPlannedCommandCount {
			break
		}
	}
	return commands
}

func (s *snapshot) planUploadCollection() []*schema.Command {
	var p plan
	for row := range s.scanRange([]byte{timerTable}, makeTimerKey(GetExpiryTimeMs(s.state)+1, nil)) {
		_, id := splitNumberedKey(row.key)
		if upload := s.readRequiredUpload(id); upload != nil {
			p.addUploadCollection(upload)
		}
		if len(p.commands) == maxPlannedCommandCount {
			break
		}
	}
	return p.commands
}

// PlanLifecycle visits a bounded number of open multipart uploads and objects, and returns commands for
// those that lifecycle rules expire. It also finds the uploads that DeleteBucket or RecordRestore has
// ended. A pass starts with a nil cursor, and is complete when nextCursor is nil.
func PlanLifecycle(reader Reader, cursor []byte) (commands []*schema.Command, nextCursor []byte, err error) {
	s := newSnapshot(reader)
	if cursor == nil {
		cursor = []byte{uploadNameTable}
	}
	var (
		p             plan
		rules         []*schema.LifecycleRule
		rulesBucketID uint64
		rowCount      int
	)
	// The two tables are adjacent.
	for row := range s.scanRange(cursor, []byte{objectTable + 1}) {
		if rowCount++; rowCount > maxSweptRowCount {
			nextCursor = bytes.Clone(row.key)
			break
		}
		bucketID, _ := splitNumberedKey(row.key)
		if bucketID != rulesBucketID {
			rules, rulesBucketID = s.readBucketConfig(bucketID).LifecycleRules, bucketID
		}
		if row.key[0] == uploadNameTable {
			s.planUploadExpiry(&p, rules, row)
		} else {
			s.planObjectExpiry(&p, rules, row)
		}
	}
	if s.err != nil {
		return nil, nil, s.err
	}
	return p.commands, nextCursor, nil
}

func (s *snapshot) planUploadExpiry(p *plan, rules []*schema.LifecycleRule, row *scannedRow) {
	_, id := splitUploadNameKey(row.key)
	switch upload := s.readRequiredUpload(id); {
	case upload == nil:
	case !s.isUploadVisible(upload):
		p.addUploadCollection(upload)
	case s.isUploadExpired(rules, upload):
		command := p.getLifecycleCommand(upload.Multipart.BucketId)
		command.UploadIds = append(command.UploadIds, upload.Id)
	}
}

func (s *snapshot) planObjectExpiry(p *plan, rules []*schema.LifecycleRule, row *scannedRow) {
	bucketID, suffix := splitNumberedKey(row.key)
	name := string(suffix)
	if row.seekKey = findNextExpirableKey(rules, bucketID, name); row.seekKey != nil {
		return
	}
	if object := (&schema.Object{}); s.decodeRow(row.key, row.value, object) && s.isObjectExpired(rules, name, object) {
		command := p.getLifecycleCommand(bucketID)
		command.Objects = append(command.Objects, &schema.ObjectVersion{Name: name, Version: object.Version})
	}
}

// findNextExpirableKey returns nil if the prefix of an expiry rule matches name. Otherwise it returns the
// key of the next such prefix, or the end of the bucket.
func findNextExpirableKey(rules []*schema.LifecycleRule, bucketID uint64, name string) []byte {
	var nextPrefix string
	for _, rule := range rules {
		switch {
		case !expiresObjects(rule):
		case strings.HasPrefix(name, rule.Prefix):
			return nil
		case rule.Prefix > name && (nextPrefix == "" || rule.Prefix < nextPrefix):
			nextPrefix = rule.Prefix
		}
	}
	if nextPrefix == "" {
		return getPrefixEnd(makeObjectKey(bucketID, ""))
	}
	return makeObjectKey(bucketID, nextPrefix)
}

// plan packs items into commands of bounded size.
type plan struct {
	commands []*schema.Command
	// The last command of each kind.
	lifecycle  *schema.ApplyLifecycle
	collection *schema.CollectUploads
	// collectionItemCount counts the parts in collection, and 1 for an upload without any.
	collectionItemCount int
}

// getLifecycleCommand returns a command for the bucket with room for one more item.
func (p *plan) getLifecycleCommand(bucketID uint64) *schema.ApplyLifecycle {
	if p.lifecycle == nil || p.lifecycle.BucketId != bucketID ||
		len(p.lifecycle.Objects)+len(p.lifecycle.UploadIds) == maxExpiredObjectCount {
		p.lifecycle = &schema.ApplyLifecycle{BucketId: bucketID}
		p.commands = append(p.commands, schema.NewCommand(&schema.Command_ApplyLifecycle{ApplyLifecycle: p.lifecycle}))
	}
	return p.lifecycle
}

func (p *plan) addUploadCollection(upload *schema.Upload) {
	itemCount := max(1, len(ListPartNumbers(upload)))
	if p.collection == nil || p.collectionItemCount+itemCount > schema.MaxItemCount {
		p.collection, p.collectionItemCount = &schema.CollectUploads{}, 0
		p.commands = append(p.commands, schema.NewCommand(&schema.Command_CollectUploads{CollectUploads: p.collection}))
	}
	p.collection.UploadIds = append(p.collection.UploadIds, upload.Id)
	p.collectionItemCount += itemCount
}
