package s3xml

import (
	"encoding/xml"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func formatDocument(w *Writer) (text string) {
	w.FinishDocument(func(document []byte) { text = string(document) })
	return text
}

func wrapRule(elements string) string {
	return "<LifecycleConfiguration><Rule><ID>a</ID><Status>Enabled</Status>" + elements + "</Rule></LifecycleConfiguration>"
}

const oneDay = "<Expiration><Days>1</Days></Expiration>"

// A rule that lost a part of its filter would delete objects that its author meant to keep.
func TestLifecycleRefusesWhatItWouldMisread(t *testing.T) {
	valid := wrapRule("<Filter><Prefix>tmp/</Prefix></Filter>" + oneDay)
	for text, expected := range map[string]error{
		"\ufeff" + Declaration + strings.ReplaceAll(valid, "><", ">\r\n\t<") + "\r\n": nil,

		wrapRule("<Filter><prefix>tmp/</prefix></Filter>" + oneDay):                s3error.MalformedXML,
		wrapRule("<Filter>tmp/</Filter>" + oneDay):                                 s3error.MalformedXML,
		wrapRule("<Filter><Prefix>a</Prefix><Prefix>b</Prefix></Filter>" + oneDay): s3error.MalformedXML,
		wrapRule("<Filter><Prefix><Value>tmp/</Value></Prefix></Filter>" + oneDay): s3error.MalformedXML,
		wrapRule(oneDay): s3error.MalformedXML,
		wrapRule("<Filter/><Expiration><Days>0</Days></Expiration>"):          s3error.InvalidArgument,
		wrapRule("<Filter/><Expiration><Days>4294967297</Days></Expiration>"): s3error.InvalidArgument,
		wrapRule("<Filter/><Transition><Days>1</Days></Transition>" + oneDay): s3error.NotImplemented,
		valid + valid:                s3error.MalformedXML,
		valid[:len(valid)-1]:         s3error.MalformedXML,
		"<!DOCTYPE a>" + valid:       s3error.MalformedXML,
		strings.Repeat("<a>", 1<<20): s3error.MalformedXML,
	} {
		_, err := DecodeLifecycle(strings.NewReader(text))
		require.ErrorIs(t, err, expected, "%.300s", text)
	}
}

// checkDecoder requires a client error, or a result that survives encode, which may be nil.
func checkDecoder[T any](t *testing.T, text string, decode func(io.Reader) (T, error), encode func(T) *Writer) {
	decoded, err := decode(strings.NewReader(text))
	if err != nil {
		require.ErrorAs(t, err, new(*s3error.Error))
	} else if encode != nil {
		again, err := decode(strings.NewReader(formatDocument(encode(decoded))))
		require.NoError(t, err)
		require.Equal(t, decoded, again)
	}
}

func FuzzDocuments(f *testing.F) {
	const tag = "<Tag><Key>k&amp;</Key><Value>&lt;v</Value></Tag>"
	f.Add(wrapRule("<Filter><And><Prefix>a&#13;</Prefix>" + tag + "<ObjectSizeLessThan>5</ObjectSizeLessThan></And></Filter>" + oneDay))
	f.Add(wrapRule("<Prefix/><Expiration><Date>2030-01-01T00:00:00Z</Date></Expiration>" +
		"<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>"))
	f.Add("<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod><MaxAgeSeconds>0</MaxAgeSeconds></CORSRule></CORSConfiguration>")
	f.Add("<Tagging><TagSet>" + tag + "</TagSet></Tagging>")
	f.Add("<Delete><Quiet>true</Quiet><Object><Key>a</Key><Size>1</Size><VersionId>null</VersionId></Object></Delete>")
	f.Add(`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"00"</ETag><ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part></CompleteMultipartUpload>`)
	f.Add("<CreateBucketConfiguration><LocationConstraint>eu</LocationConstraint></CreateBucketConfiguration>")
	f.Fuzz(func(t *testing.T, text string) {
		checkDecoder(t, text, DecodeLifecycle, EncodeLifecycle)
		checkDecoder(t, text, DecodeCORS, EncodeCORS)
		checkDecoder(t, text, func(source io.Reader) ([]*schema.Pair, error) { return DecodeTagging(source, MaxObjectTagCount) }, EncodeTagging)
		checkDecoder(t, text, DecodeDelete, nil)
		checkDecoder(t, text, DecodeCompletion, nil)
		checkDecoder(t, text, DecodeLocationConstraint, nil)
	})
}

func FuzzText(f *testing.F) {
	f.Add("</A><script>&amp;]]>\r\n\t\"'ü\xff\ufffd")
	f.Fuzz(func(t *testing.T, text string) {
		if strings.ContainsFunc(text, func(c rune) bool { return c < ' ' && !strings.ContainsRune("\r\n\t", c) || c == 0xfffe || c == 0xffff }) {
			t.Skip("XML 1.0 cannot hold the text")
		}
		var decoded struct{ A string }
		require.NoError(t, xml.Unmarshal([]byte(formatDocument(NewWriter("Root").AddText("A", text))), &decoded))
		require.Equal(t, string([]rune(text)), decoded.A)
	})
}
