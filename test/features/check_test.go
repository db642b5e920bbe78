package features

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/history"
)

const (
	savedID    = "3,00000101781d80a074903b74"
	deletedID  = "3,00000201781d80a074903b74"
	expiringID = "4,00000101781d80a074903b74"
)

// namedRecord has a name for each event, by which a test edits it.
type namedRecord map[string]*Event

// newValidRecord returns a record that keeps every promise. Each event takes half a second, and they follow each other.
func newValidRecord() namedRecord {
	record, now := namedRecord{}, time.Second
	add := func(name string, e Event) {
		e.Start, e.End = now, now+time.Second/2
		record[name], now = &e, now+time.Second
	}
	for _, id := range []string{savedID, deletedID, expiringID} {
		add("assign "+id, Event{Kind: Assign, Subject: id, Status: 200})
		add("upload "+id, Event{Kind: Upload, Subject: id, Status: 201, Digest: id})
		add("read "+id, Event{Kind: Read, Subject: id, Status: 200, Digest: id})
	}
	add("delete", Event{Kind: Delete, Subject: deletedID, Status: 202})
	add("read deleted", Event{Kind: Read, Subject: deletedID, Status: 404})
	add("list saved", Event{Kind: ListFile, Subject: savedID, Status: 200})
	add("list deleted", Event{Kind: ListFile, Subject: deletedID, Status: 404})
	add("expiry", Event{Kind: Expire, Subject: expiringID})
	add("read expired", Event{Kind: Read, Subject: expiringID, Status: 404})
	add("read expired again", Event{Kind: Read, Subject: expiringID, Status: 404})
	add("bytes", Event{Kind: FindBytes, Subject: savedID, Status: 200})

	add("create object", Event{Kind: PutObject, Status: 200, ETag: "a", Digest: "a", Condition: "*"})
	add("refused creation", Event{Kind: PutObject, Status: 412, ETag: "b", Digest: "b", Condition: "*"})
	add("overwrite", Event{Kind: PutObject, Status: 200, ETag: "c", Digest: "c", Condition: "a"})
	add("refused overwrite", Event{Kind: PutObject, Status: 412, ETag: "d", Digest: "d", Condition: "a"})
	add("get", Event{Kind: GetObject, Status: 200, ETag: "c", Digest: "c"})
	add("failed put", Event{Kind: PutObject, Status: 503, NameIndex: 1, ETag: "e", Digest: "e"})
	add("listing", Event{Kind: ListObjects, Status: 200, ListedETags: objectETags{"c"}})
	add("later listing", Event{Kind: ListObjects, Status: 200, ListedETags: objectETags{"c", "e"}})
	add("completion", Event{Kind: CompleteUpload, Status: 200, UploadID: "1", ETag: "f-1", Digest: "f"})
	add("delete object", Event{Kind: DeleteObject, Status: 204})
	add("repeated completion", Event{Kind: CompleteUpload, Status: 200, UploadID: "1", ETag: "f-1", Digest: "f"})
	add("abort", Event{Kind: AbortUpload, Status: 204, UploadID: "2"})
	add("refused completion", Event{Kind: CompleteUpload, Status: 404, UploadID: "2", NameIndex: 2, ETag: "g-1", Digest: "g"})
	add("get deleted", Event{Kind: GetObject, Status: 404})
	add("get aborted", Event{Kind: GetObject, Status: 404, NameIndex: 2})

	add("patch", Event{Kind: PatchResumable, Status: 204, Offset: 5, Size: 5})
	add("head", Event{Kind: DescribeResumable, Status: 200, Offset: 5})
	add("last patch", Event{Kind: PatchResumable, Status: 204, Offset: 9, Size: 9, FileID: savedID})
	add("last head", Event{Kind: DescribeResumable, Status: 200, Offset: 9, FileID: savedID})
	add("termination", Event{Kind: TerminateResumable, Status: 204})
	add("head terminated", Event{Kind: DescribeResumable, Status: 404})

	add("access", Event{Kind: Authenticate, Status: 200})
	add("failed revocation", Event{Kind: Revoke})
	add("undecided access", Event{Kind: Authenticate, Status: 200})
	add("revocation", Event{Kind: Revoke, Status: 200})
	add("revoked access", Event{Kind: Authenticate, Status: 401})
	add("service", Event{Kind: RequireService, Status: 200})
	add("leaks", Event{Kind: CountLeaks, Status: 200})
	return record
}

func (r namedRecord) check() *Report {
	var events []Event
	for _, e := range r {
		events = append(events, *e)
	}
	return CheckRecord(events)
}

func (r namedRecord) serveAfterExpiry() {
	delete(r, "read expired again")
	read := r["read expired"]
	read.Status, read.Start, read.End = 200, read.Start+maxExpiryDelay, read.End+maxExpiryDelay
}

func TestValidRecordPasses(t *testing.T) {
	report := newValidRecord().check()
	require.Empty(t, report.ListViolations(), "%v", report)
	untested := report.ListUntestedResponses()
	require.Contains(t, untested, "tus patch: 409")
	require.False(t, slices.Contains(untested, "tus patch: 204"))
}

func TestOutageDelaysAnExpiry(t *testing.T) {
	record := newValidRecord()
	record.serveAfterExpiry()
	record["outage"] = &Event{Kind: Outage, End: record["read expired"].Start}
	require.Empty(t, record.check().ListViolations())
}

func TestPlantedViolationsAreFound(t *testing.T) {
	setStatus := func(name string, status int) func(namedRecord) {
		return func(r namedRecord) { r[name].Status = status }
	}
	for _, test := range []struct {
		name     string
		expected history.ViolationKind
		edit     func(namedRecord)
	}{
		{"saved file gets 404", history.LostFile, setStatus("read "+deletedID, 404)},
		{"saved file is not listed", history.LostFile, setStatus("list saved", 404)},
		{"file has other bytes", history.WrongContent, func(r namedRecord) { r["read "+savedID].Digest = "other" }},
		{"id is assigned twice", history.DuplicateFileID, func(r namedRecord) { r["assign "+deletedID].Subject = savedID }},
		{"assign returns no id", history.UnexpectedAnswer, func(r namedRecord) { r["assign "+savedID].Subject = "" }},
		{"deleted file is served", history.ReappearedFile, setStatus("read deleted", 200)},
		{"deleted file is listed", history.ReappearedFile, setStatus("list deleted", 200)},
		{"deleted file is on a disk", UnerasedFile, func(r namedRecord) { r["bytes"].Subject = deletedID }},
		{"expired file is on a disk", UnerasedFile, func(r namedRecord) { r["bytes"].Subject = expiringID }},
		{"file expires early", history.LostFile, setStatus("read "+expiringID, 404)},
		{"file expires late", LateExpiry, namedRecord.serveAfterExpiry},
		{"expired file returns", history.ReappearedFile, setStatus("read expired again", 200)},
		{"valid read token is refused", history.UnexpectedAnswer, setStatus("read "+savedID, 401)},
		{"read gets 500", history.UnexpectedAnswer, setStatus("read "+savedID, 500)},

		{"get is stale", NonlinearObjects, func(r namedRecord) { r["get"].ETag, r["get"].Digest = "a", "a" }},
		{"object is lost", NonlinearObjects, func(r namedRecord) { r["get"].Status, r["get"].ETag, r["get"].Digest = 404, "", "" }},
		{"object has other bytes", history.WrongContent, func(r namedRecord) { r["get"].Digest = "a" }},
		{"listing is stale", NonlinearObjects, func(r namedRecord) { r["listing"].ListedETags[0] = "a" }},
		{"failed put appears and vanishes", NonlinearObjects, func(r namedRecord) { r["listing"].ListedETags[1], r["later listing"].ListedETags[1] = "e", "" }},
		{"If-None-Match is ignored", NonlinearObjects, func(r namedRecord) {
			r["refused creation"].Status, r["refused creation"].ETag, r["refused creation"].Digest = 200, "a", "a"
		}},
		{"If-Match is ignored", NonlinearObjects, func(r namedRecord) { r["refused overwrite"].Status, r["get"].ETag, r["get"].Digest = 200, "d", "d" }},
		{"true condition is refused", NonlinearObjects, func(r namedRecord) { r["refused overwrite"].Condition = "c" }},
		{"repeated completion writes", NonlinearObjects, func(r namedRecord) {
			r["get deleted"].Status, r["get deleted"].ETag, r["get deleted"].Digest = 200, "f-1", "f"
		}},
		{"refused completion writes", NonlinearObjects, func(r namedRecord) {
			r["get aborted"].Status, r["get aborted"].ETag, r["get aborted"].Digest = 200, "g-1", "g"
		}},
		{"aborted upload is completed", AbortedCompletion, setStatus("refused completion", 200)},

		{"tus offset decreases", WrongOffset, func(r namedRecord) { r["head"].Offset = 4 }},
		{"tus offset exceeds the sent bytes", WrongOffset, func(r namedRecord) { r["head"].Offset = 6 }},
		{"tus upload is lost", LostResumable, setStatus("head", 404)},
		{"finished tus upload with a live file is lost", LostResumable, setStatus("last head", 404)},
		{"tus upload has two ids", ChangedFileID, func(r namedRecord) { r["last head"].FileID = deletedID }},
		{"finished tus upload has no id", ChangedFileID, func(r namedRecord) { r["last head"].FileID = "" }},
		{"terminated tus upload returns", ReappearedUpload, func(r namedRecord) {
			r["head terminated"].Status, r["head terminated"].Offset, r["head terminated"].FileID = 200, 9, savedID
		}},

		{"revoked credential works", history.UnauthorizedAccess, setStatus("revoked access", 200)},
		{"valid credential is refused", RefusedCredential, setStatus("access", 401)},
		{"tolerated fault stops the service", UnavailableService, setStatus("service", 0)},
		{"file remains", LeakedFile, func(r namedRecord) { r["leaks"].Size = 1 }},
		{"index audit fails", LeakedFile, setStatus("leaks", 0)},
	} {
		t.Run(test.name, func(t *testing.T) {
			record := newValidRecord()
			test.edit(record)
			report := record.check()
			require.Equal(t, []history.ViolationKind{test.expected}, report.ListViolations(), "%v", report)
		})
	}
}

func TestFinishedTusUploadMayGet404AfterTheDeleteOfItsFile(t *testing.T) {
	record := newValidRecord()
	record["last patch"].FileID, record["last head"].FileID, record["last head"].Status = deletedID, "", 404
	require.Empty(t, record.check().ListViolations())
}
