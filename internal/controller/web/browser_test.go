package web_test

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
)

var screenshotDirectory = flag.String("screenshot-directory", "", "save a screenshot of each page in this directory")

// browser is one tab of a headless Chromium. A script error or a violation of the content security policy fails the test.
type browser struct {
	t       *testing.T
	ctx     context.Context
	baseURL string
}

func startBrowser(t *testing.T, baseURL string) *browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH; install it to run the browser tests")
	}
	// A killed Chromium leaves a directory with a socket behind. The path of t.TempDir is too long for that socket.
	directory, err := os.MkdirTemp("", "chromium")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	ctx, stopProcess := chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path),
		chromedp.Env("TMPDIR="+directory), chromedp.WSURLReadTimeout(2*time.Minute),
		chromedp.IgnoreCertErrors, chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true))...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages := chromedp.Console(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for message, err := range messages {
			if err == nil && (message.IsException() || message.Source == "security") {
				t.Errorf("browser console: %s", message)
			}
		}
	})
	t.Cleanup(func() {
		closeTab()
		stopProcess()
		cancel()
		group.Wait()
	})
	started := &browser{t, ctx, baseURL}
	started.do(chromedp.EmulateViewport(1280, 720))
	return started
}

func (b *browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	if err := chromedp.Do(b.ctx, steps...); err != nil {
		b.t.Fatal(err)
	}
}

func (b *browser) open(path string) { b.do(chromedp.Navigate(b.baseURL + path)) }

func (b *browser) fill(name, text string) {
	b.do(chromedp.SendKeys(chromedp.CSS(fmt.Sprintf("[name=%s]", name)), text))
}

// follow clicks an element that loads another page.
func (b *browser) follow(selector string) {
	b.t.Helper()
	if _, err := chromedp.RunResponse(b.ctx, chromedp.Click(chromedp.CSS(selector))); err != nil {
		b.t.Fatal(err)
	}
}

func (b *browser) signIn(path, token string) {
	b.open(path)
	b.evaluate(fmt.Sprintf("document.querySelector('[name=token]').value = %q", token))
	b.follow(".sign-in button")
}

// evaluate returns the string that the JavaScript expression gives or promises.
func (b *browser) evaluate(expression string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](expression, chromedp.EvalAwaitPromise))
	if err != nil {
		b.t.Fatal(err)
	}
	return value
}

// waitUntil polls the JavaScript condition, across page loads.
func (b *browser) waitUntil(condition string) {
	b.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if isMet, _ := chromedp.Run(b.ctx, chromedp.Evaluate[bool](condition)); isMet { // An error means that a page is loading.
			return
		}
	}
	b.t.Fatalf("timeout waiting for %s; page:\n%s", condition, b.evaluate("document.body.innerText"))
}

func (b *browser) waitForText(selector, text string) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("[...document.querySelectorAll(%q)].some((element) => element.textContent.includes(%q))", selector, text))
}

func (b *browser) waitForCount(selector string, count int) {
	b.t.Helper()
	b.waitUntil(fmt.Sprintf("document.querySelectorAll(%q).length === %d", selector, count))
}

// inspectPage checks that nothing overflows the window, and saves a screenshot if asked to.
func (b *browser) inspectPage(name string) {
	b.t.Helper()
	b.waitUntil("document.readyState === 'complete' && document.documentElement.scrollWidth <= innerWidth")
	if *screenshotDirectory == "" {
		return
	}
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o644)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

func TestBrowserFollowsATraceFromPasteToVerdict(t *testing.T) {
	site := newSite()
	tab := startBrowser(t, apitest.StartServer(t, site.handler).URL)
	tab.signIn("/", apitest.TracerToken)
	tab.fill("vm", apitest.RunningVM)
	tab.fill("flow", "IP 10.0.1.5.51514 > 10.0.2.9.443")
	tab.waitForText("#flow-echo", "names no protocol")
	tab.fill("flow", ": Flags [S]")
	tab.waitForText("#flow-echo", "Understood as "+exampleFlow)
	tab.inspectPage("form")
	tab.follow("#start")
	tab.waitForText("#progress .badge", "provisional")
	tab.waitUntil("parseInt(document.querySelector('#progress .counts').textContent) >= 3")
	tab.inspectPage("progress")
	site.service.SetVerdict("trace-1", "denied")
	tab.waitForText("#verdict", "denied at host-2: rule 120")

	tab.follow("#rerun")
	tab.waitForText("#flow-echo", exampleFlow)
	tab.do(chromedp.Evaluate[chromedp.Void]("document.querySelectorAll('details input').forEach((input) => { input.value = ''; })"), chromedp.Click(chromedp.CSS("[name=probe]")))
	tab.follow("#start")
	tab.do(chromedp.Click(chromedp.CSS("#cancel"))) // The redirect or the script loads the verdict, whichever is first.
	tab.waitForText("#verdict .badge", "inconclusive")
	if requests := site.service.ListRequests(); len(requests) != 2 || requests[0].GetProbe() || !requests[1].GetProbe() {
		t.Errorf("requests = %v, expected one without probes and its rerun with them", requests)
	}

	tab.follow("nav a[href='/traces']")
	tab.inspectPage("history")
	tab.fill("vm", apitest.RunningVM)
	tab.follow("#search")
	tab.waitForCount("tbody tr", 2)
	tab.follow("nav a[href='/incidents']")
	tab.waitForText("tbody", "412 traces of 37 tenants")
	tab.inspectPage("incidents")
	tab.follow(".caller button")
	tab.open("/traces/trace-1")
	tab.waitForCount(".sign-in", 1)
	tab.inspectPage("sign-in")
}

func TestBrowserDrawsEveryExample(t *testing.T) {
	tab := startBrowser(t, apitest.StartServer(t, newSite().handler).URL)
	tab.signIn("/traces/loop", apitest.ViewerToken)
	tab.waitForText("#verdict", "ttl_expired")
	for _, test := range []struct {
		id                                      string
		nodeCount, lossNodeCount, lossEdgeCount int
	}{
		{"no-loss", 6, 0, 0}, {"no-replies", 3, 0, 0}, {"left-cloud", 5, 0, 0}, {"denied", 3, 1, 0}, {"reply-denied", 4, 1, 0},
		{"branches", 4, 1, 1}, {"mtu", 5, 1, 0}, {"loop", 3, 1, 1}, {"unreachable", 3, 0, 0}, {"no-traffic", 1, 0, 0}, {"hostile", 2, 1, 0},
	} {
		tab.open("/traces/" + test.id)
		tab.waitForCount(".node", test.nodeCount)
		tab.waitForCount(".node.loss", test.lossNodeCount)
		tab.waitForCount(".edge.loss .arrow", test.lossEdgeCount)
		tab.waitForCount("main img", 0)
		tab.inspectPage(test.id)
	}
	tab.waitForText("dd", strings.Split(apitest.HostileText, "\u202e")[1][:28])
	tab.do(chromedp.EmulateViewport(390, 800))
	tab.open("/traces/mtu")
	tab.inspectPage("narrow")
}
