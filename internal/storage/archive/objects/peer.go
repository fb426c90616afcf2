package objects

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
)

const (
	// PathPrefix is the part of a peer listener that NewHandler serves.
	PathPrefix = "/hoptrace/archive/"
	filesPath  = PathPrefix + "v1/files/"
	// maxRangeBytes is the size of the largest block of a segment.
	maxRangeBytes = 1 << 30
	maxErrorBytes = 4 << 10
	// smallerParameter marks a PUT of Replicated.PutSmaller.
	smallerParameter = "smaller"
)

// NewHandler serves directory to the other controllers. The caller authenticates them.
func NewHandler(directory *Directory) http.Handler {
	mux := http.NewServeMux()
	handle := func(pattern string, serve func(http.ResponseWriter, *http.Request) error) {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			// Not 404, which a controller without this handler answers too.
			if err := serve(writer, request); errors.Is(err, ErrLost) {
				http.Error(writer, err.Error(), http.StatusGone)
			} else if err != nil {
				http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			}
		})
	}
	handle("PUT "+filesPath+"{name}", func(_ http.ResponseWriter, request *http.Request) error {
		if request.ContentLength <= 0 {
			return fmt.Errorf("the content length is %d, expected the size of the file", request.ContentLength)
		}
		return directory.writeFrom(request.PathValue("name"), request.Body, request.ContentLength, request.URL.Query().Has(smallerParameter))
	})
	handle("GET "+filesPath+"{name}", func(writer http.ResponseWriter, request *http.Request) error {
		offset, offsetErr := strconv.ParseUint(request.FormValue("offset"), 10, 62)
		size, sizeErr := strconv.ParseUint(request.FormValue("size"), 10, 62)
		if offsetErr != nil || sizeErr != nil || size > maxRangeBytes {
			return fmt.Errorf("the query is %.100q, expected an offset and a size of at most %d", request.URL.RawQuery, maxRangeBytes)
		}
		content, err := directory.ReadRange(request.Context(), request.PathValue("name"), int64(offset), int64(size), acceptContent)
		if err == nil {
			_, _ = writer.Write(content) // Fails only if the caller has disconnected.
		}
		return err
	})
	handle("GET "+filesPath+"{$}", func(writer http.ResponseWriter, _ *http.Request) error {
		files, err := directory.List()
		if err != nil {
			return err
		}
		return json.NewEncoder(writer).Encode(files)
	})
	return mux
}

func acceptContent([]byte) error { return nil }

// peer is the client of another controller's NewHandler.
type peer struct {
	client  *http.Client
	baseURL string
}

// call sends body, which may be nil, and passes a successful response to read.
func (p peer) call(ctx context.Context, method, suffix string, body *io.SectionReader, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, method, p.baseURL+filesPath+suffix, nil)
	if err != nil {
		return err
	}
	if body != nil {
		request.Body, request.ContentLength = io.NopCloser(body), body.Size()
	}
	response, err := p.client.Do(request)
	if err != nil {
		return wrapUnavailable(err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return read(response.Body)
	}
	kind := ErrUnavailable
	if response.StatusCode == http.StatusGone {
		kind = ErrLost
	}
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes)) // The status suffices without it.
	return fmt.Errorf("%w: %s answered %s: %s", kind, p.baseURL, response.Status, bytes.TrimSpace(message))
}

func (p peer) put(ctx context.Context, name string, content *io.SectionReader, isSmaller bool) error {
	if isSmaller {
		name += "?" + smallerParameter
	}
	return p.call(ctx, http.MethodPut, name, content, func(io.Reader) error { return nil })
}

func (p peer) readRange(ctx context.Context, name string, offset, size int64) (content []byte, err error) {
	ctx, cancel := withReadTimeout(ctx, size)
	defer cancel()
	err = p.call(ctx, http.MethodGet, fmt.Sprintf("%s?offset=%d&size=%d", name, offset, size), nil, func(body io.Reader) (err error) {
		content, err = readVerified(body, size, acceptContent, wrapUnavailable)
		return err
	})
	return content, err
}

func (p peer) list(ctx context.Context) (files []Object, err error) {
	ctx, cancel := withReadTimeout(ctx, maxListingBytes)
	defer cancel()
	err = p.call(ctx, http.MethodGet, "", nil, func(body io.Reader) error { return json.NewDecoder(body).Decode(&files) })
	return files, err
}
