# mark: fixed
"""The README's `go get .../guard/temporalguard` gives a module that does not compile.

Git fetches the project from this checkout's last commit. The control also gets the newest client first.
"""

import os
import pathlib
import subprocess
import sys
import tempfile

PROJECT = "github.com/rootfence/rootfence"


def check(work):
    cache, proxy = subprocess.check_output(["go", "env", "GOMODCACHE", "GOPROXY"], text=True).splitlines()
    env = os.environ | {
        "GOMODCACHE": str(work / "modules"),
        "GOPROXY": f"file://{cache}/cache/download,{proxy}",
        "GOFLAGS": "-modcacherw -trimpath -p=4",
        "GOWORK": "off",
        "GOPRIVATE": PROJECT,
        "GIT_CONFIG_COUNT": "1",
        "GIT_CONFIG_KEY_0": f"url.file://{os.getcwd()}.insteadOf",
        "GIT_CONFIG_VALUE_0": f"https://{PROJECT}",
    }
    app = work / "app"
    app.mkdir()
    (app / "main.go").write_text(f'package main\n\nimport _ "{PROJECT}/guard/temporalguard"\n\nfunc main() {{}}\n')

    def go(*args):
        return subprocess.run(["go", *args], cwd=app, env=env, text=True, capture_output=True, timeout=170)

    steps = [("mod", "init", "app"), ("get", f"{PROJECT}/guard/temporalguard")]
    if "--control" in sys.argv:
        steps.insert(1, ("get", f"{PROJECT}/client"))
    for step in steps:
        if (done := go(*step)).returncode != 0:
            return 2, f"could not tell: go {' '.join(step)}: {' '.join(done.stderr.split())[-300:]}"
    used = go("list", "-m", PROJECT).stdout.strip()
    built = go("build", "-o", os.devnull, ".")
    if built.returncode == 0:
        return 0, f"right: it builds with {used}"
    if f"# {PROJECT}/guard/temporalguard" not in built.stderr:
        return 2, f"could not tell: {' '.join(built.stderr.split())[-300:]}"
    return 1, f"WRONG: it does not build with {used}: {built.stderr.splitlines()[-1].rsplit('/', 1)[-1]}"


with tempfile.TemporaryDirectory() as folder:
    try:
        status, seen = check(pathlib.Path(folder))
    except (OSError, subprocess.SubprocessError) as error:
        status, seen = 2, f"could not tell: {error}"
print(seen)
sys.exit(status)
