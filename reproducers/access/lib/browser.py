"""Drives headless Chromium over the DevTools protocol on a pair of pipes."""

import json
import os
import select
import subprocess

import harness

FLAGS = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync",
         "--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*", "--ignore-certificate-errors", "--remote-debugging-pipe"]


class Browser:
    """One tab. The cluster owns the process."""

    def __init__(self, cluster, name="chromium"):
        flags = [*FLAGS, f"--user-data-dir={cluster.directory / name}", *(["--no-sandbox"] if os.geteuid() == 0 else [])]
        self.process = cluster.processes[name] = subprocess.Popen(
            ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1', "sh", *flags, "about:blank"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        self.message_id, self.buffer, self.session = 0, b"", {}
        target = self.call_method("Target.createTarget", url="about:blank")
        self.session = self.call_method("Target.attachToTarget", flatten=True, **target)

    def call_method(self, method, **parameters):
        self.message_id += 1
        self.process.stdin.write(json.dumps({"id": self.message_id, "method": method, "params": parameters, **self.session}).encode() + b"\0")
        while True:
            while b"\0" not in self.buffer:
                if not select.select([self.process.stdout], [], [], 60)[0] or not (content := self.process.stdout.read(1 << 20)):
                    raise harness.HarnessError(f"Chromium did not answer {method}")
                self.buffer += content
            encoded, self.buffer = self.buffer.split(b"\0", 1)
            if (message := json.loads(encoded)).get("id") == self.message_id:
                return message.get("result", {})

    def evaluate_script(self, expression):
        """Returns None if a navigation interrupts expression."""
        return self.call_method("Runtime.evaluate", expression=expression, returnByValue=True, awaitPromise=True, userGesture=True).get("result", {}).get("value")

    def has_element(self, selector):
        return self.evaluate_script(f"document.readyState == 'complete' && !!document.querySelector({json.dumps(selector)})")

    def wait_for_element(self, selector, timeout=30):
        if not harness.poll_until(lambda: self.has_element(selector), timeout):
            raise harness.HarnessError(f"no element {selector} after {timeout} s; the page has {self.get_text()[:300]!r}")

    def open_page(self, url, selector="main"):
        self.call_method("Page.navigate", url=url)
        self.wait_for_element(selector)

    def get_text(self):
        return " ".join((self.evaluate_script("document.body?.innerText") or "").split())

    def type_text(self, name, text):
        self.evaluate_script(f"document.querySelector('[name={name}]').select()")
        self.call_method("Input.insertText", text=text)

    def click_element(self, selector):
        self.evaluate_script(f"document.querySelector({json.dumps(selector)}).click()")

    def submit_token(self, token):
        self.type_text("token", token)
        self.click_element(".sign-in button")
