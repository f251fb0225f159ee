# mark: fixed
"""Two runs of two roots each have a LangChain callback handler that writes an audit record through current().

Root b is revoked before its handler writes, while the write of a's handler is still at the API.
In the control the handlers are awaited, and do not run in the background.
"""

from threading import Event

from rig import main

DRIVER = """
import { BaseCallbackHandler } from "@langchain/core/callbacks/base";
import { awaitAllCallbacks } from "@langchain/core/callbacks/promises";
import { createAgent } from "langchain";
import { fenced } from "rootfence/langgraph";
import { control, env, langchainModel, main, order, report, runs } from "./shared.mjs";

const model = await langchainModel(async (_, [{ text }]) => (await report(`model of ${text}`), []));
const agent = createAgent({ model, tools: [], middleware: fenced("writer") });
const writing = Promise.withResolvers();

function start(root) {
  const audit = BaseCallbackHandler.fromMethods({ handleLLMEnd: () => (writing.resolve(), order(`audit of ${root}`)) });
  if (control) audit.awaitHandlers = true;
  const body = () => agent.invoke({ messages: root }, { callbacks: [audit] }).then(() => report(`${root} answered`)).then(awaitAllCallbacks);
  return runs.run({ token: env[root], name: "run", services: ["orders"] }, body).then(() => "done", (error) => error.reason);
}

await main(async () => (await Promise.all([start("a"), writing.promise.then(() => start("b"))]))[1]);
"""


def play(rig):
    def revoke():
        assert "acknowledged" in rig.cli("revoke", "b", "--reason", "a test", "--yes", "--out", "b")

    answered = Event()
    rig.on = {"model of b": revoke, "b answered": answered.set}
    rig.after_order = lambda *_: answered.wait(10) and False
    result = rig.javascript(DRIVER, a=rig.root("a"), b=rig.root("b")).result()
    return (
        "audit of b" in rig.orders,
        f"after the revoke of b was acknowledged, its run got {result}, and the API has {rig.orders}",
    )


main(play)
