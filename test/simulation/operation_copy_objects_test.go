package simulation

import (
	"bytes"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"
)

var _ = register(&operations,
	operation{name: "copy an object whose source is deleted", weight: 1, needsIndex: true, run: copyDeletedObject},
	operation{name: "copy an object onto itself", weight: 2, needsIndex: true, run: copyObjectOntoItself},
)

// copyDeletedObject is a put in the history. The source has a name of its own, so its content is known.
func copyDeletedObject(s *simulation) bool {
	p, body := s.selectPrefix(), s.newContent()
	sum := md5.Sum(body.getBytes())
	source := fmt.Sprintf("source-%s%d", p.text, p.requestCount)
	call := objectCall{kind: putCall, nameIndex: s.random.IntN(namesPerPrefix), eTag: fmt.Sprintf(`"%x"`, sum)}
	s.index.contentsByETag[call.eTag] = body
	if !s.sendS3(http.MethodPut, source, nil, body.getBytes()).isSuccess() {
		return false
	}
	defer s.waitForTasks(s.startTask(func() {
		s.sleepUpTo(50 * time.Millisecond)
		s.sendS3(http.MethodDelete, source, nil, nil)
	}))
	call.reply = s.sendCopy(source, p.formatName(call.nameIndex))
	// A copy that missed its source is left out of the history, so no read may return its content.
	return call.reply.status != http.StatusNotFound && p.recordCall(call)
}

// copyObjectOntoItself changes no content in the history, since it must never undo a concurrent write.
func copyObjectOntoItself(s *simulation) bool {
	p, nameIndex := s.selectPrefix(), s.random.IntN(namesPerPrefix)
	reply := s.sendCopy(p.formatName(nameIndex), p.formatName(nameIndex))
	return p.recordCall(objectCall{kind: selfCopyCall, nameIndex: nameIndex, eTag: reply.eTag, reply: reply})
}

// sendCopy takes the outcome from the body, which can have an error after the status 200.
func (s *simulation) sendCopy(source, target string) s3Reply {
	reply := s.sendS3(http.MethodPut, target, http.Header{"X-Amz-Copy-Source": {bucketName + "/" + source}, "X-Amz-Metadata-Directive": {"REPLACE"}}, nil)
	if reply.isSuccess() && bytes.Contains(reply.body, []byte("<Error>")) {
		reply.status = http.StatusServiceUnavailable
	} else if reply.isSuccess() {
		var result struct{ ETag string }
		require.NoError(s.t, xml.Unmarshal(reply.body, &result))
		reply.eTag = result.ETag
	}
	return reply
}
