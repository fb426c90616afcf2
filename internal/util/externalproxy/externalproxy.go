// Package externalproxy limits HTTPS_PROXY to the connections that leave the cluster.
package externalproxy

import (
	"net/http"
	"net/url"
	"os"

	"golang.org/x/net/http/httpproxy"
)

var selectProxy = httpproxy.FromEnvironment().ProxyFunc()

// Select is http.ProxyFromEnvironment for the environment at the start of the process.
func Select(request *http.Request) (*url.URL, error) { return selectProxy(request.URL) }

// DisableDefault makes http.ProxyFromEnvironment select no proxy. It must precede the first call of that. etcd dials its peers with
// transports of its own before they can be configured.
func DisableDefault() error { return os.Setenv("NO_PROXY", "*") }
