package web

import (
	"net/http"
	"net/url"
	"strings"
)

// RequireHost serves the page only under the host name of pageURL, and redirects other requests there. Browsers send a cookie
// to every port of its host, so no session may start under a name for which other services have a certificate.
func RequireHost(handler http.Handler, pageURL *url.URL) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.EqualFold((&url.URL{Host: request.Host}).Hostname(), pageURL.Hostname()) {
			handler.ServeHTTP(writer, request)
			return
		}
		target := url.URL{Scheme: "https", Host: pageURL.Host, Path: "/"}
		if request.Method == http.MethodGet {
			target.Path, target.RawQuery = request.URL.Path, request.URL.RawQuery
		}
		setSessionCookies(writer, request, "", -1)
		http.Redirect(writer, request, target.String(), http.StatusSeeOther)
	})
}
