"""In observe mode an old S3 client's own signature is broken on the way, since the proxy changes the signed Host.

--control sends the same request straight to the store."""

import hashlib
import hmac

from rig import *

KEY_ID, KEY, REGION, EMPTY = "AKIAOLDCALLER", "the-old-callers-secret-key", "us-east-1", hashlib.sha256(b"").hexdigest()


def authorization(method, path, host, date):
    """AWS Signature Version 4, which must cover Host."""
    names, scope = "host;x-amz-content-sha256;x-amz-date", f"{date[:8]}/{REGION}/s3/aws4_request"
    canonical = f"{method}\n{path}\n\nhost:{host}\nx-amz-content-sha256:{EMPTY}\nx-amz-date:{date}\n\n{names}\n{EMPTY}"
    key = ("AWS4" + KEY).encode()
    for part in [
        *scope.split("/"),
        f"AWS4-HMAC-SHA256\n{date}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}",
    ]:
        key = hmac.digest(key, part.encode(), "sha256")
    return f"AWS4-HMAC-SHA256 Credential={KEY_ID}/{scope}, SignedHeaders={names}, Signature={key.hex()}"


def main():
    def handle(r):
        if r.headers["Authorization"] == authorization(r.command, r.path, r.headers["Host"], r.headers["X-Amz-Date"]):
            return r.reply(200)
        r.reply(403, b"<Error><Code>SignatureDoesNotMatch</Code></Error>")

    api = Api(handle)
    with Cluster(
        api.url, credential=f"aws_access_key_id = AKIAPROXY\naws_secret_access_key = {SECRET}\naws_region = {REGION}\n"
    ) as c:
        if c.cli("service", "observe", "api", "on").returncode != 0:
            return False, "observe mode is refused for S3"
        url, date = api.url if CONTROL else c.sinks[0]["proxyUrl"], time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        got = fetch(
            url,
            "PUT",
            "/bucket/a",
            b"",
            {
                "X-Amz-Date": date,
                "X-Amz-Content-Sha256": EMPTY,
                "Authorization": authorization("PUT", "/bucket/a", url[len("http://") :], date),
            },
        )
        need(api.seen, f"the request got {got}")
        return got.status != 200, f"the old caller got {got} {got.body.decode()}"


run(main)
