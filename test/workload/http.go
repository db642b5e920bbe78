package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"mime/multipart"
	"net/http"
	"net/url"
	"strconv"
	"sync"

	"github.com/mosaic-lens/smalti/test/history"
)

const submitPath = "/submit"

// maxRequestsPerNode bounds the connections to a node that does not answer.
const maxRequestsPerNode = 256

// The statuses that the HTTP interface allows for each request, besides 503.
var (
	assignOutcomes = map[int]history.Outcome{http.StatusOK: history.OK}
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

// httpDriver sends each request to one named node and records it. It never
// retries, and it records a redirect and its follow-up as two operations.
type httpDriver struct {
	recorder *history.Recorder
	client   *http.Client
	scheme   string
	token    string
	slots    sync.Map // node address to chan struct{}
}

func newHTTPDriver(config Config, recorder *history.Recorder) *httpDriver {
	scheme := "http://"
	if config.TLS != nil {
		scheme = "https://"
	}
	return &httpDriver{recorder: recorder, scheme: scheme, token: config.Token, client: &http.Client{
		Timeout:       requestTimeout,
		Transport:     &http.Transport{MaxIdleConnsPerHost: maxRequestsPerNode, DisableCompression: true, TLSClientConfig: config.TLS},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// exchange is one HTTP request and how to interpret its answer.
type exchange struct {
	operation history.Operation
	method    string
	path      string
	header    http.Header
	token     string // overrides the driver's
	body      []byte
	outcomes  map[int]history.Outcome
	// parseSuccess completes the operation from a successful answer.
	parseSuccess func(operation *history.Operation, response *http.Response, body []byte) error
}

func (f *file) newOperation(kind history.Kind) history.Operation {
	return history.Operation{Kind: kind, Volume: f.volume, Key: f.key}
}

// send performs the exchange with a node, and follows one redirect.
func (d *httpDriver) send(address string, e exchange) history.Outcome {
	outcome, location := d.sendOnce(address, e)
	if outcome == history.Redirected {
		outcome, _ = d.sendOnce(location.Host, e)
	}
	return outcome
}

func (d *httpDriver) sendOnce(address string, e exchange) (outcome history.Outcome, location *url.URL) {
	slots := d.getSlots(address)
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	default:
		return history.Failed, nil // never sent, so not recorded
	}

	operation := e.operation
	operation.Node, operation.Start = d.recorder.IdentifyNode(address), d.recorder.Now()
	response, body, err := d.roundTrip(address, e) //nolint:bodyclose // roundTrip has closed it
	operation.End = d.recorder.Now()
	if err != nil {
		d.recorder.Record(operation, "error "+err.Error())
		return history.Failed, nil
	}

	var isAllowed bool
	switch operation.Outcome, isAllowed = e.outcomes[response.StatusCode]; {
	case response.StatusCode == http.StatusServiceUnavailable && response.Header.Get("Retry-After") != "":
		operation.Outcome = history.Refused
	case !isAllowed:
		operation.Outcome = history.Unexpected
	case operation.Outcome == history.Redirected:
		location, err = response.Location()
	case operation.Outcome == history.OK && e.parseSuccess != nil:
		err = e.parseSuccess(&operation, response, body)
	}
	if err != nil {
		operation.Outcome, body = history.Unexpected, []byte(err.Error())
	}
	d.recorder.Record(operation, describeAnswer(e.path, operation.Outcome, response.StatusCode, body))
	return operation.Outcome, location
}

// describeAnswer returns an operation's detail.
func describeAnswer(path string, outcome history.Outcome, status int, body []byte) string {
	var detail string
	if path == submitPath {
		detail = submitPath + ":"
	}
	if outcome != history.OK {
		detail += fmt.Sprintf("%d %.300s", status, bytes.TrimSpace(body))
	}
	return detail
}

func (d *httpDriver) getSlots(address string) chan struct{} {
	slots, exists := d.slots.Load(address)
	if !exists {
		slots, _ = d.slots.LoadOrStore(address, make(chan struct{}, maxRequestsPerNode))
	}
	return slots.(chan struct{})
}

func (d *httpDriver) roundTrip(address string, e exchange) (*http.Response, []byte, error) {
	request, err := http.NewRequest(e.method, d.scheme+address+e.path, bytes.NewReader(e.body))
	if err != nil {
		return nil, nil, err
	}
	maps.Copy(request.Header, e.header)
	if token := cmp.Or(e.token, d.token); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := d.client.Do(request)
	if err != nil {
		return nil, nil, errors.Unwrap(err) // drops the URL
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return response, body, err
}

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
		set[i] = d.recorder.IdentifyNode(location.URL)
	}
	return addresses, set, nil
}

// assign returns count new files and their replicas, or nothing on failure.
func (d *httpDriver) assign(address string, count int) (files []*file, replicas []string) {
	outcome := d.send(address, exchange{
		operation: history.Operation{Kind: history.Assign},
		method:    http.MethodPost, path: "/dir/assign?count=" + strconv.Itoa(count), outcomes: assignOutcomes,
		parseSuccess: func(operation *history.Operation, _ *http.Response, body []byte) (err error) {
			var answer struct {
				FileID   string     `json:"fid"`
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
			if files, err = parseBatch(answer.FileID, count); err != nil {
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

func parseBatch(firstID string, count int) ([]*file, error) {
	files := make([]*file, count)
	for i := range files {
		id := firstID
		if i > 0 {
			id += "_" + strconv.Itoa(i)
		}
		var err error
		if files[i], err = parseFile(id); err != nil {
			return nil, err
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
			return err
		},
	})
	return outcome, replicas
}

func (d *httpDriver) upload(address string, f *file, c content, useMultipart bool) history.Outcome {
	e := exchange{operation: f.newOperation(history.Upload), method: http.MethodPut, path: "/" + f.id, body: c.generateBytes(), outcomes: uploadOutcomes}
	e.operation.Content, e.token = computeDigest(e.body), f.uploadToken
	if useMultipart {
		e.method = http.MethodPost
		e.body, e.header = encodeMultipart(e.body)
	}
	return d.send(address, e)
}

// submit assigns and uploads in one request. It returns nil on failure.
func (d *httpDriver) submit(address string, c content) (f *file) {
	data := c.generateBytes()
	body, header := encodeMultipart(data)
	d.send(address, exchange{
		operation: history.Operation{Kind: history.Upload, Content: computeDigest(data)},
		method:    http.MethodPost, path: submitPath, header: header, body: body, outcomes: submitOutcomes,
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
	return f
}

// recordImplicitAssign completes a finished upload that chose its own file id.
func recordImplicitAssign(recorder *history.Recorder, upload *history.Operation, id string, c content) (*file, error) {
	f, err := parseFile(id)
	if err != nil {
		return nil, err
	}
	f.content, upload.Volume, upload.Key = c, f.volume, f.key
	assign := f.newOperation(history.Assign)
	assign.Start, assign.End, assign.Node, assign.Outcome, assign.Count = upload.Start, upload.End, upload.Node, history.OK, 1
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
		method:    http.MethodGet, path: "/" + f.id, header: header, outcomes: readOutcomes,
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
	return d.send(address, exchange{
		operation: f.newOperation(history.Delete),
		method:    http.MethodDelete, path: "/" + f.id, outcomes: deleteOutcomes,
	})
}
