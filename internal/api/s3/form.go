package s3

import (
	"cmp"
	"errors"
	"io"
	"math"
	"mime"
	"mime/multipart"
	"net/http"
	"net/url"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/payload"
	"github.com/mosaic-lens/smalti/internal/api/s3/postpolicy"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/api/s3/signature"
)

// maxFormPrefixSize is S3's limit of 20 KB on the fields before the file, and the parser's read-ahead.
const maxFormPrefixSize = 32 << 10

// form is the body of a POST Object, up to its file. As in S3, the fields after the file are ignored.
type form struct {
	// fields has keys in lower case.
	fields map[string]string
	file   *multipart.Part
}

func readForm(contentType string, body io.Reader) (*form, error) {
	mediaType, parameters, _ := mime.ParseMediaType(contentType)
	if mediaType != "multipart/form-data" || parameters["boundary"] == "" {
		return nil, s3error.MalformedPOSTRequest.Errorf("Content-Type is %q, expected multipart/form-data with a boundary", contentType)
	}
	f, limited := &form{fields: make(map[string]string)}, &io.LimitedReader{R: body, N: maxFormPrefixSize}
	switch err := f.readFields(multipart.NewReader(limited, parameters["boundary"])); {
	case limited.N == 0:
		return nil, s3error.MaxPostPreDataLengthExceeded.Errorf("the fields before the file have over 20 KB")
	case err == io.EOF: //nolint:errorlint // A wrapped io.EOF is a truncation.
		return nil, s3error.InvalidArgument.Errorf(`the form has no field named "file"`)
	case err != nil:
		return nil, s3error.MalformedPOSTRequest.Errorf("the form is malformed: %v", err)
	case f.fields["key"] == "":
		return nil, s3error.InvalidArgument.Errorf(`the form has no field named "key" before its file`)
	}
	limited.N = math.MaxInt64
	fileName := f.file.FileName()
	fileName = fileName[strings.LastIndexByte(fileName, '\\')+1:]
	for name, value := range f.fields {
		if strings.Count(value, "${filename}")*len(fileName) > maxUserMetadataSize {
			return nil, s3error.InvalidArgument.Errorf("the field %q is too long with a file name of %d bytes", name, len(fileName))
		}
		f.fields[name] = strings.ReplaceAll(value, "${filename}", fileName)
	}
	return f, nil
}

func (f *form) readFields(parts *multipart.Reader) error {
	for {
		part, err := parts.NextRawPart()
		if err != nil {
			return err
		}
		name := strings.ToLower(part.FormName())
		if name == "file" {
			f.file = part
			return nil
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return err
		}
		if previous, isRepeated := f.fields[name]; isRepeated && previous != string(value) {
			return errors.New("it has two values for the field " + name)
		}
		f.fields[name] = string(value)
	}
}

// authorizeForm replaces the session by that of the form's signature, and returns the policy that the form meets.
func (r *request) authorizeForm(f *form) (*postpolicy.Policy, error) {
	signed, err := signature.ParseForm(f.fields)
	if err != nil {
		return nil, err
	}
	if r.session, err = r.handler.openSession(r.ctx, signed); err != nil {
		return nil, err
	}
	if err := r.session.CheckWritePermission(r.ctx, r.path.Bucket); err != nil {
		return nil, err
	}
	policy, err := postpolicy.Parse(f.fields["policy"])
	if err != nil {
		return nil, err
	}
	f.fields["bucket"] = r.path.Bucket
	return policy, policy.CheckFields(f.fields, r.startTime)
}

// parseUpload interprets the fields as the headers of a PUT.
func (f *form) parseUpload(path objects.Path, policy *postpolicy.Policy) (objects.Write, *payload.Reader, error) {
	header := make(http.Header)
	for name, value := range f.fields {
		header[signature.CanonicalizeName(name)] = []string{value}
	}
	_, checksErr := listRequestedChecks(header, checksETags|checksDigests)
	write, writeErr := parseWrite(path, header)
	var tagsErr, md5Err, sha256Err, checksumErr error
	if tagging := f.fields["tagging"]; tagging != "" {
		write.Tags, tagsErr = s3xml.DecodeTagging(strings.NewReader(tagging), s3xml.MaxObjectTagCount)
	}
	expected := payload.Expectation{Size: -1, MinSize: policy.MinSize, MaxSize: min(policy.MaxSize, payload.MaxSize)}
	expected.MD5, md5Err = parseContentMD5(header)
	expected.SHA256, sha256Err = parsePayloadDigest(header.Get(signature.PayloadHeader))
	expected.Checksum, checksumErr = parseChecksum(header)
	body, err := payload.NewReader(clientBody{f.file}, expected)
	return write, body, cmp.Or(checkHeaderSupport(header), checksErr, writeErr, tagsErr, md5Err, sha256Err, checksumErr, err)
}

func (r *request) postObject() error {
	f, err := readForm(r.Header.Get("Content-Type"), r.Body)
	if err != nil {
		return err
	}
	policy, err := r.authorizeForm(f)
	if err != nil {
		return err
	}
	r.path.Key = f.fields["key"]
	write, body, err := f.parseUpload(r.path, policy)
	if err != nil {
		return err
	}
	etag, err := r.saveObject(write, body)
	if err != nil {
		return err
	}
	return r.writeFormResult(f.fields, etag)
}

func (r *request) writeFormResult(fields map[string]string, etag string) error {
	if target, err := url.Parse(cmp.Or(fields["success_action_redirect"], fields["redirect"])); err == nil && target.Host != "" {
		result := "bucket=" + r.path.Bucket + "&key=" + url.QueryEscape(r.path.Key) + "&etag=" + url.QueryEscape(`"`+etag+`"`)
		target.RawQuery = strings.TrimPrefix(target.RawQuery+"&"+result, "&")
		r.setHeader("Location", target.String())
		return r.writeStatus(http.StatusSeeOther, nil)
	}
	r.setHeader("Location", r.formatLocation())
	switch fields["success_action_status"] {
	case "200":
		return r.writeStatus(http.StatusOK, nil)
	case "201":
		return r.writeDocument(http.StatusCreated, s3xml.NewWriterWithoutNamespace("PostResponse").
			AddText("Location", r.formatLocation()).AddText("Bucket", r.path.Bucket).AddText("Key", r.path.Key).AddETag(etag))
	}
	return r.writeStatus(http.StatusNoContent, nil)
}
