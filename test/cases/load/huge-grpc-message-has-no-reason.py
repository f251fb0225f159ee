"""An oversized gRPC request must get TOO_LARGE. It announces 33 MiB with curl. --control sends 9 MiB."""

import os
import struct
import subprocess
import sys

import fence


def main():
    size = (9 if "--control" in sys.argv else 33) << 20
    with fence.Cluster("--services", "tickets") as c:
        path = os.path.join(c.dir, "message")
        with open(path, "wb") as f:
            f.write(
                struct.pack(">BI", 0, size) + bytes(size * ("--control" in sys.argv))
            )  # The length alone gets the refusal, which curl would miss in mid-upload.
        said = subprocess.run(
            [
                "curl",
                "-s",
                "--noproxy",
                "*",
                "--http2-prior-knowledge",
                "-m",
                "30",
                "-D",
                "-",
                "-o",
                os.devnull,
                "--data-binary",
                "@" + path,
                "-H",
                "Content-Type: application/grpc",
                "-H",
                "TE: trailers",
                "-H",
                "Authorization: Bearer " + c.info["operatorKey"],
                c.of("authority")[0]["url"] + "/rootfence.v1.Authority/Revoke",
            ],
            capture_output=True,
            text=True,
        ).stdout
        fence.check("grpc-status" in said, f"curl got no status: {said}")
        return "TOO_LARGE" in said, " ".join(
            line for line in said.splitlines() if line.startswith(("grpc-status:", "grpc-message", "rootfence"))
        )


try:
    right, saw = main()
except (Exception, SystemExit) as e:
    print("the script could not do its work:", repr(e))
    sys.exit(2)
print(saw)
sys.exit(0 if right else 1)
