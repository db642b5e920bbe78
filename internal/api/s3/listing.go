package s3

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"net/http"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/api/s3/signature"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// listingMemory covers the rows and the document of a full page with ordinary keys.
const listingMemory = 512 << 10

// listingPage has what the four listings of a bucket share.
type listingPage struct {
	objects.Listing
	isURLEncoded bool
	result       *schema.QueryResult
	document     *s3xml.Writer
}

func (r *request) parseListing(markerName, limitName string) (page *listingPage, err error) {
	encoding := r.query.Get("encoding-type")
	if encoding != "" && encoding != "url" {
		return nil, s3error.InvalidArgument.Errorf("encoding-type is %q, expected url", encoding)
	}
	page = &listingPage{isURLEncoded: encoding != "", Listing: objects.Listing{
		Bucket: r.path.Bucket, Prefix: r.query.Get("prefix"), Delimiter: r.query.Get("delimiter"), Marker: r.query.Get(markerName),
	}}
	page.Limit, err = parsePageSize(limitName, r.query.Get(limitName))
	return page, err
}

// admitPage takes the results of a query. It reserves the memory for a page with long keys, before its document is built.
func (r *request) admitPage(result *schema.QueryResult, err error) (*schema.QueryResult, error) {
	if byteCount := s3xml.MemoryFactor * result.SizeVT(); err == nil && byteCount > 2*listingMemory {
		err = r.reserveMemory(byteCount - listingMemory)
	}
	return result, err
}

// encodeKey applies the encoding-type.
func (p *listingPage) encodeKey(key string) string {
	if !p.isURLEncoded {
		return key
	}
	var buffer [256]byte
	if encoded := signature.AppendEscapedPath(buffer[:0], key); len(encoded) != len(key) {
		return string(encoded)
	}
	return key
}

// encodePrefixV1 encodes the prefix only if a URL decoder would change it, or XML cannot hold it. Unlike other
// clients, boto3 does not decode this one element.
func (p *listingPage) encodePrefixV1() string {
	if strings.ContainsFunc(p.Prefix, func(c rune) bool { return c == '%' || c == '+' || c < ' ' && c != '\n' && c != '\t' || c >= 0xfffd }) {
		return p.encodeKey(p.Prefix)
	}
	return p.Prefix
}

func (p *listingPage) startDocument(rootName, bucketElement, limitElement, encodedPrefix string) *s3xml.Writer {
	p.document = s3xml.NewWriter(rootName).AddText(bucketElement, p.Bucket).AddText("Prefix", encodedPrefix).
		AddOptionalText("Delimiter", p.encodeKey(p.Delimiter)).AddNumber(limitElement, uint64(p.Limit)).AddBoolean("IsTruncated", p.result.IsTruncated)
	if p.isURLEncoded {
		p.document.AddText("EncodingType", "url")
	}
	return p.document
}

func (p *listingPage) encodeNextMarker() string { return p.encodeKey(string(p.result.NextMarker)) }

// addObjects adds an element Contents, or with asVersions an element Version, for each object.
func (p *listingPage) addObjects(asVersions, hasOwner bool) {
	for _, entry := range p.result.Objects {
		if key := p.encodeKey(entry.Name); asVersions {
			p.document.OpenElement("Version").AddText("Key", key).AddText("VersionId", s3xml.NullVersionID).AddBoolean("IsLatest", true)
		} else {
			p.document.OpenElement("Contents").AddText("Key", key)
		}
		object := entry.Object
		p.document.AddTime("LastModified", object.ModifyTimeMs).AddETag(object.FormatETag()).AddChecksumAlgorithm(object.Checksum).AddNumber("Size", object.Size)
		if hasOwner {
			p.document.AddOwner("Owner")
		}
		p.document.AddText("StorageClass", s3xml.StorageClass).CloseElement()
	}
}

func (r *request) writeListing(page *listingPage) error {
	for _, prefix := range page.result.CommonPrefixes {
		page.document.OpenElement("CommonPrefixes").AddText("Prefix", page.encodeKey(string(prefix))).CloseElement()
	}
	return r.writeDocument(http.StatusOK, page.document)
}

func (r *request) listObjects() error {
	if listType := r.query.Get("list-type"); listType == "2" {
		return r.listObjectsV2()
	} else if listType != "" && listType != "1" {
		return s3error.InvalidArgument.Errorf("list-type is %q, expected 2", listType)
	}
	page, err := r.parseListing("marker", "max-keys")
	if err != nil {
		return err
	}
	if page.result, err = r.admitPage(r.session.ListObjects(r.ctx, page.Listing)); err != nil {
		return err
	}
	page.startDocument("ListBucketResult", "Name", "MaxKeys", page.encodePrefixV1()).
		AddText("Marker", page.encodeKey(page.Marker)).AddOptionalText("NextMarker", page.encodeNextMarker())
	page.addObjects(false, true)
	return r.writeListing(page)
}

func (r *request) listObjectsV2() error {
	page, err := r.parseListing("start-after", "max-keys")
	if err != nil {
		return err
	}
	startAfter, token := page.Marker, r.query.Get("continuation-token")
	tokenMarker, err := base64.RawURLEncoding.DecodeString(token)
	if err != nil {
		return s3error.InvalidArgument.Errorf("continuation-token is %q, expected the NextContinuationToken of a listing", token)
	}
	page.Marker = cmp.Or(string(tokenMarker), startAfter)
	if page.result, err = r.admitPage(r.session.ListObjects(r.ctx, page.Listing)); err != nil {
		return err
	}
	page.startDocument("ListBucketResult", "Name", "MaxKeys", page.encodeKey(page.Prefix)).
		AddNumber("KeyCount", uint64(len(page.result.Objects)+len(page.result.CommonPrefixes))).AddOptionalText("StartAfter", page.encodeKey(startAfter)).
		AddOptionalText("NextContinuationToken", base64.RawURLEncoding.EncodeToString(page.result.NextMarker))
	if r.query.Has("continuation-token") {
		page.document.AddText("ContinuationToken", token)
	}
	page.addObjects(false, strings.EqualFold(r.query.Get("fetch-owner"), "true"))
	return r.writeListing(page)
}

func (r *request) listObjectVersions() error {
	page, err := r.parseListing("key-marker", "max-keys")
	versionMarker := r.query.Get("version-id-marker")
	if err := cmp.Or(err, s3xml.CheckVersionID(versionMarker)); err != nil {
		return err
	}
	if page.result, err = r.admitPage(r.session.ListObjects(r.ctx, page.Listing)); err != nil {
		return err
	}
	page.startDocument("ListVersionsResult", "Name", "MaxKeys", page.encodeKey(page.Prefix)).
		AddText("KeyMarker", page.encodeKey(page.Marker)).AddText("VersionIdMarker", versionMarker)
	if page.result.IsTruncated {
		page.document.AddText("NextKeyMarker", page.encodeNextMarker()).AddText("NextVersionIdMarker", s3xml.NullVersionID)
	}
	page.addObjects(true, true)
	return r.writeListing(page)
}

func (r *request) listUploads() error {
	page, err := r.parseListing("key-marker", "max-uploads")
	if err != nil {
		return err
	}
	idMarker := r.query.Get("upload-id-marker")
	if idMarker != "" && len(decodeUploadID(idMarker)) != schema.UploadIDSize {
		return s3error.InvalidArgument.Errorf("upload-id-marker is %q, expected the NextUploadIdMarker of a listing", idMarker)
	}
	if page.result, err = r.admitPage(r.session.ListUploads(r.ctx, page.Listing, decodeUploadID(idMarker))); err != nil {
		return err
	}
	page.startDocument("ListMultipartUploadsResult", "Bucket", "MaxUploads", page.encodeKey(page.Prefix)).
		AddText("KeyMarker", page.encodeKey(page.Marker)).AddText("UploadIdMarker", idMarker).
		AddText("NextKeyMarker", page.encodeNextMarker()).AddText("NextUploadIdMarker", hex.EncodeToString(page.result.NextUploadIdMarker))
	for _, upload := range page.result.Uploads {
		page.document.OpenElement("Upload").AddText("Key", page.encodeKey(upload.Multipart.Name))
		addUpload(page.document, upload).AddTime("Initiated", upload.CreateTimeMs).CloseElement()
	}
	return r.writeListing(page)
}
