package s3

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/s3/checksum"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	userMetadataPrefix = "X-Amz-Meta-"
	// S3's limits on the names and values of user metadata, and on all stored headers.
	maxUserMetadataSize = 2 << 10
	maxMetadataSize     = 8 << 10
)

// storedHeaders are kept with an object, beside Content-Type and the user metadata.
var storedHeaders = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Expires"}

// parseWrite returns the metadata, tags and condition in the headers of a request, or the fields of a form.
func parseWrite(path objects.Path, header http.Header) (objects.Write, error) {
	metadata, metadataErr := parseMetadata(header)
	tags, tagsErr := parseTagHeader(header.Get("X-Amz-Tagging"))
	condition, conditionErr := parseWriteCondition(header)
	return objects.Write{Path: path, Metadata: metadata, Tags: tags, Condition: condition}, cmp.Or(metadataErr, tagsErr, conditionErr)
}

func parseMetadata(header http.Header) (*schema.Metadata, error) {
	metadata := &schema.Metadata{ContentType: []byte(header.Get("Content-Type"))}
	var userSize int
	for name, values := range header {
		userName, isUserMetadata := strings.CutPrefix(name, userMetadataPrefix)
		if !isUserMetadata && !slices.Contains(storedHeaders, name) {
			continue
		}
		value := strings.Join(values, ",")
		switch {
		case isUserMetadata && strings.ContainsFunc(name, isNotTokenCharacter):
			return nil, s3error.InvalidArgument.Errorf("the metadata name %q is not valid in an HTTP header", name)
		case isUserMetadata:
			name, userSize = strings.ToLower(name), userSize+len(userName)+len(value)
		case name == "Content-Encoding":
			value = removeChunkedCoding(value)
		}
		if isUserMetadata || value != "" {
			metadata.Headers = append(metadata.Headers, &schema.Pair{Key: name, Value: []byte(value)})
		}
	}
	if size := metadata.SizeVT(); userSize > maxUserMetadataSize || size > maxMetadataSize {
		return nil, s3error.MetadataTooLarge.Errorf("the user metadata has %d bytes and all stored headers %d, expected at most %d and %d",
			userSize, size, maxUserMetadataSize, maxMetadataSize)
	}
	slices.SortFunc(metadata.Headers, func(a, b *schema.Pair) int { return strings.Compare(a.Key, b.Key) })
	return metadata, nil
}

func isNotTokenCharacter(character rune) bool {
	return character <= ' ' || character > '~' || strings.ContainsRune(`"(),/:;<=>?@[\]{}`, character)
}

// removeChunkedCoding removes aws-chunked, which describes only the request.
func removeChunkedCoding(codings string) string {
	isChunked := func(coding string) bool { return strings.EqualFold(strings.TrimSpace(coding), "aws-chunked") }
	return strings.TrimSpace(strings.Join(slices.DeleteFunc(strings.Split(codings, ","), isChunked), ","))
}

func parseTagHeader(text string) (tags []*schema.Pair, err error) {
	if text == "" {
		return nil, nil
	}
	pairs, err := parseQuery("x-amz-tagging", text)
	if err != nil {
		return nil, err
	}
	for key, values := range pairs {
		for _, value := range values {
			tags = append(tags, &schema.Pair{Key: key, Value: []byte(value)})
		}
	}
	return s3xml.NormalizeTags(tags, s3xml.MaxObjectTagCount)
}

func (r *request) readTags(maxCount int) ([]*schema.Pair, error) {
	return readSetting(r, func(source io.Reader) ([]*schema.Pair, error) { return s3xml.DecodeTagging(source, maxCount) })
}

func (r *request) getObjectTags() error {
	object, err := r.session.GetObject(r.ctx, r.path)
	if err != nil {
		return err
	}
	return r.writeDocument(http.StatusOK, s3xml.EncodeTagging(object.Tags))
}

func (r *request) setObjectTags() error {
	tags, err := r.readTags(s3xml.MaxObjectTagCount)
	if err != nil {
		return err
	}
	return r.writeStatus(r.getSettingStatus(), r.session.SetTags(r.ctx, r.path, tags))
}

func (r *response) setETag(etag string) { r.setHeader("ETag", `"`+etag+`"`) }

func (r *response) setExpiration(object objects.Object) {
	if expiry, rule := object.FindExpiry(); rule != nil {
		r.setHeader("X-Amz-Expiration", fmt.Sprintf(`expiry-date="%s", rule-id="%s"`, formatHTTPTime(expiry), url.PathEscape(rule.Id)))
	}
}

// setChecksum does nothing if sum is nil.
func (r *response) setChecksum(sum *schema.Checksum, partCount uint32) {
	if sum != nil {
		r.setHeader(checksum.FormatHeaderName(sum.Algorithm), checksum.FormatValue(sum, partCount))
	}
}

// setChecksumType does nothing if sum is nil.
func (r *response) setChecksumType(sum *schema.Checksum) {
	if sum != nil {
		r.setHeader(checksumTypeHeader, checksum.FormatType(sum))
	}
}

func formatHTTPTime(t time.Time) string { return t.UTC().Format(http.TimeFormat) }
