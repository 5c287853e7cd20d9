// Package monitor serves a node's HTTP endpoints: health checks, Prometheus
// metrics, profiles and the dashboard.
//
// Health checks and metrics hold no key or value, so any caller may read them,
// as load balancers and scrapers expect. The dashboard shows keys and profiles
// cost CPU time, so under TLS both need an admin certificate.
package monitor

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"net/url"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/frontend/dashboard"
	"github.com/finchline/splitkv/internal/frontend/server"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/logsink"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/protocol/transport"
)

// Options names the parts of the process to watch.
type Options struct {
	Logger  *slog.Logger
	LogSink *logsink.Sink
	// Credentials is nil for plaintext.
	Credentials *security.NodeCredentials
	// GetNode fails until the node has started.
	GetNode   func() (*node.Node, error)
	Server    *server.Server
	Transport *transport.Transport
	Admin     dashboard.Source
	Budget    *budget.Budget
	// CheckCaughtUp returns what the node's voters still wait for after its start, or nil.
	CheckCaughtUp func() error
}

// Start serves HTTP on listener, or HTTPS if there are credentials, until stop is called.
func Start(listener net.Listener, options Options) (stop func()) {
	limiter := &connectionLimiter{getLimit: options.Budget.GetHTTPConnectionLimit}
	if options.Credentials != nil {
		listener = tls.NewListener(listener, options.Credentials.ServerTLS(tls.VerifyClientCertIfGiven))
	}
	httpServer := &http.Server{
		Handler:        newHandler(options),
		ReadTimeout:    10 * time.Second,
		MaxHeaderBytes: 16 << 10,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: 8, MaxReadFrameSize: 16 << 10, MaxReceiveBufferPerConnection: 64 << 10, MaxReceiveBufferPerStream: 64 << 10,
		},
		IdleTimeout: 2 * time.Minute,
		ErrorLog:    slog.NewLogLogger(options.Logger.Handler(), slog.LevelDebug),
		ConnState: func(connection net.Conn, state http.ConnState) {
			limiter.recordState(connection, state)
			if state == http.StateActive {
				options.Credentials.WatchConnection(connection)
			}
		},
	}
	go func() {
		if err := httpServer.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			options.Logger.Error("HTTP endpoints stopped", "error", err)
		}
	}()
	return func() { httpServer.Close() }
}

func newHandler(options Options) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		collector{options})

	protected := http.NewServeMux()
	protected.Handle("/", dashboard.NewHandler(options.Admin))
	protected.HandleFunc("/debug/pprof/", pprof.Index)
	protected.HandleFunc("/debug/pprof/profile", pprof.Profile)
	protected.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	protected.HandleFunc("/debug/pprof/trace", pprof.Trace)

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", serializeHandler(promhttp.HandlerFor(registry, promhttp.HandlerOpts{})))
	// A node that cannot trust its disk exits, so one that answers is alive. Lost
	// quorum is no reason to restart it.
	mux.Handle("GET /livez", healthChecks{})
	mux.Handle("GET /readyz", newReadinessChecks(options))
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		if err := options.authorizeAdmin(request); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		protected.ServeHTTP(writer, request)
	})
	return mux
}

// serializeHandler runs handler for one request at a time, and sends the response afterwards.
// So a caller that does not read holds only that response's bytes, and delays no other caller.
func serializeHandler(handler http.Handler) http.HandlerFunc {
	var mutex sync.Mutex
	render := func(writer http.ResponseWriter, request *http.Request) []byte {
		mutex.Lock()
		defer mutex.Unlock()
		buffered := &bufferedResponse{ResponseWriter: writer}
		if request.Context().Err() == nil {
			handler.ServeHTTP(buffered, request)
		}
		return buffered.body.Bytes()
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		_, _ = writer.Write(render(writer, request)) // Fails only if the caller has gone.
	}
}

type bufferedResponse struct {
	http.ResponseWriter
	body bytes.Buffer
}

func (r *bufferedResponse) Write(data []byte) (int, error) { return r.body.Write(data) }

func (o Options) authorizeAdmin(request *http.Request) error {
	switch {
	case request.TLS == nil:
		return checkLoopbackHost(request)
	case len(request.TLS.VerifiedChains) == 0:
		return errors.New("this page requires a client certificate with role admin")
	}
	var clusterID string
	if started, err := o.GetNode(); err == nil {
		clusterID, _ = started.Identity()
	}
	caller := security.GetIdentity(request.TLS.VerifiedChains[0][0])
	return cmp.Or(caller.Authorize("this page", security.RoleAdmin), caller.CheckCluster(clusterID))
}

// checkLoopbackHost keeps a plaintext loopback port private. Otherwise a web
// site could point its own name at 127.0.0.1 and read keys through a browser.
func checkLoopbackHost(request *http.Request) error {
	local := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	host := (&url.URL{Host: request.Host}).Hostname()
	if _, err := netip.ParseAddr(host); err != nil && host != "localhost" && local.IP.IsLoopback() {
		return errors.New("without TLS, a loopback port serves this page only to localhost or an IP address")
	}
	return nil
}
