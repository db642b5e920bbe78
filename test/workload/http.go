package workload

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"mime/multipart"
	"net/http"
	"strconv"

	"github.com/mosaic-lens/smalti/test/history"
)

const submitPath = "/submit"

// The statuses that the HTTP interface allows for each request, besides 503.
var (
	submitOutcomes = map[int]history.Outcome{http.StatusCreated: history.OK, http.StatusInsufficientStorage: history.Failed}
	lookupOutcomes = map[int]history.Outcome{http.StatusOK: history.OK, http.StatusNotFound: history.NotFound}
	uploadOutcomes = map[int]history.Outcome{
		http.StatusCreated: history.OK, http.StatusConflict: history.Conflict, http.StatusGone: history.Gone,
		http.StatusInsufficientStorage: history.Failed, http.StatusTemporaryRedirect: history.Redirected,
		http.StatusUnauthorized: history.Failed, // the upload token has expired
	}
	readOutcomes = map[int]history.Outcome{
		http.StatusOK: history.OK, http.StatusPartialContent: history.OK, http.StatusNotModified: history.OK,
		http.StatusNotFound: history.NotFound, http.StatusTemporaryRedirect: history.Redirected,
	}
	deleteOutcomes = map[int]history.Outcome{
		http.StatusAccepted: history.OK, http.StatusNotFound: history.NotFound, http.StatusTemporaryRedirect: history.Redirected,
	}
)

type location struct {
	URL string `json:"url"`
}

// describeReplicas returns the addresses of locations and their ReplicaSet.
func (d *httpDriver) describeReplicas(locations []location) (addresses []string, set history.ReplicaSet, err error) {
	if len(locations) == 0 {
		return nil, set, errors.New("the answer has no locations")
	}
	if len(locations) > len(set) {
		return nil, set, fmt.Errorf("the answer has %d locations", len(locations))
	}
	for i, location := range locations {
		addresses = append(addresses, location.URL)
		if d.gateway != "" && location.URL != d.gateway {
			return nil, set, fmt.Errorf("the gateway names the location %s", location.URL)
		}
		if d.gateway == "" && !d.omitsReplicas {
			set[i] = d.recorder.IdentifyNode(location.URL)
		}
	}
	return addresses, set, nil
}

// assign returns count new files and their replicas, or nothing on failure.
func (d *httpDriver) assign(address string, count int) (files []*file, replicas []string) {
	outcome := d.send(address, exchange{
		operation: history.Operation{Kind: history.Assign},
		method:    http.MethodPost, path: "/dir/assign?count=" + strconv.Itoa(count), outcomes: d.assignOutcomes,
		parseSuccess: func(operation *history.Operation, _ *http.Response, body []byte) (err error) {
			var answer struct {
				FileID   string     `json:"fid"`
				FileIDs  []string   `json:"fids"`
				URL      string     `json:"url"`
				Token    string     `json:"auth"`
				Count    int        `json:"count"`
				Replicas []location `json:"replicas"`
			}
			if err := json.Unmarshal(body, &answer); err != nil {
				return err
			}
			if answer.Count != count {
				return fmt.Errorf("count is %d, expected %d", answer.Count, count)
			}
			if answer.FileIDs == nil || count%2 == 1 && answer.FileID != answer.FileIDs[0] { // With a shared signature, both spellings must work.
				answer.FileIDs = listSuffixedIDs(answer.FileID, count)
			}
			if files, err = parseBatch(answer.FileIDs, count); err != nil {
				return err
			}
			for _, f := range files {
				f.uploadToken = answer.Token
			}
			operation.Volume, operation.Key, operation.Count = files[0].volume, files[0].key, uint16(count)
			replicas, operation.Replicas, err = d.describeReplicas(append(answer.Replicas, location{answer.URL}))
			return err
		},
	})
	if outcome != history.OK {
		return nil, nil
	}
	return files, replicas
}

func listSuffixedIDs(firstID string, count int) []string {
	ids := []string{firstID}
	for i := 1; i < count; i++ {
		ids = append(ids, firstID+"_"+strconv.Itoa(i))
	}
	return ids
}

// parseBatch requires count ids with consecutive keys, as the history records them.
func parseBatch(ids []string, count int) ([]*file, error) {
	if len(ids) != count {
		return nil, fmt.Errorf("fids has %d ids, expected %d", len(ids), count)
	}
	files := make([]*file, count)
	for i, id := range ids {
		var err error
		if files[i], err = parseFile(id); err != nil {
			return nil, err
		}
		if files[i].volume != files[0].volume || files[i].key != files[0].key+uint64(i) {
			return nil, fmt.Errorf("id %d of the batch %s is %s", i, ids[0], id)
		}
	}
	return files, nil
}

// lookUp performs a LookupFile or a LookupVolume.
func (d *httpDriver) lookUp(address string, f *file, kind history.Kind) (outcome history.Outcome, replicas []string) {
	query := "fileId=" + f.id
	if kind == history.LookupVolume {
		query = fmt.Sprintf("volumeId=%d", f.volume)
	}
	outcome = d.send(address, exchange{
		operation: f.newOperation(kind),
		method:    http.MethodGet, path: "/dir/lookup?" + query, outcomes: lookupOutcomes,
		parseSuccess: func(operation *history.Operation, _ *http.Response, body []byte) (err error) {
			var answer struct {
				Locations []location `json:"locations"`
			}
			if err := json.Unmarshal(body, &answer); err != nil {
				return err
			}
			replicas, operation.Replicas, err = d.describeReplicas(answer.Locations)
			if f.isOld { // its servers change with no move
				operation.Replicas = history.ReplicaSet{}
			}
			return err
		},
	})
	return outcome, replicas
}

func (d *httpDriver) upload(address string, f *file, c content, useMultipart bool) history.Outcome {
	e := exchange{operation: f.newOperation(history.Upload), file: f, transferSize: c.size, method: http.MethodPut, path: "/" + f.id, body: c.generateBytes(), outcomes: uploadOutcomes}
	e.operation.Content, e.token = computeDigest(e.body), f.uploadToken
	if useMultipart {
		e.method = http.MethodPost
		e.body, e.header = encodeMultipart(e.body)
	}
	outcome := d.send(address, e)
	if !outcome.IsDefinite() {
		f.hasFailedUpload.Store(true)
	}
	return outcome
}

// submit assigns and uploads in one request. It returns nil on failure.
func (d *httpDriver) submit(address string, c content) (f *file) {
	data := c.generateBytes()
	body, header := encodeMultipart(data)
	d.send(address, exchange{
		operation:    history.Operation{Kind: history.Upload, Content: computeDigest(data)},
		transferSize: c.size,
		method:       http.MethodPost, path: submitPath, header: header, body: body, outcomes: submitOutcomes,
		parseSuccess: func(operation *history.Operation, _ *http.Response, body []byte) (err error) {
			var answer struct {
				FileID string `json:"fid"`
			}
			if err := json.Unmarshal(body, &answer); err != nil {
				return err
			}
			f, err = recordImplicitAssign(d.recorder, operation, answer.FileID, c)
			return err
		},
	})
	if f == nil || d.gateway == "" {
		d.orphanedDigests.add(computeDigest(data))
	}
	return f
}

// recordImplicitAssign completes a finished upload that chose its own file id.
func recordImplicitAssign(recorder *history.Recorder, upload *history.Operation, id string, c content) (*file, error) {
	f, err := parseFile(id)
	if err != nil {
		return nil, err
	}
	f.content, upload.Volume, upload.Key = c, f.volume, f.key
	assign := *upload
	assign.Kind, assign.Outcome, assign.Count, assign.Content = history.Assign, history.OK, 1, 0
	recorder.Record(assign, "implicit")
	return f, nil
}

func encodeMultipart(data []byte) ([]byte, http.Header) {
	var body bytes.Buffer // writes to it cannot fail
	writer := multipart.NewWriter(&body)
	part, _ := writer.CreateFormFile("file", "photo.bin")
	_, _ = part.Write(data)
	_ = writer.Close()
	return body.Bytes(), http.Header{"Content-Type": {writer.FormDataContentType()}}
}

// read gets the whole file or a part of it.
func (d *httpDriver) read(address string, f *file, part byteRange) history.Outcome {
	header := http.Header{}
	if part.length > 0 {
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", part.offset, part.offset+part.length-1))
	}
	return d.send(address, exchange{
		operation: f.newOperation(history.Read),
		file:      f, transferSize: f.getReadSize(part),
		method: http.MethodGet, path: "/" + f.id, header: header, outcomes: readOutcomes,
		parseSuccess: func(operation *history.Operation, response *http.Response, body []byte) error {
			if response.StatusCode == http.StatusOK {
				part = byteRange{}
			}
			operation.Content = f.identifyContent(body, part)
			return nil
		},
	})
}

// stat sends a HEAD request.
func (d *httpDriver) stat(address string, f *file) history.Outcome {
	return d.send(address, exchange{
		operation: f.newOperation(history.Read),
		method:    http.MethodHead, path: "/" + f.id, outcomes: readOutcomes,
		parseSuccess: func(operation *history.Operation, response *http.Response, _ []byte) error {
			operation.Content = f.identifySize(response.ContentLength)
			return nil
		},
	})
}

// revalidate sends a conditional request, to which 304 means "still saved".
func (d *httpDriver) revalidate(address string, f *file) history.Outcome {
	return d.send(address, exchange{
		operation: f.newOperation(history.Read),
		method:    http.MethodGet, path: "/" + f.id, header: http.Header{"If-None-Match": {"*"}}, outcomes: readOutcomes,
	})
}

func (d *httpDriver) delete(address string, f *file) history.Outcome {
	f.isDeleting.Store(true)
	return f.recordDelete(d.send(address, exchange{
		operation: f.newOperation(history.Delete),
		method:    http.MethodDelete, path: "/" + f.id, outcomes: deleteOutcomes,
	}))
}
