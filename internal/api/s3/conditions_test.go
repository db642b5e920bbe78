package s3

import "testing"

func TestEmptyIfMatchMatchesNoObject(t *testing.T) {
	g := newBackend(t).newGateway()
	g.expectSuccess("PUT", "/photos/cat", "cat")
	for _, etag := range []string{"", `""`} {
		for _, method := range []string{"GET", "PUT", "DELETE"} {
			g.expectCode("PreconditionFailed", method, "/photos/cat", "", "If-Match", etag)
		}
	}
	g.expectContent("/photos/cat", "cat")
}

func TestEmptyConditionsChangeNothing(t *testing.T) {
	g := newBackend(t).newGateway()
	g.expectSuccess("PUT", "/photos/cat", "cat")
	for element, code := range map[string]string{
		"<ETag/>": "PreconditionFailed", "<ETag> </ETag>": "PreconditionFailed", `<ETag>""</ETag>`: "PreconditionFailed",
		"<Size/>": "InvalidArgument", "<LastModifiedTime/>": "MalformedXML",
	} {
		g.expectCode(code, "POST", "/photos?delete", "<Delete><Object><Key>cat</Key>"+element+"</Object></Delete>")
	}
	for _, name := range []string{"If-None-Match", "X-Amz-If-Match-Last-Modified-Time", "X-Amz-If-Match-Size"} {
		g.expectCode("InvalidArgument", "DELETE", "/photos/cat", "", name, "")
	}
	g.expectCode("InvalidArgument", "PUT", "/photos/cat", "dog", "If-None-Match", "")
	uploadID := g.expectSuccess("POST", "/photos/cat?uploads", "").GetElement("UploadId")
	g.expectCode("NotImplemented", "DELETE", "/photos/cat?uploadId="+uploadID, "", "X-Amz-If-Match-Initiated-Time", "")
	g.expectContent("/photos/cat", "cat")
}

func TestAnonymousCreateBucketIsDenied(t *testing.T) {
	g := newBackend(t).newGateway()
	g.AccessKey = ""
	g.expectCode("AccessDenied", "PUT", "/videos", "")
	g.expectCode("AccessDenied", "PUT", "/photos", "")
}
