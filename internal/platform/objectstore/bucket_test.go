package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// runWithBucket runs test in simulated time. The buckets that it opens use no network.
func runWithBucket(t *testing.T, test func(t *testing.T, openBucket func(transportFunc) *bucket)) {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		t.Setenv(name, value)
	}
	synctest.Test(t, func(t *testing.T) {
		test(t, func(transport transportFunc) *bucket {
			client, err := newClientWithTransport(&url.URL{Scheme: "https", Host: "s3.test"}, profile{}, transport)
			require.NoError(t, err)
			return &bucket{client: client, name: "bucket"}
		})
	})
}

func newResponse(statusCode int, body string) *http.Response {
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	recorder.Header().Set("Content-Length", fmt.Sprint(len(body)))
	recorder.WriteHeader(statusCode)
	_, _ = recorder.WriteString(body)
	return recorder.Result()
}

func newErrorResponse(statusCode int, code string) *http.Response {
	return newResponse(statusCode, "<Error><Code>"+code+"</Code></Error>")
}

func newListing(keys ...string) *http.Response {
	var contents strings.Builder
	for _, key := range keys {
		contents.WriteString("<Contents><Key>" + key + "</Key></Contents>")
	}
	return newResponse(http.StatusOK, `<?xml version="1.0"?><ListBucketResult>`+contents.String()+"</ListBucketResult>")
}

// stalledReader blocks until its context ends.
type stalledReader struct{ ctx context.Context }

func (r stalledReader) Read([]byte) (int, error) {
	<-r.ctx.Done()
	return 0, r.ctx.Err()
}

func TestListingWithErrorInSuccessfulResponseIsRepeated(t *testing.T) {
	runWithBucket(t, func(t *testing.T, openBucket func(transportFunc) *bucket) {
		failures := []string{"<Error><Code>InternalError</Code></Error>", "<html></html>"}
		names, err := ListNames(t.Context(), openBucket(func(*http.Request) (*http.Response, error) {
			if len(failures) == 0 {
				return newListing("base"), nil
			}
			defer func() { failures = failures[1:] }()
			return newResponse(http.StatusOK, failures[0]), nil
		}), "", "")
		require.NoError(t, err)
		require.Equal(t, []string{"base"}, names)
	})
}

func TestReadContinuesSameObjectAfterBrokenOrStalledConnection(t *testing.T) {
	runWithBucket(t, func(t *testing.T, openBucket func(transportFunc) *bucket) {
		const content = "a piece that needs more connections than maxReopenCount"
		etag := `"first"`
		store := openBucket(func(request *http.Request) (*http.Response, error) {
			offset := 0
			if _, _ = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset); offset > 0 && request.Header.Get("If-Match") != etag {
				return newErrorResponse(http.StatusPreconditionFailed, "PreconditionFailed"), nil
			}
			response := newResponse(http.StatusOK, content[offset:])
			response.Header.Set("ETag", etag)
			failure := []io.Reader{iotest.ErrReader(io.ErrUnexpectedEOF), stalledReader{request.Context()}}[offset%2]
			response.Body = io.NopCloser(io.MultiReader(io.LimitReader(response.Body, 3), failure))
			return response, nil
		})
		data, err := ReadObject(t.Context(), store, "piece")
		require.NoError(t, err)
		require.Equal(t, content, string(data))

		input, err := store.Open(t.Context(), "piece", 0)
		require.NoError(t, err)
		defer input.Close()
		etag = `"replaced"`
		_, err = io.ReadAll(input)
		require.ErrorContains(t, err, "pre-conditions")
	})
}

func TestStalledUploadIsRepeatedAndSlowOneFinishes(t *testing.T) {
	runWithBucket(t, func(t *testing.T, openBucket func(transportFunc) *bucket) {
		var stored bytes.Buffer
		requestCount, progressCount := 0, 0
		store := openBucket(func(request *http.Request) (*http.Response, error) {
			require.NotEmpty(t, request.Header.Get("Content-MD5"), "Object Lock requires it")
			if requestCount++; requestCount == 1 {
				_, err := stalledReader{request.Context()}.Read(nil)
				return nil, err
			}
			for err := error(nil); err == nil; time.Sleep(stallTimeout / 2) {
				_, err = io.CopyN(&stored, request.Body, 1)
			}
			return newResponse(http.StatusOK, ""), request.Context().Err()
		})
		store.hasAnswered.Store(true)
		ctx := WithCallOptions(t.Context(), CallOptions{ReportProgress: func() { progressCount++ }})
		require.NoError(t, WriteObject(ctx, store, "segment", []byte("entries")))
		require.Equal(t, "entries", stored.String())
		require.Equal(t, 2, requestCount)
		require.GreaterOrEqual(t, progressCount, stored.Len())
	})
}

func TestRetriesOutlastThrottlingButNotWrongEndpoint(t *testing.T) {
	runWithBucket(t, func(t *testing.T, openBucket func(transportFunc) *bucket) {
		writeThrottled := func(ctx context.Context, duration time.Duration) error {
			end := time.Now().Add(duration)
			return WriteObject(ctx, openBucket(func(*http.Request) (*http.Response, error) {
				if time.Now().Before(end) {
					return newErrorResponse(http.StatusServiceUnavailable, "SlowDown"), nil
				}
				return newResponse(http.StatusOK, ""), nil
			}), "piece", []byte("content"))
		}
		require.NoError(t, writeThrottled(t.Context(), 4*time.Minute))
		require.ErrorContains(t, writeThrottled(t.Context(), 6*time.Minute), "SlowDown")
		require.ErrorContains(t, writeThrottled(WithCallOptions(t.Context(), CallOptions{FailsFast: true}), 10*time.Second), "SlowDown")

		start, errRefused := time.Now(), errors.New("connection refused")
		_, err := ListNames(t.Context(), openBucket(func(*http.Request) (*http.Response, error) { return nil, errRefused }), "", "")
		require.ErrorIs(t, err, errRefused)
		require.Less(t, time.Since(start), 10*time.Second)
	})
}

func TestFailedStreamEndsAtItsRetryTimeout(t *testing.T) {
	runWithBucket(t, func(t *testing.T, openBucket func(transportFunc) *bucket) {
		start := time.Now()
		require.ErrorContains(t, openBucket(func(request *http.Request) (*http.Response, error) {
			if request.URL.Query().Has("uploads") {
				return newResponse(http.StatusOK, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"), nil
			}
			return newErrorResponse(http.StatusServiceUnavailable, "SlowDown"), nil
		}).Put(t.Context(), "piece", strings.NewReader("content"), -1), "SlowDown")
		require.Less(t, time.Since(start), longRetryTimeout+2*maxRetryDelay)
	})
}

func TestPrefixWithEmptyElementListsOnlyItsOwnObjects(t *testing.T) {
	runWithBucket(t, func(t *testing.T, openBucket func(transportFunc) *bucket) {
		for cleansKeys, expected := range map[bool][]string{true: {"archive.json"}, false: nil} {
			store := openBucket(func(request *http.Request) (*http.Response, error) {
				switch key := request.URL.Path; {
				case request.URL.Query().Get("prefix") == "a/b/":
					return newListing("a/b/archive.json"), nil
				case request.Method == http.MethodGet:
					return newListing(), nil
				case cleansKeys && path.Clean(key) == "/bucket/a/b/archive.json":
					return newResponse(http.StatusOK, ""), nil
				}
				return newResponse(http.StatusNotFound, ""), nil
			})
			store.prefix = "a//b/"
			names, err := ListNames(t.Context(), store, "", "")
			require.NoError(t, err)
			require.Equal(t, expected, names)
		}
	})
}

func TestDirectoryBucketIsListedInOrder(t *testing.T) {
	runWithBucket(t, func(t *testing.T, openBucket func(transportFunc) *bucket) {
		store := openBucket(func(*http.Request) (*http.Response, error) { return newListing("c", "a", "b"), nil })
		store.name = "bucket--usw2-az1--x-s3"
		names, err := ListNames(t.Context(), store, "", "a")
		require.NoError(t, err)
		require.Equal(t, []string{"b", "c"}, names)
	})
}

func TestCreateIsConditionalAndDeletesAreBatched(t *testing.T) {
	runWithBucket(t, func(t *testing.T, openBucket func(transportFunc) *bucket) {
		postCount := 0
		store := openBucket(func(request *http.Request) (*http.Response, error) {
			switch {
			case request.Method == http.MethodHead: // The other writer is just later.
				return newResponse(http.StatusNotFound, ""), nil
			case request.Header.Get("If-None-Match") == "*":
				return newErrorResponse(http.StatusPreconditionFailed, "PreconditionFailed"), nil
			case request.Method == http.MethodPost:
				postCount++
				return newResponse(http.StatusOK, "<DeleteResult></DeleteResult>"), nil
			}
			return newResponse(http.StatusOK, "existing"), nil
		})
		require.ErrorIs(t, CreateObject(t.Context(), store, "manifest", []byte("other")), fs.ErrExist)
		require.NoError(t, CreateObject(t.Context(), store, "manifest", []byte("existing")))
		require.NoError(t, DeleteObjects(t.Context(), store, strings.Fields(strings.Repeat("segment ", 2500))))
		require.Equal(t, 3, postCount)
	})
}

// fakeProvider returns its fields, which have always expired.
type fakeProvider struct {
	credentials.Provider
	value credentials.Value
	err   error
}

func (p *fakeProvider) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return p.value, p.err
}

func TestFailedRefreshKeepsCredentialsOfRoleUntilTheyExpire(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_ACCESS_KEY", "")
	synctest.Test(t, func(t *testing.T) {
		expected := credentials.Value{AccessKeyID: "role", Expiration: time.Now().Add(time.Hour)}
		role := &fakeProvider{value: expected}
		chain := &credentialChain{keys: []credentials.Provider{&fakeProvider{}}, role: role}
		for range 3 {
			actual, err := chain.Retrieve()
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			*role = fakeProvider{err: errors.New("throttled")}
		}
		time.Sleep(time.Hour)
		_, err := chain.Retrieve()
		require.ErrorIs(t, err, role.err)
	})
}
