package objects

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
)

// maxListingBytes exceeds a page of 1,000 objects with the longest keys.
const maxListingBytes = 16 << 20

// listingValidator rejects a successful response to a listing that is not one, such as the maintenance page of a proxy.
// The S3 client would decode that as an empty bucket.
type listingValidator struct{ http.RoundTripper }

func (v listingValidator) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !request.URL.Query().Has("list-type") {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxListingBytes))
	if err != nil {
		return nil, err
	}
	var listing struct {
		Name        string
		IsTruncated *bool
	}
	if xml.Unmarshal(body, &listing) != nil || listing.Name == "" && listing.IsTruncated == nil {
		return nil, fmt.Errorf("the response starts with %.60q, expected the listing of a bucket", body)
	}
	validated := *response
	validated.Body = io.NopCloser(bytes.NewReader(body))
	return &validated, nil
}
