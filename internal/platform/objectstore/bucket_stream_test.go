package objectstore

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPartsOfStreamReach5TiB(t *testing.T) {
	var offset int64
	for partCount := range maxPartCount {
		size := int64(getPartBytes(partCount, offset))
		require.True(t, minPartBytes <= size && size <= min(max(minPartBytes, offset/1000), 5<<30), "part %d has %d bytes", partCount, size)
		offset += size
	}
	require.Greater(t, offset, int64(5<<40))
}

func TestUploadOfKnownSizeAbove156GiBIsSent(t *testing.T) {
	runWithBucket(t, func(t *testing.T, openBucket func(transportFunc) *bucket) {
		store := openBucket(func(*http.Request) (*http.Response, error) {
			return newErrorResponse(http.StatusForbidden, "AccessDenied"), nil
		})
		require.ErrorContains(t, store.Put(t.Context(), "piece", iotest.ErrReader(io.EOF), 157<<30), "Access Denied")
	})
}

func TestStreamIsUploadedInGrowingPartsOrAborted(t *testing.T) {
	runWithBucket(t, func(t *testing.T, openBucket func(transportFunc) *bucket) {
		for _, test := range []struct {
			content       io.Reader
			expectedParts []string
		}{
			{strings.NewReader(""), []string{""}},
			{strings.NewReader("abbccc"), []string{"a", "bb", "ccc"}},
			{iotest.OneByteReader(strings.NewReader("abbcccd")), []string{"a", "bb", "ccc", "d"}},
			{io.MultiReader(strings.NewReader("ab"), iotest.ErrReader(io.ErrUnexpectedEOF)), nil},
		} {
			var mutex sync.Mutex
			var completion []byte
			parts, isAborted := map[string]string{}, false
			store := openBucket(func(request *http.Request) (*http.Response, error) {
				mutex.Lock()
				defer mutex.Unlock()
				var body []byte
				if request.Body != nil {
					body, _ = io.ReadAll(request.Body)
				}
				switch number := request.URL.Query().Get("partNumber"); {
				case request.URL.Query().Has("uploads"):
					return newResponse(http.StatusOK, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>"), nil
				case request.Method == http.MethodDelete:
					isAborted = true
					return newResponse(http.StatusNoContent, ""), nil
				case number != "":
					assert.NotEmpty(t, request.Header.Get("Content-MD5"))
					response := newResponse(http.StatusOK, "")
					response.Header.Set("ETag", "tag"+number)
					parts[number] = string(body)
					return response, nil
				}
				completion = body
				return newResponse(http.StatusOK, "<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>"), nil
			})
			err := store.putStream(t.Context(), "piece", test.content, func(partCount int, _ int64) int { return partCount + 1 })
			require.Equal(t, test.expectedParts == nil, err != nil, err)
			require.Equal(t, err != nil, isAborted)
			require.Equal(t, len(test.expectedParts), bytes.Count(completion, []byte("<ETag>tag")))
			if err == nil {
				for index, number := range slices.Sorted(maps.Keys(parts)) {
					require.Equal(t, test.expectedParts[index], parts[number])
				}
			}
		}
	})
}
