"""An HTTPS load balancer that sends each request to the first controller whose /readyz passes."""

import http.server
import ssl
import threading
import time

IDLE_TIMEOUT_SECONDS = 90


def start_balancer(cluster, outage_status=503):
    """Returns the URL. The address is cluster.get_address("balancer")."""
    is_ready_by_name = dict.fromkeys(cluster.controller_names, True)

    def check_health(name):
        while True:
            is_ready_by_name[name] = cluster.is_ready(name)
            time.sleep(0.2)

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def forward_request(self):
            if not (name := next(filter(is_ready_by_name.get, cluster.controller_names), None)):
                return self.send_error(outage_status, "No backend is ready")
            connection = cluster.open_connection(name, IDLE_TIMEOUT_SECONDS)
            connection.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers))
            response = connection.getresponse()
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name != "Transfer-Encoding":
                    self.send_header(name, value)
            self.end_headers()
            while content := response.read1():
                self.wfile.write(content)

        do_GET = do_HEAD = do_POST = forward_request

    cluster.issue_certificate("controller", "balancer")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cluster.directory / "balancer/node.pem", cluster.directory / "balancer/node-key.pem")
    server = http.server.ThreadingHTTPServer((cluster.host, 0), Handler)
    server.socket, server.handle_error = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False), lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for name in cluster.controller_names:
        threading.Thread(target=check_health, args=(name,), daemon=True).start()
    cluster.addresses["balancer", "api"] = f"{cluster.host}:{server.server_port}"
    return "https://" + cluster.get_address("balancer")
