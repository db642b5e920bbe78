package s3xml

import (
	"cmp"
	"crypto/rand"
	"io"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	maxRuleIDLength = 255
	statusEnabled   = "Enabled"
	statusDisabled  = "Disabled"
)

// DecodeLifecycle decodes a LifecycleConfiguration. A rule without an id gets a random one.
func DecodeLifecycle(source io.Reader) ([]*schema.LifecycleRule, error) {
	return decodeDocument(source, "LifecycleConfiguration", func(root *element) (rules []*schema.LifecycleRule) {
		usedIDs := make(map[string]bool)
		for _, e := range root.listBoundedChildren("Rule", schema.MaxItemCount) {
			rule := readLifecycleRule(e)
			if usedIDs[rule.Id] {
				e.recordError(s3error.InvalidArgument, "two rules have the ID %q", rule.Id)
			}
			usedIDs[rule.Id], rules = true, append(rules, rule)
		}
		return rules
	})
}

func readLifecycleRule(e *element) *schema.LifecycleRule {
	status, filter, prefix := e.getRequiredChild("Status").getToken(), e.getChild("Filter"), e.getChild("Prefix")
	rule := &schema.LifecycleRule{Id: e.getChild("ID").getText(), IsEnabled: status == statusEnabled, Prefix: prefix.getText(), HasFilterElement: filter != nil}
	if rule.Id == "" {
		rule.Id = rand.Text()
	}
	switch idLength := utf8.RuneCountInString(rule.Id); {
	case idLength > maxRuleIDLength:
		e.recordError(s3error.InvalidArgument, "a rule's ID has %d characters, above the limit of %d", idLength, maxRuleIDLength)
	case status != statusEnabled && status != statusDisabled:
		e.recordError(s3error.MalformedXML, "Status is %.100q, expected %s or %s", status, statusEnabled, statusDisabled)
	case (filter == nil) == (prefix == nil):
		e.recordError(s3error.MalformedXML, "a rule needs either Filter or Prefix; an empty Filter matches all objects")
	case e.listChildren("Transition") != nil || e.listChildren("NoncurrentVersionTransition") != nil:
		e.recordError(s3error.NotImplemented, "transitions are not implemented: the only storage class is %s", StorageClass)
	}
	addFilters(rule, filter)
	addFilters(rule, filter.getChild("And"))
	rule.HasEmptyPrefix = rule.Prefix == "" && cmp.Or(filter.getChild("Prefix"), filter.getChild("And").getChild("Prefix")) != nil
	readActions(rule, e)
	return rule
}

// addFilters restricts rule to the objects that match every predicate in parent, which may be nil.
func addFilters(rule *schema.LifecycleRule, parent *element) {
	if prefix := parent.getChild("Prefix").getText(); strings.HasPrefix(prefix, rule.Prefix) {
		rule.Prefix = prefix
	} else if !strings.HasPrefix(rule.Prefix, prefix) {
		parent.recordError(s3error.MalformedXML, "a filter has both of the prefixes %.100q and %.100q", rule.Prefix, prefix)
	}
	rule.Tags = append(rule.Tags, readTags(parent)...)
	readSize := func(name string, previous *uint64) *uint64 {
		e := parent.getChild(name)
		if e == nil {
			return previous
		} else if previous != nil {
			e.recordError(s3error.MalformedXML, "a filter has two %s elements", name)
		}
		return new(e.getNumber(63))
	}
	rule.SizeGreaterThan, rule.SizeLessThan = readSize("ObjectSizeGreaterThan", rule.SizeGreaterThan), readSize("ObjectSizeLessThan", rule.SizeLessThan)
}

func readActions(rule *schema.LifecycleRule, e *element) {
	expiration, abort, noncurrent := e.getChild("Expiration"), e.getChild("AbortIncompleteMultipartUpload"), e.getChild("NoncurrentVersionExpiration")
	rule.ExpireDays = expiration.getChild("Days").getPositiveCount()
	rule.AbortUploadDays = abort.getRequiredChild("DaysAfterInitiation").getPositiveCount()
	rule.NoncurrentDays = noncurrent.getRequiredChild("NoncurrentDays").getPositiveCount()
	rule.NewerNoncurrentCount = noncurrent.getChild("NewerNoncurrentVersions").getPositiveCount()
	if markers := expiration.getChild("ExpiredObjectDeleteMarker"); markers != nil {
		rule.ExpiresDeleteMarkers = new(markers.getBoolean())
	}
	if dateElement := expiration.getChild("Date"); dateElement != nil {
		date, err := time.Parse(time.RFC3339, dateElement.getToken())
		if rule.ExpireDateMs = date.UnixMilli(); err != nil || rule.ExpireDateMs <= 0 || !date.Truncate(24*time.Hour).Equal(date) {
			e.recordError(s3error.InvalidArgument, "Date is %.100q, expected a midnight UTC such as 2030-01-31T00:00:00Z", dateElement.text)
		}
	}
	switch {
	case rule.ExpireDays != 0 && rule.ExpireDateMs != 0:
		e.recordError(s3error.MalformedXML, "Expiration has both Days and Date")
	case !hasExpiration(rule) && abort == nil && noncurrent == nil:
		e.recordError(s3error.InvalidRequest, "the rule %q has no action", rule.Id)
	case abort != nil && (len(rule.Tags) > 0 || rule.SizeGreaterThan != nil || rule.SizeLessThan != nil):
		e.recordError(s3error.InvalidRequest, "AbortIncompleteMultipartUpload cannot be combined with a filter by tags or size")
	}
}

func hasExpiration(rule *schema.LifecycleRule) bool {
	return rule.ExpireDays != 0 || rule.ExpireDateMs != 0 || rule.ExpiresDeleteMarkers != nil
}

// getPositiveCount returns 0 for a nil element.
func (e *element) getPositiveCount() uint32 {
	count := uint32(e.getNumber(31))
	if e != nil && count == 0 {
		e.recordError(s3error.InvalidArgument, "%s is 0, expected a positive integer", e.name)
	}
	return count
}

// EncodeLifecycle is the inverse of DecodeLifecycle.
func EncodeLifecycle(rules []*schema.LifecycleRule) *Writer {
	w := NewWriter("LifecycleConfiguration")
	for _, rule := range rules {
		status := statusDisabled
		if rule.IsEnabled {
			status = statusEnabled
		}
		w.OpenElement("Rule").AddText("ID", rule.Id).addFilter(rule).AddText("Status", status).addActions(rule).CloseElement()
	}
	return w
}

func (w *Writer) addFilter(rule *schema.LifecycleRule) *Writer {
	if !rule.HasFilterElement {
		return w.AddText("Prefix", rule.Prefix)
	}
	defer w.OpenElement("Filter").CloseElement()
	predicateCount, hasPrefix := len(rule.Tags), rule.Prefix != "" || rule.HasEmptyPrefix
	for _, isSet := range []bool{hasPrefix, rule.SizeGreaterThan != nil, rule.SizeLessThan != nil} {
		if isSet {
			predicateCount++
		}
	}
	if predicateCount > 1 {
		defer w.OpenElement("And").CloseElement()
	}
	if hasPrefix {
		w.AddText("Prefix", rule.Prefix)
	}
	w.addTags(rule.Tags)
	if rule.SizeGreaterThan != nil {
		w.AddNumber("ObjectSizeGreaterThan", *rule.SizeGreaterThan)
	}
	if rule.SizeLessThan != nil {
		w.AddNumber("ObjectSizeLessThan", *rule.SizeLessThan)
	}
	return w
}

func (w *Writer) addActions(rule *schema.LifecycleRule) *Writer {
	if hasExpiration(rule) {
		w.OpenElement("Expiration").addPositiveCount("Days", rule.ExpireDays)
		if rule.ExpireDateMs != 0 {
			w.AddTime("Date", rule.ExpireDateMs)
		}
		if rule.ExpiresDeleteMarkers != nil {
			w.AddBoolean("ExpiredObjectDeleteMarker", *rule.ExpiresDeleteMarkers)
		}
		w.CloseElement()
	}
	if rule.NoncurrentDays != 0 {
		w.OpenElement("NoncurrentVersionExpiration").addPositiveCount("NoncurrentDays", rule.NoncurrentDays).
			addPositiveCount("NewerNoncurrentVersions", rule.NewerNoncurrentCount).CloseElement()
	}
	if rule.AbortUploadDays != 0 {
		w.OpenElement("AbortIncompleteMultipartUpload").addPositiveCount("DaysAfterInitiation", rule.AbortUploadDays).CloseElement()
	}
	return w
}

// addPositiveCount omits the element if count is 0.
func (w *Writer) addPositiveCount(name string, count uint32) *Writer {
	if count == 0 {
		return w
	}
	return w.AddNumber(name, uint64(count))
}
