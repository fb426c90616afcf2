package daemon

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/controller/web"
	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	sessionSecretTimeout = 2 * time.Second
	// sessionSecretReloadInterval bounds the time for which controllers differ after their external etcd was replaced.
	sessionSecretReloadInterval = time.Minute
)

// startWebPage adds the page to mux, and keeps the key of its sessions current until stop is called.
func (p *controllerProcess) startWebPage(ctx context.Context, opened *store.Store, service web.Service, mux *http.ServeMux) (stop func()) {
	var key web.SessionKey
	mux.Handle("/", p.options.authentication.restrictPageHost(key.WrapHandler(web.NewHandler(service, p.authenticator, opened, p.logger)))) // It authenticates by a cookie.
	ctx, cancel := context.WithCancel(ctx)
	loadSecret := func() (nextDelay time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, sessionSecretTimeout)
		defer cancel()
		secret, err := opened.LoadSessionSecret(ctx)
		if err != nil { // The store logs its own outages.
			return time.Second
		}
		key.SetSecret(secret)
		return sessionSecretReloadInterval
	}
	delay := loadSecret()
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		for contexttime.Sleep(ctx, delay) {
			delay = loadSecret()
		}
	})
	return func() {
		cancel()
		goroutine.Wait()
	}
}

// setPageURL parses the value of --web-url.
func (o *authenticationOptions) setPageURL(text string) error {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Hostname() == "" || strings.TrimSuffix(text, "/") != "https://"+parsed.Host {
		return fmt.Errorf("the URL is %q, expected https://HOST or https://HOST:PORT", text)
	}
	o.pageURL = parsed
	return nil
}

func (o *authenticationOptions) restrictPageHost(page http.Handler) http.Handler {
	if o.pageURL == nil {
		return page
	}
	return web.RequireHost(page, o.pageURL)
}
