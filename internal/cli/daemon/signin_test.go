package daemon_test

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/cookiejar"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"

	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// testProvider is an OpenID Connect provider.
type testProvider struct {
	*httptest.Server
	key          *ecdsa.PrivateKey
	areKeysValid atomic.Bool
}

func startProvider(t *testing.T) *testProvider {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	testrequire.NoError(t, err)
	provider := &testProvider{key: key}
	endpoints := &oidctest.Server{
		PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "key", Algorithm: oidc.ES256}}, Algorithms: []string{oidc.ES256},
	}
	provider.Server = httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/keys" && !provider.areKeysValid.Load() {
			http.Error(writer, "the provider's error page", http.StatusBadGateway)
			return
		}
		endpoints.ServeHTTP(writer, request)
	}))
	t.Cleanup(provider.Close)
	endpoints.SetIssuer(provider.URL)
	return provider
}

func (p *testProvider) signToken(claims string) string {
	return oidctest.SignIDToken(p.key, "key", oidc.ES256,
		fmt.Sprintf(`{"iss":%q,"exp":%d,"email":"user@example.net","email_verified":true,%s}`, p.URL, time.Now().Add(time.Hour).Unix(), claims))
}

func (c *testCluster) writeCertificate(name string, server *httptest.Server) {
	c.writeFile(name, string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})))
}

func (c *testCluster) newTransport() *http.Transport {
	authority, err := pki.LoadAuthority(c.getPath("ca"))
	testrequire.NoError(c.t, err)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authority.Pool()}, ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// testBrowser keeps cookies, and sends the headers with which a browser marks a request of the page's own origin.
type testBrowser struct {
	t      *testing.T
	client *http.Client
	origin string
}

func newBrowser(t *testing.T, transport http.RoundTripper, origin string) *testBrowser {
	jar, err := cookiejar.New(nil)
	testrequire.NoError(t, err)
	return &testBrowser{t: t, client: &http.Client{Transport: transport, Jar: jar}, origin: origin}
}

// fetch returns the status code, a space and the body.
func (b *testBrowser) fetch(method, path, body string, header http.Header) string {
	request, err := http.NewRequestWithContext(b.t.Context(), method, b.origin+path, strings.NewReader(body))
	testrequire.NoError(b.t, err)
	request.Header = header
	response, err := b.client.Do(request)
	testrequire.NoError(b.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	testrequire.NoError(b.t, err)
	return fmt.Sprint(response.StatusCode, " ", string(content))
}

func (b *testBrowser) getPage(path string) string {
	return b.fetch(http.MethodGet, path, "", http.Header{})
}

func (b *testBrowser) postForm(path string, form url.Values) string {
	return b.fetch(http.MethodPost, path, form.Encode(),
		http.Header{"Content-Type": {"application/x-www-form-urlencoded"}, "Origin": {b.origin}, "Sec-Fetch-Site": {"same-origin"}})
}

func (b *testBrowser) signIn(token string) string {
	return b.postForm("/sign-in", url.Values{"token": {token}, "next": {"/traces"}})
}

func (b *testBrowser) getStatus(token string) string {
	return b.fetch(http.MethodPost, hoptracev1connect.TraceServiceGetStatusProcedure, "{}",
		http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + token}})
}

func TestSignInThroughOIDC(t *testing.T) {
	t.Parallel()
	cluster, provider := newTestCluster(t), startProvider(t)
	cluster.writeCertificate("provider.pem", provider.Server)
	controller := cluster.defineController()
	controller.arguments = append(controller.arguments, "--oidc-issuer", provider.URL, "--oidc-client-id", "hoptrace", "--oidc-role", "support=tracer",
		"--oidc-ca-file", "provider.pem", "--oidc-trusted-audience", "account", "--audit-log", "audit/audit.log", "--log-level", "error")
	controller.launchEmbedded()
	waitUntilReady(controller)
	cluster.importInventory()
	browser := newBrowser(t, cluster.newTransport(), "https://"+cluster.joinAddresses(7443))
	token := provider.signToken(`"aud":["hoptrace","account"],"azp":"hoptrace","groups":["support"]`)

	for _, response := range []string{browser.getStatus(token), browser.signIn(token)} {
		if !strings.HasPrefix(response, "503 ") || strings.Contains(response, "error page") {
			t.Errorf("the response is %s while the key endpoint fails, expected 503 without the provider's page", response)
		}
	}
	provider.areKeysValid.Store(true)
	cluster.token = token
	id := cluster.submitTrace() // The command line retries until the keys are fetched again.
	cluster.expectText(browser.signIn(token), "200 ", "oidc:user@example.net", id)
	cluster.expectText(browser.getPage("/traces/"+id), "200 ")
	cluster.expectFailure("inventory export", "has role tracer")
	for claims, expected := range map[string]string{
		`"aud":["hoptrace","other"],"groups":["support"]`:     "401 ",
		`"aud":"hoptrace","azp":"other","groups":["support"]`: "401 ",
		`"aud":"hoptrace","groups":["staff"]`:                 "403 ",
	} {
		for _, response := range []string{browser.getStatus(provider.signToken(claims)), browser.signIn(provider.signToken(claims))} {
			if !strings.HasPrefix(response, expected) {
				t.Errorf("claims %s: the response is %.200s, expected %s", claims, response, expected)
			}
		}
	}
	audit := cluster.readFile("audit/audit.log")
	cluster.expectText(audit, `"event":"trace_created","caller":"oidc:user@example.net","address":"127.`, `"event":"trace_read"`,
		`"traces":["`+id+`"]`, `"event":"sign_in_failed"`, `azp is \"other\"`, `"event":"request_refused"`)
	if strings.Contains(audit, token[:40]) {
		t.Error("the audit log contains a token")
	}
	cluster.expectText(controller.getMonitoringPage("/metrics"), "hoptrace_controller_failed_sign_ins_total 4")
}

// startProxy starts a load balancer that ends TLS, sends each request to the next controller, and rewrites its host.
func (c *testCluster) startProxy() *httptest.Server {
	var requestCount atomic.Uint64
	proxy := httptest.NewUnstartedServer(&httputil.ReverseProxy{Transport: c.newTransport(), Rewrite: func(request *httputil.ProxyRequest) {
		controller := c.controllers[requestCount.Add(1)%uint64(len(c.controllers))]
		request.SetURL(&url.URL{Scheme: "https", Host: controller.host + ":7443"})
		request.SetXForwarded()
	}})
	proxy.EnableHTTP2 = true
	proxy.StartTLS()
	c.t.Cleanup(proxy.Close)
	return proxy
}

// startTCPBalancer passes each connection to the next controller, and returns its own address.
func (c *testCluster) startTCPBalancer() string {
	listener, err := net.Listen("tcp", balancerHost+":0")
	testrequire.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	relay := func(destination, source net.Conn) {
		defer destination.Close()
		_, _ = io.Copy(destination, source) // Either end may close first.
	}
	go func() {
		for index := 0; ; index++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			if backend, err := net.Dial("tcp", c.controllers[index%len(c.controllers)].host+":7443"); err == nil {
				go relay(backend, client)
				go relay(client, backend)
			} else {
				client.Close()
			}
		}
	}()
	return listener.Addr().String()
}

func TestSignInThroughALoadBalancer(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	cluster.importInventory()
	cluster.startCollector("--store-endpoints", cluster.joinAddresses(7001))
	proxy, balancerAddress := cluster.startProxy(), cluster.startTCPBalancer()
	cluster.writeCertificate("proxy.pem", proxy)
	singleUse := cluster.newTransport()
	singleUse.DisableKeepAlives = true
	for flags, browser := range map[string]*testBrowser{
		"--ca-file proxy.pem --server " + proxy.Listener.Addr().String(): newBrowser(t, proxy.Client().Transport, proxy.URL),
		"--server " + balancerAddress:                                    newBrowser(t, singleUse, "https://"+balancerAddress),
	} {
		words := strings.Fields(cluster.run("trace --vm vm-1 --deadline 10m --no-wait "+flags+" --flow", "tcp 10.0.1.5:51514 -> 10.0.2.9:443"))
		id := words[len(words)-1]
		cluster.expectText(browser.getPage("/traces/"+id), "401 ")
		cluster.expectText(browser.signIn("hoptrace_UNKNOWN"), "401 ", "not valid")
		cluster.expectText(browser.signIn(cluster.token), "200 ", id)
		for range cluster.controllers {
			cluster.expectText(browser.getPage("/traces/"+id), "200 ", "operator")
		}
		cluster.expectText(browser.postForm("/traces/"+id+"/cancel", nil), "200 ")
		cluster.expectFailure("watch "+id+" "+flags, "INCONCLUSIVE")
		cluster.expectText(browser.postForm("/sign-out", nil), "401 ")
	}
	logs := cluster.readFile("c0.log") + cluster.readFile("c1.log") + cluster.readFile("c2.log")
	cluster.expectText(logs, `"event":"trace_cancelled","caller":"operator"`, `"forwarded_for":"127.0.0.1","reason":"the bearer token is not valid"`)
}

func TestSignOutHoldsAtEveryControllerAndAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := startTestCluster(t, 3)
	origin := &url.URL{Scheme: "https", Host: cluster.controllers[0].host + ":7443"}
	browser, otherBrowser := newBrowser(t, cluster.newTransport(), origin.String()), newBrowser(t, cluster.newTransport(), origin.String())
	cluster.expectText(browser.signIn(cluster.token), "200 ")
	cluster.expectText(otherBrowser.signIn(cluster.token), "200 ")
	expectStatus := func(cookie *http.Cookie, expectedTexts ...string) {
		t.Helper()
		for _, controller := range cluster.controllers {
			copied := newBrowser(t, cluster.newTransport(), "https://"+controller.host+":7443")
			cluster.expectText(copied.fetch(http.MethodGet, "/traces", "", http.Header{"Cookie": {cookie.String()}}), expectedTexts...)
		}
	}
	cookie := browser.client.Jar.Cookies(origin)[0]
	expectStatus(cookie, "200 ")
	cluster.expectText(browser.postForm("/sign-out", nil), "401 ")
	expectStatus(cookie, "401 ", "was signed out")
	for _, controller := range cluster.controllers {
		controller.kill()
	}
	for _, controller := range cluster.controllers {
		controller.launchEmbedded()
	}
	waitUntilReady(cluster.controllers...)
	expectStatus(cookie, "401 ", "was signed out")
	expectStatus(otherBrowser.client.Jar.Cookies(origin)[0], "200 ")
}

func TestPageHasItsOwnNameAndCertificate(t *testing.T) {
	t.Parallel()
	// The certificate of httptest is for example.com.
	operator := httptest.NewTLSServer(nil)
	operator.Close()
	key, err := x509.MarshalPKCS8PrivateKey(operator.TLS.Certificates[0].PrivateKey)
	testrequire.NoError(t, err)
	cluster := newTestCluster(t)
	cluster.writeCertificate("api.pem", operator)
	cluster.writeFile("api-key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	controller := cluster.defineController()
	controller.arguments = append(controller.arguments, "--api-certificate-file", "api.pem", "--api-key-file", "api-key.pem", "--web-url", "https://example.com:7443")
	controller.launchEmbedded()
	waitUntilReady(controller)
	cluster.importInventory()

	transport := &http.Transport{TLSClientConfig: operator.Client().Transport.(*http.Transport).TLSClientConfig}
	transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, network, cluster.joinAddresses(7443))
	}
	defer transport.CloseIdleConnections()
	cluster.expectText(newBrowser(t, transport, "https://example.com:7443").signIn(cluster.token), "200 ", "operator")
	byAddress := newBrowser(t, cluster.newTransport(), "https://"+cluster.joinAddresses(7443))
	byAddress.client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	cluster.expectText(byAddress.getPage("/traces"), "303 ", "https://example.com:7443/traces")
}
