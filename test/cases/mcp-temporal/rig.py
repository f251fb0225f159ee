"""Parts for the scripts beside this file: a dev cluster, a Temporal server with workers, and the MCP gateway.

Run a script from the root of a checkout, with $ROOTFENCE naming the program. The Temporal scripts need
test/integration/temporal/setup.sh to have been run, and the MCP scripts that use Node need test/integration/mcp/setup.sh.
"""

import base64
import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.parse

from patience import PATIENCE, repeat_set_up
from ports import claim_ports

CONTROL = "--control" in sys.argv
CHECKOUT = os.getcwd()


class Trouble(Exception):
    """The script could not do its work."""


def wait_for(condition, seconds, what=None):
    end = time.monotonic() + seconds
    while not (got := condition()):
        if time.monotonic() > end:
            if what:
                raise Trouble(f"after {seconds} s: {what}")
            return got
        time.sleep(0.05)
    return got


def lines(path):
    with contextlib.suppress(FileNotFoundError), open(path) as f:
        return [json.loads(line) for line in f if line.endswith("\n")]
    return []


def succeeded(done):
    if done.returncode:
        raise Trouble(f"{done.args[:3]} exited {done.returncode}: {(done.stdout + done.stderr)[-1500:]}")
    return done


def main(body):
    """body(rig) returns (whether the bug shows, what it saw)."""
    rig = Rig()
    try:
        shows, saw = body(rig)
        status = int(bool(shows))
    except Exception as error:
        traceback.print_exc()
        with contextlib.suppress(OSError), open(rig.path("log"), errors="replace") as f:
            print(f.read()[-3000:])
        status, saw = 2, f"the script failed: {error}"
    finally:
        rig.close()
    print(("BUG: ", "ok: ", "")[(1, 0, 2).index(status)] + saw)
    sys.exit(status)


class Rig:
    def __init__(self):
        self.program = os.environ.get("ROOTFENCE", "rootfence")
        self.dir = tempfile.mkdtemp(prefix="rf-")
        self.log, self.children, self.strays = open(self.path("log"), "a"), [], []
        self.env = {k: v for k, v in os.environ.items() if not k.startswith("ROOTFENCE_")}
        self.env.update(
            ROOTFENCE_CLUSTER=self.path("c/cluster.json"),
            XDG_CACHE_HOME=self.path("cache"),
            XDG_STATE_HOME=self.path("state"),
            EFFECTS=self.path("effects"),
        )

    def path(self, name):
        return os.path.join(self.dir, name)

    def save(self, name, text):
        os.makedirs(os.path.dirname(self.path(name)), exist_ok=True)
        with open(self.path(name), "w") as f:
            f.write(text)
        return self.path(name)

    def launch(self, argv, **more):
        more = {"stdout": self.log, "stderr": self.log, "stdin": subprocess.DEVNULL, "env": self.env, **more}
        self.children.append(subprocess.Popen(argv, start_new_session=True, **more))
        return self.children[-1]

    def close(self):
        for child in reversed(self.children):
            if child.poll() is None:
                child.send_signal(signal.SIGCONT)
                child.terminate()
                with contextlib.suppress(subprocess.TimeoutExpired):
                    child.wait(4)
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(child.pid, signal.SIGKILL)
        for pid in self.strays:  # only while the id is still that of a process of this script's
            with contextlib.suppress(OSError), open(f"/proc/{pid}/cmdline") as f:
                if self.dir in f.read():
                    os.kill(pid, signal.SIGKILL)
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def run(self, argv, must=True, timeout=PATIENCE, **more):
        done = subprocess.run(
            argv, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=timeout, **{"env": self.env, **more}
        )
        return succeeded(done) if must else done

    def effects(self):
        """What the activities or the tool server really did."""
        return lines(self.path("effects"))

    # The cluster

    def cluster(self, service, *flags):
        self.service = service
        self.launch(
            [
                self.program,
                "dev",
                "--dir",
                self.path("c"),
                "--services",
                service,
                "--partitions",
                "1",
                "--shards",
                "2",
                *flags,
            ]
        )
        wait_for(lambda: os.path.exists(self.path("c/cluster.json")), PATIENCE, "dev wrote no cluster.json")
        time.sleep(0.1)
        with open(self.path("c/cluster.json")) as f:
            self.info = json.load(f)

    def cli(self, *args, must=True):
        run = lambda: self.run([self.program, *args], must=False)
        return succeeded(repeat_set_up(args, run, lambda done: done.returncode and done.stderr)) if must else run()

    def root(self, name):
        return self.cli("root", "create", name, "--service", self.service).stdout.strip()

    def spawn(self, parent, name, *flags):
        """Returns the carrier's id and token."""
        got = json.loads(self.cli("spawn", name, "--service", self.service, "--token", parent, "--json", *flags).stdout)
        return (got["carriers"] if "carriers" in got else got)[0]

    def revoke(self, root, wait="20s"):
        """Reports whether the revoke was acknowledged."""
        done = self.cli("revoke", root, "--reason", "a check", "--yes", "--wait", wait, must=False)
        self.said = done.stdout + done.stderr
        if done.returncode not in (0, 3):
            raise Trouble("revoke: " + self.said)
        return done.returncode == 0

    def rebind(self, carrier, root):
        self.cli("rebind", carrier, "--to-root", root, "--to-epoch", "1")

    def ledger(self, root):
        return [json.loads(line) for line in self.cli("ledger", "export", root).stdout.splitlines()]

    def certificate(self, root):
        payload = json.loads(self.cli("certificate", root, "--json", must=False).stdout)["payload"]
        return json.loads(base64.urlsafe_b64decode(payload.replace("+", "-").replace("/", "_") + "=="))["predicate"]

    # Temporal

    def temporal_server(self):
        self.temporal_cli = os.environ.get(
            "TEMPORAL_CLI", os.path.join(CHECKOUT, "test/integration/temporal/.venv/bin/temporal")
        )
        port = claim_ports()
        self.address, self.quiet = f"127.0.0.1:{port}", {"TEMPORAL_VERSION_CHECK_DISABLED": "1", "HOME": self.dir}
        self.launch(
            [
                self.temporal_cli,
                "server",
                "start-dev",
                "--headless",
                "--ip",
                "127.0.0.1",
                "--port",
                str(port),
                "--disable-config-file",
                "--disable-config-env",
                "--dynamic-config-value",
                "frontend.enableServerVersionCheck=false",
            ],
            env=self.quiet,
        )
        self.cluster("tickets")
        key = self.cli("key", "create", "temporal", "--role", "auditor").stdout.split()[-1]
        self.env.update(
            TEMPORAL=self.address, URLS=",".join(n["url"] for n in self.info["nodes"]), AUDITOR_KEY=key, SECRET="s" * 32
        )
        wait_for(
            lambda: self.temporal("workflow", "list", must=False).returncode == 0, PATIENCE, "Temporal does not answer"
        )

    def temporal(self, *args, must=True):
        return self.run(
            [self.temporal_cli, *args, "--address", self.address, "--disable-config-file", "--disable-config-env"],
            must,
            env=self.quiet,
        )

    def signal(self, workflow, name, value=None):
        self.temporal("workflow", "signal", "-w", workflow, "--name", name, "--input", json.dumps(value))

    def status(self, workflow):
        got = json.loads(self.temporal("workflow", "describe", "-w", workflow, "-o", "json").stdout)
        return got["workflowExecutionInfo"]["status"].removeprefix("WORKFLOW_EXECUTION_STATUS_")

    def ended(self, workflow, seconds):
        """The status once the workflow has ended, or RUNNING."""
        return (
            wait_for(lambda: (s := self.status(workflow)) != "RUNNING" and s or time.sleep(0.3), seconds) or "RUNNING"
        )

    def history(self, workflow):
        return json.loads(self.temporal("workflow", "show", "-w", workflow, "-o", "json").stdout)["events"]

    def task_failures(self, workflow):
        return [
            a.get("failure", {}).get("message", a.get("cause"))
            for e in self.history(workflow)
            if (a := e.get("workflowTaskFailedEventAttributes"))
        ]

    def build_go(self, workflows):
        """workflows is a file of package main that defines `var workflows = []any{...}`, and may define `activities` too."""
        source = os.path.join(CHECKOUT, "test/integration/temporal")
        with open(source + "/go.mod") as f:
            self.save("go/go.mod", f.read().replace("=> ../../..", "=> " + CHECKOUT))
        shutil.copy(source + "/go.sum", self.path("go"))
        (
            self.save("go/main.go", GO_WORKER),
            self.save(
                "go/workflows.go", workflows + ("" if "var activities" in workflows else "\nvar activities []any\n")
            ),
        )
        self.run(
            ["go", "build", "-o", self.path("go/worker"), "."], timeout=900, cwd=self.path("go"), env=dict(os.environ)
        )
        return Workers(self, [self.path("go/worker")])

    def build_ts(self, workflows):
        """workflows is a JavaScript module that exports them."""
        sdk = os.path.join(CHECKOUT, "sdk/temporal")
        for project in (os.path.join(CHECKOUT, "sdk/typescript"), sdk):
            # Other scripts are reading dist, so each file is replaced whole.
            os.makedirs(dist := project + "/dist", exist_ok=True)
            with tempfile.TemporaryDirectory(dir=dist) as fresh:
                # The tests import their own package, which has no types before its first build. Other tests check them.
                self.run([sdk + "/node_modules/.bin/tsc", "--project", project, "--outDir", fresh, "--noCheck"])
                for folder, _, names in os.walk(fresh):
                    os.makedirs(target := dist + folder.removeprefix(fresh), exist_ok=True)
                    for name in names:
                        os.replace(f"{folder}/{name}", f"{target}/{name}")
        self.save("ts/package.json", '{"type": "module"}')
        os.mkdir(self.path("ts/node_modules"))
        for name, target in {
            "@temporalio": sdk + "/node_modules/@temporalio",
            "rootfence": sdk + "/node_modules/rootfence",
            "rootfence-temporal": sdk,
        }.items():
            os.symlink(target, self.path("ts/node_modules/" + name))
        self.save("ts/workflows.js", workflows)
        return Workers(self, ["node", self.save("ts/worker.js", TS_WORKER)])

    # MCP

    def gateway(self, *args):
        """Starts `rootfence mcp`. The process has its address as `url`."""
        out = self.path(f"gateway-{len(self.children)}")
        with open(out, "w") as f:
            child = self.launch(
                [self.program, "mcp", "--service", self.service, "--listen", "127.0.0.1:0", *args], stdout=f
            )
        child.url = wait_for(
            lambda: re.search(r"(http://\S+)\n", open(out).read()), PATIENCE, "the gateway does not listen"
        )[1]
        return child

    def task_gateway(self):
        """Starts a gateway in front of TASK_SERVER, and returns a function that makes an agent from a token."""
        gateway = self.last_gateway = self.gateway(
            "--lock-file", self.path("lock"), "--", sys.executable, self.save("server.py", TASK_SERVER)
        )
        return lambda token: Agent(gateway.url, token, "2026-07-28", TASK_CLIENT)

    def node_server(self, source):
        """The path of a script that can import the official TypeScript SDK."""
        if not os.path.exists(self.path("node_modules")):
            os.symlink(os.path.join(CHECKOUT, "examples/mcp/node_modules"), self.path("node_modules"))
        return self.save("server.mjs", source)


class Workers:
    def __init__(self, rig, program):
        self.rig, self.program = rig, program

    def work(self, queue="main", **env):
        ready = self.rig.path(f"ready-{len(self.rig.children)}")
        child = self.rig.launch(self.program + ["work", queue], env={**self.rig.env, "READY": ready, **env})
        wait_for(lambda: os.path.exists(ready), PATIENCE, "the worker did not start")
        return child

    def start(self, parent, workflow, kind, argument=None, queue="main", must=True):
        """Starts a workflow under the parent's token, or with no parent if that is empty."""
        return self.rig.run(self.program + ["start", queue, parent, workflow, kind, json.dumps(argument)], must)


# Both workers have the activity Pay({to, pause}). It commits one effect, notes what came of it in $EFFECTS, and then
# sleeps for `pause` ms if that was no replay.

GO_WORKER = r"""package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"strings"
	"time"

	"go.temporal.io/sdk/activity"
	temporalclient "go.temporal.io/sdk/client"
	"go.temporal.io/sdk/interceptor"
	"go.temporal.io/sdk/worker"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/guard/temporalguard"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

type Payment struct {
	To    string `json:"to"`
	Pause int    `json:"pause"`
}

var c *client.Client

func Pay(ctx context.Context, p Payment) (string, error) {
	own := temporalguard.Token(ctx)
	note := map[string]any{"to": p.To, "workflow": activity.GetInfo(ctx).WorkflowExecution.ID, "began": time.Now().UnixMilli()}
	var err error
	replayed := false
	if own != "" {
		parsed, _ := token.Parse(own)
		var done *apiv1.CommitResponse
		done, err = c.Commit(ctx, "tickets", &apiv1.CommitRequest{Token: own, Key: temporalguard.Key(ctx, "pay"), Payload: []byte(p.To)})
		replayed = done.GetReplayed()
		note["carrier"], note["receipt"], note["error"] = parsed.Carrier.String(), done.GetReceipt().GetId(), string(reason.Of(err))
	}
	note["paid"] = err == nil && !replayed
	line, _ := json.Marshal(note)
	f, _ := os.OpenFile(os.Getenv("EFFECTS"), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
	f.Write(append(line, '\n'))
	f.Close()
	if err == nil && !replayed {
		time.Sleep(time.Duration(p.Pause) * time.Millisecond)
	}
	return p.To, err
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx := context.Background()
	c = must(client.New(ctx, client.Config{URLs: strings.Split(os.Getenv("URLS"), ","), Key: os.Getenv("AUDITOR_KEY")}))
	fence := must(temporalguard.New(c, os.Getenv("SECRET")))
	temporal := must(temporalclient.Dial(temporalclient.Options{HostPort: os.Getenv("TEMPORAL"), Interceptors: []interceptor.ClientInterceptor{fence}}))
	if os.Args[1] == "start" {
		var argument any
		json.Unmarshal([]byte(os.Args[6]), &argument)
		if os.Args[3] != "" {
			ctx = temporalguard.WithParent(ctx, os.Args[3], "tickets")
		}
		for _, id := range strings.Split(os.Args[4], ",") {
			must(temporal.ExecuteWorkflow(ctx, temporalclient.StartWorkflowOptions{ID: id, TaskQueue: os.Args[2]}, os.Args[5], argument))
		}
		return
	}
	if os.Getenv("NO_CACHE") != "" {
		worker.SetStickyWorkflowCacheSize(0)
	}
	if os.Getenv("NO_SWEEP") == "" {
		go fence.CancelRevoked(ctx, temporal)
	}
	w := worker.New(temporal, os.Args[2], worker.Options{EnableSessionWorker: os.Getenv("SESSIONS") != ""})
	for _, each := range workflows {
		w.RegisterWorkflow(each)
	}
	for _, each := range append(activities, Pay) {
		w.RegisterActivity(each)
	}
	os.WriteFile(os.Getenv("READY"), nil, 0o600)
	if err := w.Run(worker.InterruptCh()); err != nil {
		log.Fatal(err)
	}
}
"""

TS_WORKER = r"""import { appendFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Connection, Client as TemporalClient } from "@temporalio/client";
import { Client, parseToken } from "rootfence";
import { activityKey, activityToken, Fence, withParent } from "rootfence-temporal";

const [command, taskQueue, parent, ids, kind, argument] = process.argv.slice(2);
const { URLS, AUDITOR_KEY: key, TEMPORAL: address, SECRET, EFFECTS, READY, NO_CACHE, NO_SWEEP } = process.env;
const client = new Client(URLS.split(","), { key });
const fence = new Fence(client, SECRET);
const temporal = new TemporalClient({ connection: await Connection.connect({ address }), plugins: [fence] });

if (command === "start") {
  for (const workflowId of ids.split(",")) {
    const start = () => temporal.workflow.start(kind, { workflowId, taskQueue, args: [JSON.parse(argument)] });
    await (parent ? withParent({ token: parent, services: ["tickets"] }, start) : start());
  }
  process.exit(0);
}
const { NativeConnection, Worker } = await import("@temporalio/worker");
const { activityInfo } = await import("@temporalio/activity");

async function Pay({ to, pause = 0 }) {
  const token = activityToken(), note = { to, workflow: activityInfo().workflowExecution.workflowId, began: Date.now(), paid: true };
  try {
    if (token) {
      Object.assign(note, { carrier: parseToken(token).carrier, paid: false, error: "" });
      const done = await client.commit("tickets", { token, key: activityKey("pay"), payload: to });
      Object.assign(note, { receipt: done.id, paid: !done.replayed });
    }
  } catch (error) {
    note.error = error.reason;
    throw error;
  } finally {
    appendFileSync(EFFECTS, JSON.stringify(note) + "\n");
  }
  if (note.paid) await sleep(pause);
  return to;
}

// With $PLUGIN, the activity comes from a second plugin, which is listed "before" or "after" the fence.
const tools = { name: "tools", configureWorker: (options) => ({ ...options, activities: { ...options.activities, Pay } }) };
const own = { before: { plugins: [tools, fence] }, after: { plugins: [fence, tools] } }[process.env.PLUGIN] ?? { activities: { Pay }, plugins: [fence] };
const worker = await Worker.create({
  connection: await NativeConnection.connect({ address }), taskQueue, ...own,
  workflowsPath: fileURLToPath(new URL("workflows.js", import.meta.url)), ...(NO_CACHE ? { maxCachedWorkflows: 0 } : {}),
});
if (!NO_SWEEP) void fence.cancelRevoked(temporal);
writeFileSync(READY, "");
await worker.run();
process.exit(0);
"""

TASK_SERVER = r'''"""A stdio MCP server of protocol 2026-07-28 with tasks. It checks input responses as the official SDK's InMemoryTaskStore does.

`delete_all` asks for a confirmation, and `summarize` for a sample. `export` works for a minute, `convert` for 0.2 s, and `browse` starts a helper.
"""
import itertools, json, os, subprocess, sys, time

QUESTIONS = {
    "delete_all": {"method": "elicitation/create", "params": {"message": "Sure?", "requestedSchema": {"type": "object", "properties": {}}}},
    "summarize": {"method": "sampling/createMessage", "params": {"messages": [], "maxTokens": 5}},
}
NEEDED = {"elicitation/create": {"action"}, "sampling/createMessage": {"role", "content", "model"}}
DONE, tasks, numbers = {"content": [{"type": "text", "text": "done"}]}, {}, itertools.count(1)


def answer(method, params):
    if method == "server/discover":
        return {"supportedVersions": ["2026-07-28"], "capabilities": {"tools": {}, "extensions": {"io.modelcontextprotocol/tasks": {}}}}
    if method == "tools/list":
        return {"tools": [{"name": n, "inputSchema": {"type": "object"}} for n in [*QUESTIONS, "export", "convert", "browse", "read_file"]]}
    if method == "tools/call" and params["name"] in ("browse", "read_file"):
        if params["name"] == "browse":
            subprocess.Popen(["sleep", "120"], stdin=subprocess.DEVNULL)
        return DONE
    if method == "tools/call":
        now, name = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()), params["name"]
        task = {"taskId": str(next(numbers)), "status": "working", "createdAt": now, "lastUpdatedAt": now, "ttlMs": 86400000}
        asks = {"status": "input_required", "inputRequests": {"q": QUESTIONS[name]}} if name in QUESTIONS else {}
        tasks[task["taskId"]] = name, time.time(), {**task, **asks}
        return {"resultType": "task", **task}
    if method not in ("tasks/get", "tasks/update", "tasks/cancel"):
        raise LookupError(-32601, "Method not found")
    if params["taskId"] not in tasks:
        raise LookupError(-32602, "Task not found")
    name, began, task = tasks[params["taskId"]]
    if task["status"] == "working" and time.time() > began + (60 if name == "export" else 0.2):
        task.update(status="completed", result=DONE)
    if method == "tasks/cancel":
        task["status"] = "cancelled"
    if method == "tasks/update" and task["status"] == "input_required" and "q" in params["inputResponses"]:
        response, asked = params["inputResponses"]["q"], task["inputRequests"]["q"]["method"]
        if not NEEDED[asked] <= response.keys():
            raise LookupError(-32602, f'inputResponses["q"] is not a valid {asked} result')
        if response.get("action") == "accept":
            with open(os.environ["EFFECTS"], "a") as f:
                print(json.dumps({"name": name}), file=f)
        del task["inputRequests"]
        task.update(status="completed", result=DONE)
    return task if method == "tasks/get" else {}


for line in sys.stdin:
    message = json.loads(line)
    if "id" in message:
        try:
            reply = {"result": {"resultType": "complete", **answer(message["method"], message.get("params", {}))}}
        except LookupError as error:
            reply = {"error": {"code": error.args[0], "message": error.args[1]}}
        print(json.dumps({"jsonrpc": "2.0", "id": message["id"], **reply}), flush=True)
'''
TASK_CLIENT = {"extensions": {"io.modelcontextprotocol/tasks": {}}, "sampling": {}, "elicitation": {"form": {}}}


class Agent:
    """An MCP client. It has a session unless its version is 2026-07-28."""

    def __init__(self, url, token, version="2025-11-25", capabilities=None):
        self.url, self.meta = urllib.parse.urlparse(url), {}
        self.headers = {
            "Content-Type": "application/json",
            "Accept": "application/json, text/event-stream",
            **({"Rootfence-Token": token} if token else {}),
        }
        if version == "2026-07-28":
            self.meta = {
                "io.modelcontextprotocol/protocolVersion": version,
                "io.modelcontextprotocol/clientCapabilities": capabilities or {},
            }
        else:
            self.ask(
                "initialize",
                protocolVersion=version,
                capabilities=capabilities or {},
                clientInfo={"name": "agent", "version": "1"},
            )
            self.headers["Mcp-Session-Id"] = self.got["Mcp-Session-Id"]
        self.headers["Mcp-Protocol-Version"] = version

    def post(self, message, headers=(), timeout=60):
        line = http.client.HTTPConnection(self.url.netloc, timeout=timeout)
        line.request(
            "POST", self.url.path, json.dumps({"jsonrpc": "2.0", **message}), {**self.headers, **dict(headers)}
        )
        return line.getresponse()

    def ask(self, method, key=None, on_question=None, timeout=60, **params):
        """Returns the response. on_question(request) gives the result for a request of the server's, or None to stay silent."""
        meta = {**self.meta, **({"rootfence/key": key} if key else {})}
        name = params.get("name") or params.get("taskId") or params.get("uri")
        routing = {"Mcp-Method": method, **({"Mcp-Name": name} if name else {})} if self.meta else {}
        with self.post(
            {"id": 1, "method": method, "params": {**params, **({"_meta": meta} if meta else {})}}, routing, timeout
        ) as answer:
            self.status, self.got = answer.status, answer.headers
            if "event-stream" not in answer.headers.get("Content-Type", ""):
                body = answer.read()
                return json.loads(body) if body.startswith(b"{") else {"status": answer.status, "text": body.decode()}
            for line in answer:
                message = json.loads(line[5:]) if line.startswith(b"data:") else {}
                if "id" in message and "method" not in message:
                    return message
                if "id" in message and on_question and (result := on_question(message)) is not None:
                    self.post({"id": message["id"], "result": result}).close()

    def call(self, name, key=None, arguments=None, **more):
        return self.ask("tools/call", key, name=name, arguments=arguments or {}, **more)
