// Package dashboard serves a read-only web page of a cluster: its nodes, a heat
// map of shards, the hottest partitions and the running splits.
//
// The page is three embedded files with no build step. It polls one JSON
// document, in which every key is already quoted text. Keys come from users, so
// the script inserts only text nodes, and the content security policy forbids
// any script but that file.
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
		ctx, cancel := context.WithTimeout(request.Context(), stateTimeout)
		defer cancel()
		current, err := loadState(ctx, source)
		if err != nil {
			http.Error(writer, status.Convert(err).Message(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(current) // Fails only if the browser has left.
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
