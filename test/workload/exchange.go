package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/test/history"
)

const (
	// maxRequestsPerNode bounds the connections to a node that does not answer.
	maxRequestsPerNode = 256
	// A gateway gets the requests for all nodes.
	maxRequestsPerGateway = 2048
	// httpClientCount keeps the requests from queueing for the mutex of one connection pool.
	httpClientCount = 16
	// idleConnectionTimeout is below the servers', whose close would race with a request.
	idleConnectionTimeout = 20 * time.Second
)

// httpDriver sends each request to one named node and records it. It never
// retries, and it records a redirect and its follow-up as two operations.
// Each scenario has its own copy.
type httpDriver struct {
	*httpConnections
	// gateway, if set, gets every request in place of the named node.
	gateway string
	isSlow  bool
	// omitsReplicas keeps locations out of the history. The checker holds those until its end.
	omitsReplicas bool
}

type httpConnections struct {
	recorder       *history.Recorder
	clients        []*http.Client
	slowClient     *http.Client
	scheme         string
	token          string
	assignOutcomes map[int]history.Outcome
	slots          sync.Map // node address to chan struct{}
	aliases        sync.Map // node address to another that shares its requests
	// orphanedDigests holds the contents that may be saved under an id that the workload never
	// got: those of failed calls, and of a /submit at a node, which may die before it deletes the id.
	orphanedDigests digestSet
	// isStopping has the slow clients finish at full speed.
	isStopping atomic.Bool
}

func newHTTPDriver(config Config, recorder *history.Recorder) httpDriver {
	scheme := "http://"
	if config.TLS != nil {
		scheme = "https://"
	}
	assignOutcomes := map[int]history.Outcome{http.StatusOK: history.OK}
	if config.MayRunOutOfSpace {
		assignOutcomes[http.StatusInsufficientStorage] = history.Failed
	}
	newClient := func(dialer *net.Dialer) *http.Client {
		return &http.Client{
			Transport: &http.Transport{
				DialContext: dialer.DialContext, TLSClientConfig: config.TLS, TLSHandshakeTimeout: requestTimeout,
				MaxIdleConnsPerHost: maxRequestsPerGateway, IdleConnTimeout: idleConnectionTimeout, DisableCompression: true,
			},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
	}
	clients := make([]*http.Client, httpClientCount)
	for i := range clients {
		clients[i] = newClient(&net.Dialer{})
	}
	return httpDriver{httpConnections: &httpConnections{
		recorder: recorder, scheme: scheme, token: config.Token, assignOutcomes: assignOutcomes,
		clients: clients, slowClient: newClient(&net.Dialer{Control: limitReceiveBuffer}),
	}}
}

// exchange is one HTTP request and how to interpret its answer.
type exchange struct {
	operation history.Operation
	// transferSize is the size of the content that is sent or asked for.
	transferSize int
	// file is the file that is uploaded or downloaded, if its id is known.
	file     *file
	method   string
	path     string
	header   http.Header
	token    string // overrides the driver's
	body     []byte
	outcomes map[int]history.Outcome
	// parseSuccess completes the operation from a successful answer.
	parseSuccess func(operation *history.Operation, response *http.Response, body []byte) error
}

// send performs the exchange with a node, and follows one redirect.
func (d *httpDriver) send(address string, e exchange) history.Outcome {
	if d.gateway != "" {
		address, e.operation.Flags = d.gateway, history.ViaGateway
	} else if alias, exists := d.aliases.Load(address); exists && rand.IntN(2) == 0 {
		address = alias.(string)
	}
	outcome, location := d.sendOnce(address, e)
	if outcome == history.Redirected {
		outcome, _ = d.sendOnce(location.Host, e)
	}
	return outcome
}

func (d *httpDriver) hasAlias(address string) bool {
	_, exists := d.aliases.Load(address)
	return exists
}

func (d *httpDriver) sendOnce(address string, e exchange) (outcome history.Outcome, location *url.URL) {
	slots := d.getSlots(address)
	select {
	case slots <- struct{}{}:
		defer func() { <-slots }()
	default:
		return history.Failed, nil // never sent, so not recorded
	}

	operation := &e.operation
	ctx, cancel := newRequestContext(operation, e.transferSize, d.isSlow)
	defer cancel()
	operation.Node, operation.Start = d.recorder.IdentifyNode(address), d.recorder.Now()
	response, body, err := d.roundTrip(ctx, address, &e) //nolint:bodyclose // roundTrip has closed it
	operation.End = d.recorder.Now()
	if err != nil {
		if response != nil && operation.Kind == history.Read && e.file != nil {
			e.file.excuseDownload(operation)
		}
		d.recorder.Record(*operation, "error "+err.Error())
		return history.Failed, nil
	}

	var isAllowed bool
	switch operation.Outcome, isAllowed = e.outcomes[response.StatusCode]; {
	case response.StatusCode == http.StatusServiceUnavailable && response.Header.Get("Retry-After") != "":
		operation.Outcome = history.Refused
	case !isAllowed, operation.Outcome == history.Redirected && d.gateway != "":
		operation.Outcome = history.Unexpected
	case operation.Outcome == history.Redirected:
		location, err = response.Location()
	case operation.Outcome == history.OK && e.parseSuccess != nil:
		err = e.parseSuccess(operation, response, body)
	}
	if err != nil {
		operation.Outcome, body = history.Unexpected, []byte(err.Error())
	}
	if response.StatusCode == http.StatusInsufficientStorage || operation.Outcome == history.Refused && bytes.Contains(body, []byte("assign a new")) {
		operation.Flags |= history.Excused
	}
	if e.file != nil && operation.Outcome == history.OK && (operation.Kind == history.Upload || operation.Kind == history.Read) {
		e.file.wasSaved.Store(true)
	}
	if e.file != nil && operation.Kind == history.Read {
		e.file.awaitsDelete.Store(operation.Outcome == history.Refused && bytes.Contains(body, []byte(deleteRemedy)))
	}
	d.recorder.Record(*operation, describeAnswer(&e, response.StatusCode, body))
	return operation.Outcome, location
}

// describeAnswer returns an operation's detail.
func describeAnswer(e *exchange, status int, body []byte) string {
	var detail string
	if e.path == submitPath {
		detail = submitPath + ":"
	} else if e.operation.Kind == history.ProbeAccess {
		detail = e.method + ":"
	} else if e.file != nil && e.file.content.collisionIndex > 0 {
		detail = "collision:"
	}
	if e.operation.Outcome != history.OK {
		detail += fmt.Sprintf("%d %.300s", status, bytes.TrimSpace(body))
	}
	return detail
}

func (d *httpDriver) getSlots(address string) chan struct{} {
	slots, exists := d.slots.Load(address)
	if !exists {
		slotCount := maxRequestsPerNode
		if d.gateway != "" {
			slotCount = maxRequestsPerGateway
		}
		slots, _ = d.slots.LoadOrStore(address, make(chan struct{}, slotCount))
	}
	return slots.(chan struct{})
}

func (d *httpDriver) roundTrip(ctx context.Context, address string, e *exchange) (*http.Response, []byte, error) {
	scheme, token := d.scheme, cmp.Or(e.token, d.token)
	if d.gateway != "" { // on loopback, it has no TLS and uses its own token
		scheme, token = "http://", e.token
	}
	request, err := http.NewRequestWithContext(ctx, e.method, scheme+address+e.path, bytes.NewReader(e.body))
	if err != nil {
		return nil, nil, err
	}
	maps.Copy(request.Header, e.header)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	client := d.clients[rand.IntN(len(d.clients))]
	if d.isSlow {
		client = d.slowClient
		if len(e.body) > 0 {
			request.Body = io.NopCloser(d.newSlowReader(request.Body, request.ContentLength))
		}
	}
	// The transport may still write the body after an early answer.
	var headerTime, sendDuration atomic.Int64
	if e.operation.TransferTime > 0 {
		request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
			WroteHeaders: func() { headerTime.Store(int64(d.recorder.Now())) },
			WroteRequest: func(httptrace.WroteRequestInfo) { sendDuration.Store(int64(d.recorder.Now()) - headerTime.Load()) },
		}))
	}
	response, err := client.Do(request)
	answerTime := time.Now()
	defer func() { limitTransferTime(&e.operation, time.Duration(sendDuration.Load())+time.Since(answerTime)) }()
	if err != nil {
		return nil, nil, errors.Unwrap(err) // drops the URL
	}
	defer response.Body.Close()
	var source io.Reader = response.Body
	if d.isSlow && response.ContentLength > slowBufferSize {
		source = d.newSlowReader(source, response.ContentLength)
	}
	body, err := readBody(source, min(e.transferSize, int(max(0, response.ContentLength))))
	return response, body, err
}

// readBody is io.ReadAll with one allocation for a body of expectedSize.
func readBody(source io.Reader, expectedSize int) ([]byte, error) {
	body := bytes.NewBuffer(make([]byte, 0, expectedSize+2*bytes.MinRead))
	_, err := body.ReadFrom(source)
	return body.Bytes(), err
}
