package web_test

import (
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

func TestBrowserLeavesAHungControllerBehindALoadBalancer(t *testing.T) {
	site := newSite()
	var streamCount, probeCount atomic.Int32
	server := apitest.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		isStream := request.Header.Get("Accept") == "text/event-stream"
		if isStream && streamCount.Add(1) == 1 || request.Method == http.MethodHead && probeCount.Add(1) == 1 {
			<-request.Context().Done()
		}
		site.handler.ServeHTTP(writer, request)
	}))
	tab := startBrowser(t, server.URL)
	tab.signIn("/?vm=running&flow="+url.QueryEscape(exampleFlow), apitest.TracerToken)
	tab.follow("#start")
	tab.waitForCount("#progress", 1)
	site.service.SetVerdict("trace-1", "denied")
	tab.waitForText("#verdict", "rule 120")
}
