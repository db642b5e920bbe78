package names_test

import (
	"maps"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// generator draws operations. It reads the model so that most are applicable, and reuses old ids so that
// some are not.
type generator struct {
	random     *rand.Rand
	model      *model
	assignFile func() []byte
	// The ids that have ever existed. Each list starts with one that never did.
	bucketIDs, holdIDs []uint64
	multipartRefs      []*schema.UploadRef
	resumableIDs       [][]byte
	fileIDs            [][]byte
	credentials        []*schema.Credential
	// newFileIDs has the files that the next batch must claim first.
	newFileIDs [][]byte
}

func pickOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func pickRecent[T any](random *rand.Rand, values []T) T {
	if random.IntN(10) > 0 {
		values = values[max(0, len(values)-3):]
	}
	return pickOne(random, values...)
}

// drawText returns text whose bytes exercise key escaping, prefixes and delimiters.
func drawText(random *rand.Rand, minLength, maxLength int) (text string) {
	for range minLength + random.IntN(maxLength-minLength+1) {
		text += pickOne(random, "a", "a", "b", "/", "/", "\x00", "\x01", "é")
	}
	return text
}

func (g *generator) drawChance(percent int) bool { return g.random.IntN(100) < percent }

func (g *generator) drawFile() []byte {
	if g.drawChance(10) {
		return pickRecent(g.random, g.fileIDs)
	}
	fileID := g.assignFile()
	g.fileIDs, g.newFileIDs = append(g.fileIDs, fileID), append(g.newFileIDs, fileID)
	return fileID
}

func (g *generator) drawContent(sizes ...uint64) *schema.Content {
	content := &schema.Content{Size: pickOne(g.random, sizes...), Md5: computeMD5(drawText(g.random, 1, 1)), Checksum: g.drawChecksum()}
	if content.Size > 0 {
		content.FileId = g.drawFile()
	}
	return content
}

func (g *generator) drawChecksum() *schema.Checksum {
	return pickOne(g.random, nil, &schema.Checksum{Algorithm: schema.Checksum_CRC32, Value: []byte{1, 2, 3, byte(g.random.Uint32())}})
}

func (g *generator) drawPairs() (pairs []*schema.Pair) {
	for _, key := range []string{"color", "owner"} {
		if g.drawChance(30) {
			pairs = append(pairs, &schema.Pair{Key: key, Value: []byte(pickOne(g.random, "x", "y"))})
		}
	}
	return pairs
}

func (g *generator) drawMetadata() *schema.Metadata {
	return pickOne(g.random, nil, &schema.Metadata{ContentType: []byte(drawText(g.random, 0, 2)), Headers: g.drawPairs()})
}

// drawName returns a name that often exists, and its object.
func (g *generator) drawName() (bucketID uint64, name string, object *schema.Object) {
	bucketID, name = pickRecent(g.random, g.bucketIDs), drawText(g.random, 1, 4)
	if bucket := g.model.buckets[bucketID]; bucket != nil && len(bucket.objects) > 0 && g.drawChance(60) {
		name = pickOne(g.random, slices.Sorted(maps.Keys(bucket.objects))...)
		object = bucket.objects[name]
	}
	return bucketID, name, object
}

func (g *generator) drawCondition(object *schema.Object) *schema.Condition {
	if g.drawChance(60) {
		return nil
	}
	if object == nil || g.drawChance(30) {
		object = &schema.Object{Md5: computeMD5("a"), Version: 1, Size: 1}
	}
	return pickOne(g.random, &schema.Condition{IfMatch: "*"}, &schema.Condition{IfNoneMatch: "*"},
		&schema.Condition{IfMatch: object.FormatETag()}, &schema.Condition{IfNoneMatch: object.FormatETag()},
		&schema.Condition{Version: object.Version}, &schema.Condition{Size: new(object.Size)},
		&schema.Condition{ModifyTimeSeconds: new(object.ModifyTimeMs / 1000)})
}

func (g *generator) drawOperation() *schema.Operation {
	draw := pickOne(g.random, g.drawObjectOperation, g.drawObjectOperation, g.drawMultipartOperation, g.drawMultipartOperation,
		g.drawResumableOperation, g.drawAdminOperation)
	operation := newOperation(draw())
	if g.drawChance(10) {
		operation.Credential = pickRecent(g.random, g.credentials)
	}
	return operation
}

func (g *generator) drawObjectOperation() proto.Message {
	bucketID, name, object := g.drawName()
	condition := g.drawCondition(object)
	switch g.random.IntN(10) {
	case 0:
		return &schema.ReleaseFiles{FileIds: [][]byte{pickRecent(g.random, g.fileIDs), pickRecent(g.random, g.fileIDs)}}
	case 1, 2:
		update := &schema.UpdateObject{
			BucketId: bucketID, Name: name, Condition: condition, Metadata: g.drawMetadata(), ReplacesTags: g.drawChance(50), Tags: g.drawPairs(),
		}
		if condition.GetVersion() != 0 {
			update.Checksum = g.drawChecksum()
		}
		return update
	case 3, 4, 5:
		return &schema.DeleteObject{BucketId: bucketID, Name: name, Condition: condition}
	}
	return &schema.PutObject{
		BucketId: bucketID, Name: name, Condition: condition, Content: g.drawContent(0, 1, 2, 3), Metadata: g.drawMetadata(), Tags: g.drawPairs(),
	}
}

func (g *generator) drawMultipartOperation() proto.Message {
	ref := pickRecent(g.random, g.multipartRefs)
	if g.drawChance(5) {
		id := pickOne(g.random, ref.Id, pickRecent(g.random, g.resumableIDs))
		ref = &schema.UploadRef{Id: id, BucketId: pickRecent(g.random, g.bucketIDs), Name: pickOne(g.random, ref.Name, "other")}
	}
	switch g.random.IntN(16) {
	case 0, 1:
		bucketID, name, _ := g.drawName()
		target := &schema.MultipartTarget{BucketId: bucketID, Name: name, Metadata: g.drawMetadata(), Tags: g.drawPairs()}
		return &schema.CreateUpload{Nonce: computeMD5(name), Multipart: target}
	case 2:
		return &schema.AbortUpload{Upload: ref}
	case 3, 4, 5:
		return g.drawCompletion(ref)
	}
	content := g.drawContent(0, schema.MinPartSize-1, schema.MinPartSize, schema.MinPartSize, schema.MinPartSize+1)
	return &schema.PutPart{Upload: ref, Number: pickOne[uint32](g.random, 1, 2, 8, 256), Content: content}
}

func (g *generator) drawCompletion(ref *schema.UploadRef) *schema.CompleteUpload {
	completion := &schema.CompleteUpload{Upload: ref, Condition: g.drawCondition(nil), Checksum: g.drawChecksum()}
	if upload := g.model.uploads[string(ref.Id)]; upload != nil {
		for _, number := range slices.Sorted(maps.Keys(upload.parts)) {
			if g.drawChance(80) {
				completion.Parts = append(completion.Parts, &schema.ListedPart{Number: number, Md5: upload.parts[number].Content.Md5})
			}
			if g.drawChance(20) {
				completion.MaxPartVersion = upload.parts[number].Version
			}
		}
	}
	if len(completion.Parts) == 0 {
		completion.Parts = []*schema.ListedPart{{Number: 1, Md5: computeMD5("a")}}
	}
	return completion
}

func (g *generator) drawResumableOperation() proto.Message {
	id := pickRecent(g.random, g.resumableIDs)
	switch g.random.IntN(16) {
	case 0, 1:
		return &schema.CreateUpload{Nonce: computeMD5("tus"), Resumable: &schema.ResumableTarget{Length: g.random.Uint64N(5)}}
	case 2:
		return &schema.AbortUpload{Upload: &schema.UploadRef{Id: id}}
	case 3, 4, 5:
		return &schema.FinishUpload{UploadId: id, FileId: g.drawFile()}
	case 6:
		id = pickRecent(g.random, g.multipartRefs).Id
	}
	operation := &schema.AppendPart{UploadId: id, Content: g.drawContent(1, 1, 2)}
	if upload := g.model.uploads[string(id)]; upload != nil && g.drawChance(90) {
		operation.Offset = upload.offset
	}
	return operation
}

func (g *generator) drawAdminOperation() proto.Message {
	bucketID, holdID := pickRecent(g.random, g.bucketIDs), pickRecent(g.random, g.holdIDs)
	name, durationMs := pickOne(g.random, "b", "b1", "c"), 1000*(1+g.random.Int64N(60))
	config := &schema.BucketConfig{Tags: g.drawPairs(), CorsRules: []*schema.CorsRule{{Id: name}}}
	for range g.random.IntN(4) {
		config.LifecycleRules = append(config.LifecycleRules, g.drawLifecycleRule())
	}
	return pickOne[proto.Message](g.random, &schema.CreateBucket{Name: name}, &schema.DeleteBucket{BucketId: bucketID},
		&schema.ConfigureBucket{
			BucketId: bucketID, Config: config, IsPublic: pickOne(g.random, nil, new(false), new(true)),
			ReplacesCorsRules: g.drawChance(50), ReplacesLifecycleRules: g.drawChance(70), ReplacesTags: g.drawChance(50),
		},
		&schema.AccessKey{Id: name, Secret: "secret"}, &schema.DeleteAccessKey{Id: name},
		&schema.AcquireHold{DurationMs: durationMs}, &schema.RenewHold{Id: holdID, DurationMs: durationMs}, &schema.ReleaseHold{Id: holdID})
}

func (g *generator) drawLifecycleRule() *schema.LifecycleRule {
	rule := &schema.LifecycleRule{IsEnabled: g.drawChance(80), Prefix: drawText(g.random, 0, 2), ExpireDays: g.random.Uint32N(3)}
	if g.drawChance(15) {
		rule.ExpireDateMs = g.model.timeMs + 1000*g.random.Int64N(30)
	}
	if g.drawChance(40) {
		rule.AbortUploadDays = 1
	} else {
		rule.Tags = g.drawPairs()
		rule.SizeGreaterThan, rule.SizeLessThan = pickOne(g.random, nil, new(uint64(1))), pickOne(g.random, nil, new(uint64(3)))
	}
	return rule
}

// recordIDs remembers the ids that an operation has created.
func (g *generator) recordIDs(operation *schema.Operation, result *schema.OperationResult) {
	switch target := operation.GetCreateUpload().GetMultipart(); {
	case result.Status != schema.Status_OK:
	case target != nil:
		g.multipartRefs = append(g.multipartRefs, &schema.UploadRef{Id: result.UploadId, BucketId: target.BucketId, Name: target.Name})
	case operation.GetCreateUpload() != nil:
		g.resumableIDs = append(g.resumableIDs, result.UploadId)
	case operation.GetCreateBucket() != nil:
		g.bucketIDs = append(g.bucketIDs, result.Id)
	case operation.GetAcquireHold() != nil:
		g.holdIDs = append(g.holdIDs, result.Id)
	case operation.GetCreateAccessKey() != nil:
		g.credentials = append(g.credentials, &schema.Credential{AccessKeyId: operation.GetCreateAccessKey().Id, Version: result.Version})
	}
}
