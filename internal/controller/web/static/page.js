// The server renders all content, escaped. This script only fetches fragments of it, scrolls and copies text.
"use strict";

const echoDelayMilliseconds = 150;
const silenceTimeoutMilliseconds = 4000;
const retryDelayMilliseconds = 1000;
const probeTimeoutMilliseconds = 8000;
const maxURLLength = 8000;
const refreshDelayMilliseconds = 5000;
const navigationTimeoutMilliseconds = 35000;

// patchChildren makes the children of target equal to those of source. It keeps the elements that it can, and with them
// their scroll positions and any selection.
function patchChildren(target, source) {
  [...source.childNodes].forEach((update, index) => {
    const current = target.childNodes[index];
    if (!current) {
      target.append(update.cloneNode(true));
    } else if (current.nodeName !== update.nodeName) {
      current.replaceWith(update.cloneNode(true));
    } else if (current.nodeType !== Node.ELEMENT_NODE) {
      if (current.nodeValue !== update.nodeValue) current.nodeValue = update.nodeValue;
    } else if (!current.isEqualNode(update)) {
      current.getAttributeNames().filter((name) => !update.hasAttribute(name)).forEach((name) => current.removeAttribute(name));
      [...update.attributes].forEach(({ name, value }) => current.setAttribute(name, value));
      patchChildren(current, update);
    }
  });
  while (target.childNodes.length > source.childNodes.length) target.lastChild.remove();
}

// isNavigating is set once the user has begun to load another page, which a reload would cancel.
let isNavigating = false;
let navigationTimer;
// A navigation that the user stops, or that ends in a download, leaves this page in place without a further event.
addEventListener("beforeunload", () => {
  isNavigating = true;
  clearTimeout(navigationTimer);
  navigationTimer = setTimeout(() => { isNavigating = false; }, navigationTimeoutMilliseconds);
});
addEventListener("pageshow", () => { isNavigating = false; });

// isProxyError reports whether response is the error page of a load balancer, which would not reload itself. A demand
// to sign in is left to the user.
function isProxyError(response) {
  return !response.ok && !response.headers.has("Hoptrace-Page") && ![401, 403].includes(response.status);
}

// runWhenServed calls action once a controller answers for url with a status that is not among retriedStatuses. The
// timeout doubles after it has expired, so that a slow controller is waited for.
async function runWhenServed(url, retriedStatuses, action, timeoutMilliseconds = probeTimeoutMilliseconds) {
  const signal = AbortSignal.timeout(timeoutMilliseconds);
  const response = await fetch(url, { method: "HEAD", signal }).catch(() => null);
  const nextTimeoutMilliseconds = signal.aborted ? 2 * timeoutMilliseconds : timeoutMilliseconds;
  if (response && !isProxyError(response) && !retriedStatuses.includes(response.status) && !isNavigating) action();
  else setTimeout(() => runWhenServed(url, retriedStatuses, action, nextTimeoutMilliseconds), retryDelayMilliseconds);
}

// reloadWhenServed waits until a controller answers, so that no other error page replaces this one.
function reloadWhenServed() {
  runWhenServed(location.href, [], () => location.reload());
}

// retryWhenAvailable calls action once a controller serves url without an error of availability.
function retryWhenAvailable(url, action) {
  setTimeout(() => runWhenServed(url, [502, 503, 504], action), retryDelayMilliseconds);
}

function resubmitWhenAvailable(form) {
  form.querySelector("[data-retry-notice]").hidden = false;
  retryWhenAvailable(form.dataset.retryProbe, () => form.submit());
}

// submitWhenServed sends form once, and only when a controller answers. The browser's error page would replace this one and
// repeat nothing.
function submitWhenServed(form) {
  let isPending = false;
  async function trySubmission(timeoutMilliseconds) {
    const signal = AbortSignal.timeout(timeoutMilliseconds);
    const response = await fetch("/static/icon.svg", { cache: "no-store", signal }).catch(() => null);
    const isServed = response && !isProxyError(response);
    document.getElementById("submission").hidden = isServed;
    if (isServed) {
      isPending = false;
      form.submit();
    } else {
      setTimeout(() => trySubmission(signal.aborted ? 2 * timeoutMilliseconds : timeoutMilliseconds), retryDelayMilliseconds);
    }
  }
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    if (isPending) return;
    isPending = isNavigating = true;
    clearTimeout(navigationTimer);
    trySubmission(silenceTimeoutMilliseconds);
  });
}

// replacePostedEntry makes the history load form, which answers a POST, from a query. Going back to it would otherwise need that POST.
function replacePostedEntry(form) {
  const query = new URLSearchParams([...new FormData(form)].filter(([name, value]) => value && !["nonce", "rerun", "shown"].includes(name)));
  history.replaceState(null, "", `${query}`.length < maxURLLength ? `/?${query}` : "/");
}

// guardForm keeps form from being sent if the server would refuse it unread, and shows the values that the browser restores.
function guardForm(form) {
  const flow = form.elements.flow;
  const maxBytes = Number(form.dataset.maxBytes);
  form.addEventListener("input", () => {
    const byteCount = `${new URLSearchParams(new FormData(form))}`.replaceAll("%0A", "%0D%0A").length;
    flow.setCustomValidity(byteCount > maxBytes ? `The form has ${byteCount} bytes, expected at most ${maxBytes}. Paste only the lines of the flow.` : "");
  });
  const details = form.querySelector("details");
  // The browser restores values after the event pageshow.
  addEventListener("pageshow", () => setTimeout(() => {
    details.open ||= [...details.querySelectorAll("input, select")].some((input) => input.value);
  }));
}

// scrollToFocus centers the graph in canvas on its largest loss.
function scrollToFocus(canvas) {
  const focus = canvas.querySelector(".focus rect")?.getBoundingClientRect();
  const view = canvas.getBoundingClientRect();
  if (focus) canvas.scrollLeft += (focus.left + focus.right - view.left - view.right) / 2;
}

// followProgress updates the content of container until the trace has its verdict or the session has ended. A silent
// stream is replaced, because a load balancer keeps it at a controller that hangs. firstTimeoutMilliseconds applies to the first event.
function followProgress(container, firstTimeoutMilliseconds) {
  const connectionAlert = document.getElementById("connection");
  const events = new EventSource(container.dataset.source);
  let silenceTimer;
  function restartSilenceTimer(timeoutMilliseconds) {
    clearTimeout(silenceTimer);
    silenceTimer = setTimeout(() => {
      connectionAlert.hidden = false;
      if (events.readyState === EventSource.CLOSED) return; // A reload is pending.
      events.close();
      followProgress(container, Math.min(2 * timeoutMilliseconds, navigationTimeoutMilliseconds));
    }, timeoutMilliseconds);
  }
  restartSilenceTimer(firstTimeoutMilliseconds);
  events.addEventListener("progress", (event) => {
    const fragment = document.createElement("template");
    fragment.innerHTML = event.data;
    patchChildren(container, fragment.content);
    connectionAlert.hidden = true;
    restartSilenceTimer(silenceTimeoutMilliseconds);
  });
  events.addEventListener("verdict", () => {
    events.close();
    reloadWhenServed();
  });
  // The browser reconnects by itself, unless the server refused the stream. The reloaded page then says why.
  events.addEventListener("error", () => {
    if (events.readyState === EventSource.CLOSED) setTimeout(reloadWhenServed, retryDelayMilliseconds);
  });
}

// refreshPeriodically replaces the content of container by that of the current page while the page is visible. It waits at
// least four times as long as a read took, so that open pages cannot keep a controller busy.
function refreshPeriodically(container, delayMilliseconds = refreshDelayMilliseconds) {
  setTimeout(async () => {
    const startTime = performance.now();
    if (!document.hidden) {
      const signal = AbortSignal.timeout(navigationTimeoutMilliseconds);
      const text = await fetch(location.href, { signal }).then((response) => response.ok ? response.text() : "").catch(() => "");
      const update = new DOMParser().parseFromString(text, "text/html").getElementById(container.id);
      if (update) patchChildren(container, update);
      else container.querySelector("[data-refresh-notice]").hidden = false;
    }
    refreshPeriodically(container, Math.max(refreshDelayMilliseconds, 4 * (performance.now() - startTime)));
  }, delayMilliseconds);
}

// echoFlow shows in output how the server understands the flow and the conditions of form.
function echoFlow(form, output) {
  const inputs = ["flow", "tcp_flags", "packet_size"].map((name) => form.elements[name]);
  const readQuery = () => new URLSearchParams(inputs.map((input) => [input.name, input.value]));
  let timer;
  async function updateEcho() {
    const query = readQuery();
    const response = query.get("flow").trim() && await fetch("/flow", { method: "POST", body: query }).catch(() => null);
    const fragment = response?.ok ? await response.text() : "";
    if (`${query}` === `${readQuery()}`) output.innerHTML = fragment;
  }
  inputs.forEach((input) => input.addEventListener("input", () => {
    clearTimeout(timer);
    timer = setTimeout(updateEcho, echoDelayMilliseconds);
  }));
  updateEcho();
}

function enableCopyButton(button) {
  const label = button.textContent;
  button.hidden = false;
  button.addEventListener("click", async () => {
    const markdown = document.getElementById(button.dataset.copy).textContent;
    await navigator.clipboard.writeText(`${markdown}- Link: ${location.origin}${location.pathname}\n`);
    button.textContent = "Copied";
    setTimeout(() => { button.textContent = label; }, 2000);
  });
}

// The entry of the history would otherwise keep the posted token.
if (location.pathname === "/sign-in") history.replaceState(null, "", "/");
if ("reloads" in document.body.dataset) retryWhenAvailable(location.href, () => location.reload());
document.querySelectorAll("[data-retry-probe]").forEach(resubmitWhenAvailable);
document.querySelectorAll("[data-max-bytes]").forEach(guardForm);
if (location.pathname === "/traces") document.querySelectorAll("[data-max-bytes]").forEach(replacePostedEntry);
document.querySelectorAll("form[method=post]:not([action='/sign-in'])").forEach(submitWhenServed);
document.querySelectorAll("#progress").forEach((container) => followProgress(container, silenceTimeoutMilliseconds));
document.querySelectorAll("[data-refreshes]").forEach((container) => refreshPeriodically(container));
document.querySelectorAll("#flow-echo").forEach((output) => echoFlow(output.closest("form"), output));
document.querySelectorAll(".canvas").forEach(scrollToFocus);
document.querySelectorAll("[data-copy]").forEach(enableCopyButton);
