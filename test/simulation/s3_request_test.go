package simulation

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const (
	s3AccessKey = "simulated"
	s3Secret    = "simulated-secret"
	bucketName  = "photos"
)

// s3Reply has the status 0 after a transport error.
type s3Reply struct {
	request            string
	status             int
	eTag               string
	body               []byte
	startTime, endTime time.Duration
}

func (r s3Reply) String() string {
	text := fmt.Sprintf("%.4f to %.4f %s: %d %s", r.startTime.Seconds(), r.endTime.Seconds(), r.request, r.status, r.eTag)
	if !r.isSuccess() {
		text += strings.ReplaceAll(string(r.body), "\n", "")
	}
	return text
}

func (r s3Reply) isSuccess() bool { return r.status/100 == 2 }

// isIndefinite reports whether the request may take effect at any later time.
func (r s3Reply) isIndefinite() bool {
	return r.status == 0 || r.status == http.StatusServiceUnavailable
}

// isRefused reports that the request had no effect, because the disks are full or the gateway has a wrong clock.
func (r s3Reply) isRefused() bool {
	return r.status == http.StatusInsufficientStorage || r.status == http.StatusForbidden && bytes.Contains(r.body, []byte("RequestTimeTooSkewed"))
}

// sendS3 sends a request with a version 2 signature to any gateway. path follows the bucket, and has its parameters in ascending order.
func (s *simulation) sendS3(method, path string, header http.Header, body []byte) s3Reply {
	resource := "/" + bucketName + "/" + path
	request, err := http.NewRequest(method, "http://"+drawElement(s, s3Addresses)+resource, bytes.NewReader(body))
	require.NoError(s.t, err)
	maps.Copy(request.Header, header)
	date, mac := time.Now().UTC().Format(http.TimeFormat), hmac.New(sha1.New, []byte(s3Secret))
	signedResource, _, _ := strings.Cut(resource, "?prefix=")
	fmt.Fprintf(mac, "%s\n\n\n%s\n", method, date)
	for _, name := range slices.Sorted(maps.Keys(header)) {
		if strings.HasPrefix(name, "X-Amz-") {
			fmt.Fprintf(mac, "%s:%s\n", strings.ToLower(name), header.Get(name))
		}
	}
	fmt.Fprint(mac, signedResource)
	request.Header.Set("Date", date)
	request.Header.Set("Authorization", "AWS "+s3AccessKey+":"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))

	reply := s3Reply{request: fmt.Sprint(method, " ", request.URL, " ", header), startTime: harness.GetElapsed()}
	s.runUnlocked(func() {
		response, err := s.httpClient.Do(request)
		if err == nil {
			defer response.Body.Close()
			reply.status, reply.eTag = response.StatusCode, response.Header.Get("ETag")
			reply.body, err = io.ReadAll(response.Body)
		}
		if err != nil {
			reply.status, reply.body = 0, []byte(err.Error())
		}
	})
	reply.endTime = harness.GetElapsed()
	fmt.Fprint(s.trace, reply.endTime, reply.status, reply.eTag)
	if *showsAnswers {
		fmt.Fprintln(s.t.Output(), reply)
	}
	if isDueToFault := reply.isIndefinite() || reply.isRefused(); isDueToFault && s.round.severity == tolerated || !isDueToFault && reply.status >= http.StatusInternalServerError {
		s.failf("Objects: an S3 request failed in a round that is %s: %v", s.round.severity, reply)
	}
	return reply
}
