package s3xml

import (
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// S3's limits on tags.
const (
	MaxObjectTagCount = 10
	MaxBucketTagCount = 50

	maxTagKeyLength   = 128
	maxTagValueLength = 256
)

// DecodeTagging returns the result of NormalizeTags.
func DecodeTagging(source io.Reader, maxCount int) ([]*schema.Pair, error) {
	tags, err := decodeDocument(source, "Tagging", func(root *element) []*schema.Pair { return readTags(root.getRequiredChild("TagSet")) })
	if err != nil {
		return nil, err
	}
	return NormalizeTags(tags, maxCount)
}

func readTags(parent *element) (tags []*schema.Pair) {
	for _, tag := range parent.listChildren("Tag") {
		tags = append(tags, &schema.Pair{Key: tag.getRequiredChild("Key").getText(), Value: []byte(tag.getRequiredChild("Value").getText())})
	}
	return tags
}

// NormalizeTags checks tags against S3's limits, and sorts them by key.
func NormalizeTags(tags []*schema.Pair, maxCount int) ([]*schema.Pair, error) {
	if len(tags) > maxCount {
		return nil, s3error.InvalidTag.Errorf("there are %d tags, above the limit of %d", len(tags), maxCount)
	}
	slices.SortFunc(tags, func(a, b *schema.Pair) int { return strings.Compare(a.Key, b.Key) })
	for index, tag := range tags {
		switch {
		case tag.Key == "" || !isTagText(tag.Key, maxTagKeyLength):
			return nil, s3error.InvalidTag.Errorf("a tag has the key %.300q, expected 1 to %d printable characters", tag.Key, maxTagKeyLength)
		case !isTagText(string(tag.Value), maxTagValueLength):
			return nil, s3error.InvalidTag.Errorf("the tag %q has the value %.300q, expected up to %d printable characters", tag.Key, tag.Value, maxTagValueLength)
		case index > 0 && tag.Key == tags[index-1].Key:
			return nil, s3error.InvalidTag.Errorf("two tags have the key %q", tag.Key)
		}
	}
	return tags, nil
}

func isTagText(text string, maxLength int) bool {
	return utf8.ValidString(text) && utf8.RuneCountInString(text) <= maxLength && !strings.ContainsFunc(text, unicode.IsControl)
}

// EncodeTagging is the inverse of DecodeTagging.
func EncodeTagging(tags []*schema.Pair) *Writer {
	return NewWriter("Tagging").OpenElement("TagSet").addTags(tags)
}

func (w *Writer) addTags(tags []*schema.Pair) *Writer {
	for _, tag := range tags {
		w.OpenElement("Tag").AddText("Key", tag.Key).AddText("Value", string(tag.Value)).CloseElement()
	}
	return w
}
