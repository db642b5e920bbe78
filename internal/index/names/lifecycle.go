package names

import (
	"bytes"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// FindExpiry returns the earliest time at which the rules expire an object, and the rule that does so.
// It returns 0 and nil if none does.
func FindExpiry(rules []*schema.LifecycleRule, dayMs int64, name string, object *schema.Object) (int64, *schema.LifecycleRule) {
	var earliestTimeMs int64
	var earliestRule *schema.LifecycleRule
	for _, rule := range rules {
		if !expiresObjects(rule) || !matchesObject(rule, name, object) {
			continue
		}
		for _, timeMs := range [...]int64{rule.ExpireDateMs, addLifecycleDays(object.ModifyTimeMs, rule.ExpireDays, dayMs)} {
			if timeMs != 0 && (earliestRule == nil || timeMs < earliestTimeMs) {
				earliestTimeMs, earliestRule = timeMs, rule
			}
		}
	}
	return earliestTimeMs, earliestRule
}

func expiresObjects(rule *schema.LifecycleRule) bool {
	return rule.IsEnabled && (rule.ExpireDays != 0 || rule.ExpireDateMs != 0)
}

func matchesObject(rule *schema.LifecycleRule, name string, object *schema.Object) bool {
	if !strings.HasPrefix(name, rule.Prefix) ||
		rule.SizeGreaterThan != nil && object.Size <= *rule.SizeGreaterThan ||
		rule.SizeLessThan != nil && object.Size >= *rule.SizeLessThan {
		return false
	}
	for _, required := range rule.Tags {
		isEqual := func(tag *schema.Pair) bool { return tag.Key == required.Key && bytes.Equal(tag.Value, required.Value) }
		if !slices.ContainsFunc(object.Tags, isEqual) {
			return false
		}
	}
	return true
}

// addLifecycleDays rounds the sum up to the next midnight UTC, as S3 does. It returns 0 if dayCount is 0.
func addLifecycleDays(timeMs int64, dayCount uint32, dayMs int64) int64 {
	if dayCount == 0 {
		return 0
	}
	return (timeMs/dayMs + int64(dayCount) + 1) * dayMs
}

func (v *view) isObjectExpired(rules []*schema.LifecycleRule, name string, object *schema.Object) bool {
	expireTimeMs, _ := FindExpiry(rules, v.state.Settings.LifecycleDayMs, name, object)
	return v.hasExpired(expireTimeMs)
}

func (v *view) isUploadExpired(rules []*schema.LifecycleRule, upload *schema.Upload) bool {
	return isOpenMultipart(upload) && v.isUploadVisible(upload) && slices.ContainsFunc(rules, func(rule *schema.LifecycleRule) bool {
		return rule.IsEnabled && strings.HasPrefix(upload.Multipart.Name, rule.Prefix) &&
			v.hasExpired(addLifecycleDays(upload.CreateTimeMs, rule.AbortUploadDays, v.state.Settings.LifecycleDayMs))
	})
}

func (t *transaction) applyLifecycle(command *schema.ApplyLifecycle) {
	if t.state.IsLoading {
		return // A repeated load would bring the objects back.
	}
	rules := t.readBucketConfig(command.BucketId).LifecycleRules
	for _, candidate := range command.Objects {
		row, status := t.findExistingObject(command.BucketId, candidate.Name, nil)
		if status == schema.Status_OK && row.object.Version == candidate.Version && t.isObjectExpired(rules, candidate.Name, row.object) {
			t.replaceObject(row, nil)
		}
	}
	for _, id := range command.UploadIds {
		upload := t.readUpload(id)
		if upload != nil && upload.Multipart.GetBucketId() == command.BucketId && t.isUploadExpired(rules, upload) {
			t.discardUpload(upload)
		}
	}
}
