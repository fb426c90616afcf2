package switchhost

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/eventlog"
	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/security/pki"
)

// The operations of the control API. Each is a POST with a JSON body and a JSON reply.
const (
	clockPath    = "/v1/clock"
	startPath    = "/v1/start"
	updatePath   = "/v1/update"
	statsPath    = "/v1/stats"
	listLogsPath = "/v1/event-logs/list"
	// readLogPath replies with the bytes of one file.
	readLogPath = "/v1/event-logs/read"
)

const maxRequestBytes = 1 << 30

// clientIdentity is the only peer that the control API accepts.
var clientIdentity = pki.Identity{Role: pki.RoleController, Name: "hoptrace-lab"}

var errNotStarted = errors.New("the switches have not been started")

type startRequest struct {
	// ClockOrigin is lab time 0 on the CLOCK_MONOTONIC of the process's machine.
	ClockOrigin time.Duration `json:"clock_origin"`
	Setup       *Setup        `json:"setup"`
}

// server is the control API of one process.
type server struct {
	config    Config
	authority *pki.Authority
	// context ends, by cancel, when the process must stop.
	context context.Context
	cancel  context.CancelFunc

	mutex sync.Mutex // Guards fleet.
	fleet *fleet
}

// Run serves the control API, and the switches that it starts, until ctx ends or a switch's socket fails.
func Run(ctx context.Context, config Config) error {
	authority, err := pki.LoadAuthority(config.AuthorityDirectory)
	if err != nil {
		return err
	}
	credentials, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleAgent, Name: config.Name}})
	if err != nil {
		return err
	}
	if err := os.MkdirAll(config.OutputDirectory, 0o755); err != nil {
		return fmt.Errorf("create output directory: %w", err)
	}
	listener, err := tls.Listen("tcp", config.ControlAddress, credentials.ServerConfig(clientIdentity.Role))
	if err != nil {
		return fmt.Errorf("serve the control API: %w", err)
	}
	s := &server{config: config, authority: authority}
	s.context, s.cancel = context.WithCancel(ctx)
	httpServer := &http.Server{Handler: s.buildHandler(), ReadHeaderTimeout: handshakeTimeout}
	context.AfterFunc(s.context, func() { _ = httpServer.Close() })
	if err = httpServer.Serve(listener); errors.Is(err, http.ErrServerClosed) {
		err = nil
	}
	s.cancel()
	if running, notStartedErr := s.getFleet(); notStartedErr == nil {
		err = errors.Join(err, running.close())
	}
	return err
}

func (s *server) buildHandler() http.Handler {
	mux := http.NewServeMux()
	handle(mux, clockPath, func(*struct{}) (time.Duration, error) { return ledger.ReadMachineTime(), nil }, writeJSON)
	handle(mux, startPath, s.start, writeJSON)
	handle(mux, updatePath, s.update, writeJSON)
	handle(mux, statsPath, s.collectStats, writeJSON)
	handle(mux, listLogsPath, s.listLogs, writeJSON)
	handle(mux, readLogPath, s.readLog, func(writer http.ResponseWriter, data []byte) error {
		_, err := writer.Write(data)
		return err
	})
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if identity, err := pki.ParseIdentity(request.TLS.PeerCertificates[0]); err != nil || identity != clientIdentity {
			http.Error(writer, fmt.Sprintf("caller is %s, expected %s", identity, clientIdentity), http.StatusForbidden)
			return
		}
		mux.ServeHTTP(writer, request)
	})
}

// handle serves operation at path. An unknown field in the request is an error.
func handle[Request, Reply any](mux *http.ServeMux, path string, operation func(*Request) (Reply, error), write func(http.ResponseWriter, Reply) error) {
	mux.HandleFunc("POST "+path, func(writer http.ResponseWriter, httpRequest *http.Request) {
		decoder := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxRequestBytes))
		decoder.DisallowUnknownFields()
		var request Request
		var reply Reply
		err := decoder.Decode(&request)
		if err == nil {
			reply, err = operation(&request)
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		} else if write(writer, reply) != nil {
			panic(http.ErrAbortHandler)
		}
	})
}

func writeJSON[Reply any](writer http.ResponseWriter, reply Reply) error {
	return json.NewEncoder(writer).Encode(reply)
}

func (s *server) getFleet() (*fleet, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.fleet == nil {
		return nil, errNotStarted
	}
	return s.fleet, nil
}

func (s *server) start(request *startRequest) (struct{}, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case s.context.Err() != nil:
		return struct{}{}, s.context.Err()
	case s.fleet != nil:
		return struct{}{}, errors.New("the switches have already been started")
	case request.Setup == nil:
		return struct{}{}, errors.New("setup is missing")
	}
	var err error
	if s.fleet, err = startFleet(s.context, s.config, s.authority, ledger.NewClock(request.ClockOrigin), request.Setup); err == nil {
		context.AfterFunc(s.fleet.context, s.cancel)
	}
	return struct{}{}, err
}

func (s *server) update(update *Update) (time.Duration, error) {
	running, err := s.getFleet()
	if err != nil {
		return 0, err
	}
	return running.applyUpdate(update)
}

func (s *server) collectStats(*struct{}) (*Stats, error) {
	running, err := s.getFleet()
	if err != nil {
		return nil, err
	}
	return running.collectStats()
}

// listLogs returns the names of the event logs, those of earlier processes included.
func (s *server) listLogs(*struct{}) ([]string, error) {
	paths, err := eventlog.ListFiles(s.config.OutputDirectory)
	for index, path := range paths {
		paths[index] = filepath.Base(path)
	}
	return paths, err
}

func (s *server) readLog(name *string) ([]byte, error) {
	names, err := s.listLogs(nil)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(names, *name) {
		return nil, fmt.Errorf("name is %q, expected one of %q", *name, names)
	}
	return eventlog.LoadCommitted(filepath.Join(s.config.OutputDirectory, *name))
}
