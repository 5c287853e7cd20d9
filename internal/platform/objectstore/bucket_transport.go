package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// An S3 call has no deadline, because a slow link is no failure. A request ends once it moves no byte
// for stallTimeout. The library repeats it, and the call fails once its requests have failed for a retry timeout.
const (
	stallTimeout = 30 * time.Second
	// longRetryTimeout outlasts throttling and restarts. A server that has never answered, or that refuses, gets the short one.
	shortRetryTimeout, longRetryTimeout = 5 * time.Second, 5 * time.Minute
	maxRetryDelay                       = 4 * time.Second
	// maxBufferedBytes bounds a response other than an object's content. A page of a listing has up to about 4 MiB.
	maxBufferedBytes = 32 << 20
)

var errStalled = fmt.Errorf("the connection moved no data for %v", stallTimeout)

// CallOptions changes how a bucket serves the calls with a context.
type CallOptions struct {
	// FailsFast is for a caller that reports the error, and repeats the call itself.
	FailsFast bool
	// ReportProgress, if set, is called whenever a connection accepts bytes of an upload.
	ReportProgress func()
}

type (
	callOptionsKey struct{}
	callKey        struct{}
)

// WithCallOptions returns a context that carries options.
func WithCallOptions(ctx context.Context, options CallOptions) context.Context {
	return context.WithValue(ctx, callOptionsKey{}, options)
}

// call is the state of the requests of one method of Store.
type call struct {
	CallOptions
	cancel context.CancelCauseFunc
	// hasAnswered belongs to the bucket.
	hasAnswered *atomic.Bool

	mutex sync.Mutex
	// lastError is nil unless every request since failingSince has failed.
	lastError    error
	failingSince time.Time
	retryTimeout time.Duration
}

// startCall returns a context that is canceled, with the last failure as its cause, once the retries must end.
func (b *bucket) startCall(ctx context.Context) (_ context.Context, finish func()) {
	options, _ := ctx.Value(callOptionsKey{}).(CallOptions)
	ctx, cancel := context.WithCancelCause(ctx)
	return context.WithValue(ctx, callKey{}, &call{CallOptions: options, cancel: cancel, hasAnswered: &b.hasAnswered}), func() { cancel(nil) }
}

// waitForRetry delays a request that follows a failure, because the library's backoff overflows after 35 attempts.
// It reports whether the request may be sent.
func (c *call) waitForRetry(ctx context.Context) bool {
	c.mutex.Lock()
	lastError, elapsed, timeout := c.lastError, time.Since(c.failingSince), c.retryTimeout
	c.mutex.Unlock()
	if lastError == nil {
		return true
	} else if elapsed >= timeout {
		c.cancel(lastError)
		return false
	}
	select {
	case <-time.After(min(elapsed/8, maxRetryDelay)):
		return true
	case <-ctx.Done():
		return false
	}
}

func (c *call) recordResult(err error, isTransient bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lastError == nil {
		c.failingSince = time.Now()
	}
	if c.lastError, c.retryTimeout = err, shortRetryTimeout; isTransient && !c.FailsFast {
		c.retryTimeout = longRetryTimeout
	}
}

// callTransport applies those timeouts, and turns an error with status 200 into a failure.
type callTransport struct{ base http.RoundTripper }

func (t callTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	current, isCall := request.Context().Value(callKey{}).(*call)
	if !isCall {
		return t.base.RoundTrip(request)
	}
	if !current.waitForRetry(request.Context()) {
		if request.Body != nil {
			request.Body.Close()
		}
		// The library would repeat an error. Its abort of an upload ignores the cancellation.
		return &http.Response{StatusCode: http.StatusFailedDependency, Header: http.Header{}, Body: http.NoBody, Request: request}, nil
	}
	response, err := t.sendRequest(request, current.ReportProgress)
	var body []byte
	if err == nil && (request.Method != http.MethodGet || request.URL.RawQuery != "" || response.StatusCode >= http.StatusMultipleChoices) {
		if body, err = bufferBody(response); err == nil {
			err = checkSuccessBody(request, response, body)
		}
	}
	if err != nil {
		current.recordResult(err, current.hasAnswered.Load())
		return nil, err
	}
	if current.hasAnswered.Store(true); response.StatusCode >= http.StatusBadRequest {
		err = fmt.Errorf("the server answered %s: %.300q", response.Status, body)
	}
	code := response.StatusCode
	current.recordResult(err, code >= http.StatusInternalServerError || code == http.StatusTooManyRequests || code == http.StatusRequestTimeout)
	return response, nil
}

// sendRequest watches both bodies. The base transport bounds the wait between them.
func (t callTransport) sendRequest(request *http.Request, reportProgress func()) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	cancelStalled := func() { cancel(errStalled) }
	uploadTimer := time.AfterFunc(stallTimeout, cancelStalled)
	request = request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { uploadTimer.Stop() },
	}))
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = &uploadBody{request.Body, uploadTimer, reportProgress}
	}
	response, err := t.base.RoundTrip(request)
	if uploadTimer.Stop(); err != nil {
		defer cancel(nil)
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	response.Body = &downloadBody{response.Body, cancel}
	return response, nil
}

// uploadBody is read whenever the connection has accepted the previous bytes.
type uploadBody struct {
	io.ReadCloser
	stallTimer     *time.Timer
	reportProgress func()
}

func (b *uploadBody) Read(buffer []byte) (int, error) {
	if b.stallTimer.Reset(stallTimeout); b.reportProgress != nil {
		b.reportProgress()
	}
	return b.ReadCloser.Read(buffer)
}

// downloadBody times only the reads, because its reader may pause between them.
type downloadBody struct {
	io.ReadCloser
	cancel context.CancelCauseFunc
}

func (b *downloadBody) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(stallTimeout, func() { b.cancel(errStalled) }).Stop()
	return b.ReadCloser.Read(buffer)
}

func (b *downloadBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}

// bufferBody makes a failure within the body one of the request, which the library repeats.
func bufferBody(response *http.Response) ([]byte, error) {
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBufferedBytes))
	response.Body.Close()
	response.Body = io.NopCloser(bytes.NewReader(body))
	return body, err
}

// checkSuccessBody exists because S3 may fail after it has sent its status, and the library decodes any document as an empty listing.
func checkSuccessBody(request *http.Request, response *http.Response, body []byte) error {
	if response.StatusCode != http.StatusOK {
		return nil
	}
	var root string
	for decoder := xml.NewDecoder(bytes.NewReader(body)); root == ""; {
		token, err := decoder.RawToken()
		if err != nil {
			break
		} else if element, isStart := token.(xml.StartElement); isStart {
			root = element.Name.Local
		}
	}
	if root == "Error" || request.URL.Query().Has("list-type") && !strings.HasPrefix(root, "List") {
		return fmt.Errorf("the server answered with status 200, but without a result: %.300q", body)
	}
	return nil
}
