// Package dashboard serves a read-only web page of a cluster: its nodes, a heat
// map of shards, plots of rate and latency, the hottest partitions and the running splits.
//
// The page is embedded files with no build step. It polls two JSON
// documents, in which every key is already quoted text. Keys come from users, so
// the script inserts only text nodes, and the content security policy forbids
// any other script.
package dashboard

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// stateTimeout exceeds the time for which the Admin service waits for leaders.
const stateTimeout = 10 * time.Second

//go:embed static
var files embed.FS

// Source is the read-only part of the Admin service.
type Source interface {
	GetCluster(context.Context, *pb.GetClusterRequest) (*pb.GetClusterResponse, error)
	GetNode(context.Context, *pb.GetNodeRequest) (*pb.GetNodeResponse, error)
	GetLatencyHistory(context.Context, *pb.GetLatencyHistoryRequest) (*pb.GetLatencyHistoryResponse, error)
	ListEvents(context.Context, *pb.ListEventsRequest) (*pb.ListEventsResponse, error)
	ListShards(context.Context, *pb.ListShardsRequest) (*pb.ListShardsResponse, error)
	ListSplits(context.Context, *pb.ListSplitsRequest) (*pb.ListSplitsResponse, error)
}

// NewHandler serves the page at "/". It shows keys and checks no credentials.
func NewHandler(source Source) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, files, "static/index.html")
	})
	mux.Handle("GET /static/{file}", http.FileServerFS(files))
	mux.HandleFunc("GET /state.json", func(writer http.ResponseWriter, request *http.Request) {
		serveDocument(writer, request, func(ctx context.Context) (any, error) { return loadState(ctx, source) })
	})
	mux.HandleFunc("GET /history.json", func(writer http.ResponseWriter, request *http.Request) {
		span, err := parseRange(request.URL.Query())
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		serveDocument(writer, request, func(ctx context.Context) (any, error) { return loadHistory(ctx, source, span) })
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy",
			"default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; "+
				"base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Cache-Control", "no-store")
		mux.ServeHTTP(writer, request)
	})
}

func serveDocument(writer http.ResponseWriter, request *http.Request, load func(context.Context) (any, error)) {
	ctx, cancel := context.WithTimeout(request.Context(), stateTimeout)
	defer cancel()
	document, err := load(ctx)
	if err != nil {
		http.Error(writer, status.Convert(err).Message(), http.StatusServiceUnavailable)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(document) // Fails only if the browser has left.
}
