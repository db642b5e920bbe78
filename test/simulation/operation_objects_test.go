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
	operation{name: "put an object", weight: 6, needsIndex: true, run: func(s *simulation) bool {
		p, body := s.selectPrefix(), s.newContent()
		call := objectCall{kind: putCall, nameIndex: s.random.IntN(namesPerPrefix), eTag: fmt.Sprintf(`"%x"`, md5.Sum(body.getBytes()))}
		call.condition = drawElement(s, []http.Header{nil, nil, {"If-None-Match": {"*"}}, {"If-Match": {p.lastETags[call.nameIndex]}}})
		s.index.contentsByETag[call.eTag] = body
		call.reply = s.sendS3(http.MethodPut, p.formatName(call.nameIndex), call.condition, body.getBytes())
		return p.recordCall(call)
	}},
	operation{name: "get an object", weight: 4, needsIndex: true, run: func(s *simulation) bool {
		return s.getObject(s.selectPrefix(), s.random.IntN(namesPerPrefix)).isSuccess()
	}},
	operation{name: "delete an object", weight: 1, needsIndex: true, run: func(s *simulation) bool {
		p, nameIndex := s.selectPrefix(), s.random.IntN(namesPerPrefix)
		return p.recordCall(objectCall{kind: putCall, nameIndex: nameIndex, reply: s.sendS3(http.MethodDelete, p.formatName(nameIndex), nil, nil)})
	}},
	operation{name: "list objects", weight: 2, needsIndex: true, run: func(s *simulation) bool { return s.listObjects(s.selectPrefix()) }},
	operation{name: "race in a multipart upload", weight: 2, needsIndex: true, run: raceInMultipartUpload},
)

func (s *simulation) getObject(p *objectPrefix, nameIndex int) s3Reply {
	call := objectCall{kind: getCall, nameIndex: nameIndex, reply: s.sendS3(http.MethodGet, p.formatName(nameIndex), nil, nil)}
	if call.reply.isSuccess() {
		call.eTag = call.reply.eTag
		if expected := s.index.contentsByETag[call.eTag]; expected == nil || !bytes.Equal(expected.getBytes(), call.reply.body) {
			s.failf("Objects: %v has %d bytes that are not %v", call.reply, len(call.reply.body), expected)
		}
	}
	p.recordCall(call)
	return call.reply
}

func (s *simulation) listObjects(p *objectPrefix) bool {
	call := objectCall{kind: listCall, reply: s.sendS3(http.MethodGet, "?prefix="+p.text, nil, nil)}
	if call.reply.isSuccess() {
		var listing struct{ Contents []struct{ Key, ETag string } }
		require.NoError(s.t, xml.Unmarshal(call.reply.body, &listing))
		for _, entry := range listing.Contents {
			call.listedETags[entry.Key[len(p.text)]-'0'] = entry.ETag
		}
	}
	return p.recordCall(call)
}

// raceInMultipartUpload completes an upload while it may be aborted, or its part replaced.
func raceInMultipartUpload(s *simulation) bool {
	p, nameIndex, body := s.selectPrefix(), s.random.IntN(namesPerPrefix), s.newContent()
	creation := s.sendS3(http.MethodPost, p.formatName(nameIndex)+"?uploads", nil, nil)
	if !creation.isSuccess() {
		return false
	}
	var upload struct {
		ID string `xml:"UploadId"`
	}
	require.NoError(s.t, xml.Unmarshal(creation.body, &upload))
	uploadPath, partPath := p.formatName(nameIndex)+"?uploadId="+upload.ID, p.formatName(nameIndex)+"?partNumber=1&uploadId="+upload.ID
	s.index.openUploadIDs[upload.ID] = true
	s.sendS3(http.MethodPut, partPath, nil, body.getBytes())
	defer s.waitForTasks(s.startTask(func() {
		if s.sleepUpTo(50 * time.Millisecond); s.drawOneIn(2) {
			if s.sendS3(http.MethodDelete, uploadPath, nil, nil).isSuccess() {
				delete(s.index.openUploadIDs, upload.ID)
			}
		} else {
			s.sendS3(http.MethodPut, partPath, nil, s.newContent().getBytes())
		}
	}))
	s.sleepUpTo(50 * time.Millisecond)
	partSum := md5.Sum(body.getBytes())
	call := objectCall{kind: putCall, nameIndex: nameIndex, eTag: fmt.Sprintf(`"%x-1"`, md5.Sum(partSum[:]))}
	p.contentETags[call.eTag] = fmt.Sprintf(`"%x"`, partSum)
	s.index.contentsByETag[call.eTag], s.index.contentsByETag[p.contentETags[call.eTag]] = body, body
	call.reply = s.sendS3(http.MethodPost, uploadPath, nil,
		fmt.Appendf(nil, `<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"%x"</ETag></Part></CompleteMultipartUpload>`, partSum))
	if call.reply.isSuccess() {
		delete(s.index.openUploadIDs, upload.ID)
	}
	// A refused completion is left out of the history, so no read may return its content.
	return (call.reply.isSuccess() || call.reply.isIndefinite()) && p.recordCall(call)
}
