package frontdoor

import (
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestRequests(t *testing.T) {
	t.Parallel()
	d := newDeployment(t).start(t)
	d.runOnBothRoutes(t, "sizes", testSizes)
	d.runOnBothRoutes(t, "parameters", testParameters)
	d.runOnBothRoutes(t, "names", testNames)
	d.runOnBothRoutes(t, "stored types", testStoredTypes)
	d.runOnBothRoutes(t, "form as content", testFormAsContent)
	d.runOnBothRoutes(t, "detected types", testDetectedTypes)
	d.runOnBothRoutes(t, "short ids", testIDWithoutLeadingZeros)
	d.runOnBothRoutes(t, "ranges", testRanges)
	d.runOnBothRoutes(t, "ranges outlast a delete", testRangesOutlastADelete)
	d.runOnBothRoutes(t, "error codes", testErrorCodes)
	d.runOnBothRoutes(t, "early replies", testEarlyReplies)
	d.runOnBothRoutes(t, "conditional delete", testConditionalDelete)
	d.runOnBothRoutes(t, "long range", testRangeBeyond63Bits)
	d.runOnBothRoutes(t, "token limits", testTokenLimits)
	d.runOnBothRoutes(t, "assign scope", testAssignScope)
	t.Run("slow upload", d.testSlowUploadReachesReplica)
	t.Run("submit", d.testSubmit)
	t.Run("redirects", d.testRedirects)
	t.Run("lending", d.testLending)
}

func testSizes(c caller) {
	for _, size := range []int{0, smallSize, 256 << 10, photoSize, videoSize} {
		content := makeContent(size)
		for _, f := range []file{
			c.save(content), c.save(content, "Transfer-Encoding", "chunked"), c.save(formatForm("a.bin", content), formHeaders...),
		} {
			f.get().expectContent(200, content)
			require.EqualValues(c.t, size, c.send("HEAD", f.getURL(), "").expect(200, "").ContentLength)
			c.send("GET", "/dir/lookup?fileId="+f.FID, "").expect(200, f.URL)
			f.delete(c.Token).expect(202, `"size"`)
			c.send("GET", "/dir/lookup?fileId="+f.FID, "").expectCode(404, "not_found")
		}
	}
}

func testParameters(c caller) {
	for _, size := range []int{smallSize, photoSize} {
		f := c.assign("")
		f.withID(f.FID+"?ts=1500000000").put(makeContent(size)).expect(201, "")
		require.Equal(c.t, "Fri, 14 Jul 2017 02:40:00 GMT", f.get().Header.Get("Last-Modified"))
	}
	for _, timestamp := range []string{"0", "-5", "abc", "1500000000000"} {
		f, startTime := c.assign(""), time.Now().Truncate(time.Second)
		f.withID(f.FID+"?ts="+timestamp).put("x").expect(201, "")
		modifiedAt, err := http.ParseTime(f.get().Header.Get("Last-Modified"))
		require.NoError(c.t, err)
		require.WithinRange(c.t, modifiedAt, startTime, time.Now())
	}
	for _, replication := range []string{"", "002", "020", "200", "011", "101", "110", "2", "11"} {
		c.assign("?count=0&collection=&ttl=0&dataCenter=DefaultDataCenter&rack=DefaultRack&disk=hdd&preallocate=0&replication=" + replication)
	}
	for _, parameter := range []string{"replication=001", "replication=111", "ttl=3x", "disk=ssd", "count=256"} {
		name, _, _ := strings.Cut(parameter, "=")
		c.send("GET", "/dir/assign?"+parameter, "", bearer(c.Token)...).expect(400, name)
	}
}

func testNames(c caller) {
	for sent, expected := range map[string]string{
		"\"caf\xe9.jpg\"":                     "café.jpg",
		`"café.jpg"`:                          "café.jpg",
		`café.jpg`:                            "café.jpg",
		`"C:\album\a.jpg"`:                    "a.jpg",
		`"C:\\album\\a.jpg"`:                  "a.jpg",
		`"C:\album\(1).jpg"`:                  "(1).jpg",
		`"\\server\share\a.jpg"`:              "a.jpg",
		`a b.jpg`:                             "a b.jpg",
		`"5" tall.jpg"`:                       `5" tall.jpg`,
		`a; filename*=utf-8''a%0d%0aX%3a%20b`: "a__X: b",
		strings.Repeat("é", 700) + ".jpeg":    strings.Repeat("é", 509) + ".jpeg",
	} {
		for _, f := range []file{
			c.save(formatForm(sent, "x"), formHeaders...),
			c.save(makeContent(photoSize), "Content-Disposition", "attachment; filename="+sent),
		} {
			_, parameters, err := mime.ParseMediaType(f.get().Header.Get("Content-Disposition"))
			require.NoError(c.t, err, sent)
			require.Equal(c.t, expected, parameters["filename"])
		}
	}
}

func testStoredTypes(c caller) {
	const page, detected = "<html><script>alert(1)</script>", "text/html; charset=utf-8"
	for _, test := range []struct{ sent, served, policy string }{
		{"video/webm;codecs=vp8,opus", "video/webm;codecs=vp8,opus", ""},
		{"Video/X-Matroska", "Video/X-Matroska", ""},
		{"image/jpeg; name=caf\xe9", "image/jpeg", ""},
		{"image/jpeg; name=" + strings.Repeat("a", 300), "image/jpeg", ""},
		{"image/SVG+XML", "image/SVG+XML", "sandbox"},
		{"image/png;a=b,text/html", "image/png;a=b,text/html", "sandbox"},
		{"image/png,text/html", detected, "sandbox"},
		{"image/*", detected, "sandbox"},
		{"jpeg", detected, "sandbox"},
	} {
		header := c.save(formatForm("a\r\nContent-Type: "+test.sent, page), formHeaders...).get().expectContent(200, page).Header
		require.Equal(c.t, test.served, header.Get("Content-Type"))
		require.Equal(c.t, test.policy, header.Get("Content-Security-Policy"), test.sent)
	}
}

func testFormAsContent(c caller) {
	const contentType = "multipart/form-data; boundary=INNER"
	for _, size := range []int{smallSize, photoSize} {
		content := strings.ReplaceAll(formatForm("inner.bin", makeContent(size)), "BOUNDARY", "INNER")
		for _, name := range []string{"request.txt", `""`} {
			saved := c.save(formatForm(name+"\r\nContent-Type: "+contentType, content), formHeaders...)
			require.Equal(c.t, contentType, saved.get().expectContent(200, content).Header.Get("Content-Type"))
		}
	}
}

// The files of testdata were rendered by ffmpeg and heif-enc from ffmpeg's testsrc2 and sine sources.
func testDetectedTypes(c caller) {
	for name, expected := range map[string]string{
		"photo.heic": "image/heic", "video.mov": "video/quicktime", "video.webm": "video/webm", "video.3gp": "video/3gpp", "audio.flac": "audio/flac",
		"video.mkv": "video/matroska",
	} {
		content := readFile(c.t, "testdata/"+name)
		for _, f := range []file{c.save(content), c.save(formatForm(strings.ToUpper(name), content), formHeaders...)} {
			require.Equal(c.t, expected, f.get().expectContent(200, content).Header.Get("Content-Type"))
			require.Equal(c.t, expected, f.get("Range", "bytes=0-1").expectContent(206, content[:2]).Header.Get("Content-Type"))
			require.Equal(c.t, expected, f.get("Range", "bytes=100-").expectContent(206, content[100:]).Header.Get("Content-Type"))
		}
	}
}

func testIDWithoutLeadingZeros(c caller) {
	f := c.assign("")
	short := f.withID(regexp.MustCompile(",(00)+").ReplaceAllString(f.FID, ","))
	require.NotEqual(c.t, f.FID, short.FID)
	short.put("x").expect(201, f.FID)
	short.get().expectContent(200, "x")
	c.send("GET", "/dir/lookup?fileId="+short.FID, "").expect(200, "")
	short.delete(c.Token).expect(202, "")
	f.get().expect(404, "deleted")
}

func testRanges(c caller) {
	content := makeContent(2 << 20)
	f := c.save(content)
	for header, expected := range map[string]string{
		"bytes=2-5": content[2:6], "bytes=-4": content[len(content)-4:], "Bytes=7-": content[7:], "bytes=0-0,-0": content[:1],
		"bytes=1000000-9223372036854775807": content[1000000:], "bytes=-1000000": content[len(content)-1000000:],
	} {
		f.get("Range", header).expectContent(206, expected)
	}
	for _, header := range []string{"bytes=-0", "bytes= -00", "bytes=2097152-", "bytes=3000000-4000000", "bytes=5-2"} {
		require.Equal(c.t, "bytes */2097152", f.get("Range", header).expectCode(416, "invalid_range").Header.Get("Content-Range"))
	}
	etag := f.get("Range", "items=0-1").expectContent(200, content).Header.Get("Etag")
	f.get("Range", "bytes=2-5", "If-Range", `"0"`).expectContent(200, content)
	f.get("If-None-Match", `"0"`).expectContent(200, content)
	f.get("If-None-Match", etag).expectContent(304, "")
	f.get("If-Match", `"0"`).expectCode(412, "precondition_failed")
	c.save("").get("Range", "bytes=-5").expectContent(200, "")

	response := f.get("Range", "bytes=1000000-1999999,4-5").expect(206, "")
	_, parameters, err := mime.ParseMediaType(response.Header.Get("Content-Type"))
	require.NoError(c.t, err)
	parts := multipart.NewReader(strings.NewReader(response.body), parameters["boundary"])
	for _, expected := range []string{content[1000000:2000000], content[4:6]} {
		part, err := parts.NextPart()
		require.NoError(c.t, err)
		actual, err := io.ReadAll(part)
		require.NoError(c.t, err)
		require.True(c.t, expected == string(actual))
	}
}

func testErrorCodes(c caller) {
	for _, size := range []int{smallSize, photoSize, videoSize} {
		f, content := c.assign(""), makeContent(size)
		f.put(content, "Content-MD5", "1B2M2Y8AsgTpgAmY7PhCfg==").expectCode(400, "invalid_argument")
		c.send("PUT", f.getURL(), content, bearer("wrong")...).expectCode(401, "unauthenticated")
		c.send("PUT", f.getURL(), content, bearer(c.assign("").Auth)...).expectCode(403, "permission_denied")
		f.get().expectCode(404, "not_found")
		f.put("x").expect(201, "")
		f.put(content).expectCode(409, "conflict")
		f.delete(c.Token).expect(202, "")
		f.put(content).expectCode(410, "deleted")
		c.send("PATCH", f.getURL(), "").expectCode(405, "method_not_allowed")
	}
	c.assign("").put(formatForm("a\r\nX: "+strings.Repeat("a", 30_000), "x"), formHeaders...).expect(413, "headers of a part")
}

func testEarlyReplies(c caller) {
	f := c.assign("")
	headers := "Authorization: Bearer " + f.Auth + "\r\nContent-Length: 1000000000\r\n"
	c.receiveReply(c.beginRequest("PUT", f.getURL(), headers)).expectCode(507, "no_space")
	conn := c.beginRequest("POST", f.getURL(), headers+strings.Join(formHeaders, ": ")+"\r\n")
	_, err := io.WriteString(conn, formatForm("a.mp4", makeContent(2000))[:1000])
	require.NoError(c.t, err)
	c.receiveReply(conn).expectCode(507, "no_space")

	// This client writes its whole body, slowly, before it reads.
	const chunkCount = 4
	chunk := makeContent(videoSize / chunkCount)
	conn = c.beginRequest("PUT", f.getURL(), fmt.Sprintf("Authorization: Bearer wrong\r\nContent-Length: %d\r\n", videoSize))
	for range chunkCount {
		time.Sleep(250 * time.Millisecond)
		_, err := io.WriteString(conn, chunk)
		require.NoError(c.t, err)
	}
	c.receiveReply(conn).expectCode(401, "unauthenticated")
}

// Only a replica can refuse a forged id, so the refusal shows that it learned of the upload before the body's end.
func (d *deployment) testSlowUploadReachesReplica(t *testing.T) {
	c := d.connectToGateway(t)
	f := c.assign("")
	conn := c.beginRequest("PUT", f.withID(f.FID[:len(f.FID)-8]+"00000000").getURL(), "Content-Length: 100000\r\n")
	var writer sync.WaitGroup
	defer writer.Wait()
	defer conn.Close()
	writer.Go(func() {
		for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = io.WriteString(conn, "x")
		}
	})
	c.receiveReply(conn).expect(400, "signature")
}

func (d *deployment) testSubmit(t *testing.T) {
	for _, node := range []*cluster.Node{d.MetadataNodes[1], d.VolumeServers[1], d.gateway} {
		c := d.connect(t, node.URL(""))
		for _, size := range []int{smallSize, videoSize} {
			content := makeContent(size)
			form := formatForm("a.jpg", content)
			saved := c.send("POST", "/submit", form, bearer(d.Token, formHeaders...)...).expect(201, `"fileName":"a.jpg"`).decode()
			c.send("GET", c.scheme+saved.FileURL, "").expectContent(200, content)
			c.send("POST", "/submit", form[:len(form)-20], bearer(d.Token, formHeaders...)...).expect(400, "truncated")
		}
		c.send("POST", "/submit", "x", bearer("wrong")...).expectCode(401, "unauthenticated")
		c.send("POST", "/submit?contentType=image/*", "x", bearer(d.Token)...).expect(400, "contentType")
		c.send("GET", "/submit", "").expectCode(405, "method_not_allowed")
	}
}

func testConditionalDelete(c caller) {
	f := c.save("x")
	etag := f.get().Header.Get("Etag")
	for _, condition := range [][]string{{"If-Match", `"other"`}, {"If-None-Match", etag}, {"If-Unmodified-Since", "Sat, 01 Jan 2000 00:00:00 GMT"},
		{"If-Unmodified-Since", "Sat, 1 Jan 2000 00:00:00 -0000"}, {"If-Unmodified-Since", "2000-01-01T00:00:00Z"},
		{"If-Match", ""}, {"If-Match", `"*"`}, {"If-Match", "W/" + etag}, {"If-None-Match", strings.Trim(etag, `"`)}, {"If-None-Match", `"other", W/` + etag}} {
		c.send("DELETE", f.getURL(), "", bearer(c.Token, condition...)...).expectCode(412, "precondition_failed")
	}
	for _, condition := range [][]string{{"If-Unmodified-Since", "yesterday"}, {"If-Unmodified-Since", ""}, {"If-None-Match", ""}, {"If-None-Match", `"other" ` + etag}} {
		c.send("DELETE", f.getURL(), "", bearer(c.Token, condition...)...).expect(400, condition[0])
	}
	for _, condition := range [][]string{{"If-Unmodified-Since", "2999-01-01T00:00:00Z"}, {"If-None-Match", `"other", W/"another"`}, {"If-Match", "*"}, {"If-Match", strings.Trim(etag, `"`)}} {
		c.send("DELETE", c.save("x").getURL(), "", bearer(c.Token, condition...)...).expect(202, "")
	}
	f.get().expectContent(200, "x")
	for range 2 {
		c.send("DELETE", f.getURL(), "", bearer(c.Token, "If-Match", etag)...).expect(202, "")
		f.get().expect(404, "")
	}
	// A delete of an unused id could commit after its upload, whose file no condition was checked against.
	unused := c.assign("")
	for _, condition := range [][]string{{"If-Match", `"other"`}, {"If-None-Match", "*"}} {
		c.send("DELETE", unused.getURL(), "", bearer(c.Token, condition...)...).expect(404, "never saved")
	}
	unused.put("x").expect(201, "")
	unused.get().expectContent(200, "x")
}

func testRangeBeyond63Bits(c caller) {
	f := c.save("photo")
	f.get("Range", "bytes=1-18446744073709551615").expectContent(206, "hoto")
	f.get("Range", "bytes=-18446744073709551615").expectContent(206, "photo")
}
