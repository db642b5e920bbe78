// Package postpolicy evaluates the policy document that authorizes an upload from an HTML form.
package postpolicy

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
)

// Policy is a decoded policy document.
type Policy struct {
	// MinSize and MaxSize limit the size of the file.
	MinSize, MaxSize int64
	expiry           time.Time
	conditions       []condition
}

type condition struct {
	// field is in lower case.
	field, value string
	isPrefix     bool
}

// dollarEscapes removes the escape \$, which S3 adds to JSON.
var dollarEscapes = strings.NewReplacer(`\\`, `\\`, `\$`, `$`)

// Parse decodes the field "policy" of a form.
func Parse(encoded string) (*Policy, error) {
	text, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, s3error.InvalidPolicyDocument.Errorf("the policy is not base64: %v", err)
	}
	decoder := json.NewDecoder(strings.NewReader(dollarEscapes.Replace(string(bytes.TrimPrefix(text, []byte("\ufeff"))))))
	decoder.UseNumber()
	var document map[string]any // Unlike a struct's fields, its keys are case-sensitive.
	if err := decoder.Decode(&document); err != nil {
		return nil, s3error.InvalidPolicyDocument.Errorf("the policy is not a JSON object: %v", err)
	}
	policy := &Policy{MaxSize: math.MaxInt64}
	expiration, _ := document["expiration"].(string)
	if policy.expiry, err = time.Parse(time.RFC3339, expiration); err != nil {
		return nil, s3error.InvalidPolicyDocument.Errorf(`the policy has the "expiration" %q, expected a time such as 2030-01-31T12:00:00Z`, expiration)
	}
	conditions, _ := document["conditions"].([]any)
	if len(conditions) == 0 {
		return nil, s3error.InvalidPolicyDocument.Errorf(`the policy has no list of "conditions"`)
	}
	for index, item := range conditions {
		if !policy.addCondition(item) {
			return nil, s3error.InvalidPolicyDocument.Errorf(`conditions[%d] of the policy is %v, expected {"FIELD": VALUE}, `+
				`["eq" or "starts-with", "$FIELD", VALUE] or ["content-length-range", MIN, MAX]`, index, item)
		}
	}
	return policy, nil
}

func (p *Policy) addCondition(item any) (isValid bool) {
	if object, isObject := item.(map[string]any); isObject {
		for field, value := range object {
			p.conditions = append(p.conditions, condition{field: strings.ToLower(field), value: fmt.Sprint(value)})
		}
		return len(object) > 0
	}
	list, _ := item.([]any)
	if len(list) != 3 {
		return false
	}
	switch operator, first, second := strings.ToLower(fmt.Sprint(list[0])), fmt.Sprint(list[1]), fmt.Sprint(list[2]); operator {
	case "eq", "starts-with":
		field, hasDollar := strings.CutPrefix(first, "$")
		p.conditions = append(p.conditions, condition{field: strings.ToLower(field), value: second, isPrefix: operator != "eq"})
		return hasDollar
	case "content-length-range":
		minSize, minErr := strconv.ParseUint(first, 10, 63)
		maxSize, maxErr := strconv.ParseUint(second, 10, 63)
		p.MinSize, p.MaxSize = max(p.MinSize, int64(minSize)), min(p.MaxSize, int64(maxSize))
		return minErr == nil && maxErr == nil
	}
	return false
}

// CheckFields returns AccessDenied unless every condition holds and every field has one. The keys of
// fields are in lower case, and include "bucket".
func (p *Policy) CheckFields(fields map[string]string, now time.Time) error {
	if !now.Before(p.expiry) {
		return s3error.AccessDenied.Errorf("the policy expired at %s", p.expiry.UTC().Format(time.RFC3339))
	}
	for _, c := range p.conditions {
		if value := fields[c.field]; !c.allowsValue(value) {
			return s3error.AccessDenied.Errorf("the field %s is %q, which does not match %q in the policy", c.field, value, c.value)
		}
	}
	for field := range fields {
		if needsCondition(field) && !slices.ContainsFunc(p.conditions, func(c condition) bool { return c.field == field }) {
			return s3error.AccessDenied.Errorf("the policy has no condition for the field %q", field)
		}
	}
	return nil
}

func (c condition) allowsValue(value string) bool {
	if !c.isPrefix {
		return value == c.value
	}
	if c.field != "content-type" {
		return strings.HasPrefix(value, c.value)
	}
	// A browser uses the last of several types.
	return !slices.ContainsFunc(strings.Split(value, ","), func(item string) bool { return !strings.HasPrefix(strings.TrimSpace(item), c.value) })
}

// needsCondition exempts checksums, which can only make an upload fail.
func needsCondition(field string) bool {
	return !slices.Contains([]string{"awsaccesskeyid", "policy", "signature", "x-amz-signature"}, field) &&
		!strings.HasPrefix(field, "x-ignore-") && !strings.HasPrefix(field, "x-amz-checksum-")
}
