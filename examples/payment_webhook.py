"""Credits an account for each payment that a provider reports, however often it is delivered.

A delivery is a POST of {"id": "pay_1", "account": "acme", "units": 100}. Its Signature header is the
HMAC-SHA256 of the body under WEBHOOK_SECRET, in hex. The payment's ID is the purchase's ID, so this
handler stores nothing, and it answers 503 to have a payment delivered again until it is credited.
"""

import hmac
import json
import os
import re
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import settings
from escrow_client import Client, Problem


class Webhook(ThreadingHTTPServer):
    request_queue_size = 1024  # The default of 5 drops deliveries that come together.

    def __init__(self, port: int, escrow: Client, secret: bytes) -> None:
        super().__init__(("127.0.0.1", port), Delivery)
        self.escrow = escrow
        self.secret = secret


class Delivery(BaseHTTPRequestHandler):
    server: Webhook
    timeout = 10

    def do_POST(self) -> None:
        self.send_response(self.take())
        self.end_headers()

    def take(self) -> HTTPStatus:
        length = self.headers.get("Content-Length", "")
        if not re.fullmatch("[0-9]{1,4}", length):
            return HTTPStatus.BAD_REQUEST
        body = self.rfile.read(int(length))
        signature = hmac.new(self.server.secret, body, "sha256").hexdigest()
        if not hmac.compare_digest(signature.encode(), self.headers.get("Signature", "").encode()):
            return HTTPStatus.FORBIDDEN
        try:
            payment = json.loads(body)
        except ValueError:
            return HTTPStatus.BAD_REQUEST
        match payment:
            case {"id": str(payment_id), "account": str(account), "units": int(units)}:
                return self.credit(account, payment_id, units)
        return HTTPStatus.BAD_REQUEST

    def credit(self, account: str, payment_id: str, units: int) -> HTTPStatus:
        result = self.server.escrow.purchase(account, payment_id, units)
        if not isinstance(result, Problem):
            return HTTPStatus.NO_CONTENT
        self.log_error("payment %r: %s: %s", payment_id, result.code, result.detail)
        # The money is paid, so it must come again unless no repair could help. Even `invalid` may be a wrong URL's.
        hopeless = result.code in ("id_reused", "expired")
        return HTTPStatus.UNPROCESSABLE_ENTITY if hopeless else HTTPStatus.SERVICE_UNAVAILABLE


if __name__ == "__main__":
    parser = settings.parser(__doc__)
    parser.add_argument("--port", type=int, default=8080)
    options = parser.parse_args()
    if not os.environ.get("WEBHOOK_SECRET"):
        parser.error("set WEBHOOK_SECRET to the secret that signs deliveries")
    with settings.connect(options) as client:
        webhook = Webhook(options.port, client, os.environ["WEBHOOK_SECRET"].encode())
        print(f"Listening on port {webhook.server_port}", flush=True)
        webhook.serve_forever()
