# mark: fixed
"""Two runs of two roots share a LangChain model with maxConcurrency, whose requests go through current().

The run of root b waits for its turn behind that of root a, and one of the roots is revoked meanwhile.
The control has no maxConcurrency, and each request waits in the same place for the revoke.
"""

from rig import main

DRIVER = """
import { BaseChatModel } from "@langchain/core/language_models/chat_models";
import { AIMessage } from "@langchain/core/messages";
import { createAgent } from "langchain";
import { current, fresh } from "rootfence";
import { fenced } from "rootfence/langgraph";
import { control, env, main, report, runs } from "./shared.mjs";

const [first, second, revoked] = [0, 1, 2].map(() => Promise.withResolvers());
const fetchModel = (url, init) => current().fetch("orders", url, { ...init, key: fresh });

class Model extends BaseChatModel {
  _llmType() {
    return "scripted";
  }
  bindTools() {
    return this;
  }
  async _generate([{ text: body }]) {
    // LangChain's providers send each request through this.caller, which keeps to maxConcurrency.
    const answer = this.caller.call(async () => {
      if (body === "prompt of b") await revoked.promise;
      const text = await (await fetchModel("/chat", { method: "POST", body })).text();
      first.resolve();
      await revoked.promise;
      return text;
    });
    if (body === "prompt of b") second.resolve();
    const text = await answer;
    return { generations: [{ text, message: new AIMessage(text) }] };
  }
}

const model = new Model({ maxRetries: 0, ...(!control && { maxConcurrency: 1 }) });
const agent = createAgent({ model, tools: [], middleware: fenced("writer") });
const start = (root) =>
  runs
    .run({ token: env[root], name: "run", services: ["orders"] }, () => agent.invoke({ messages: `prompt of ${root}` }))
    .then(() => "answered", (error) => (String(error).includes("REVOKED") ? "REVOKED" : String(error)));

await main(async () => {
  const a = start("a");
  await Promise.race([first.promise, a]);
  const b = start("b");
  await Promise.race([second.promise, b]);
  revoked.resolve(await report("revoke"));
  await a;
  return b;
});
"""


def play(rig):
    saw, wrong = [], False
    for victim, want in (("b", "REVOKED"), ("a", "answered")):

        def revoke():
            assert "acknowledged" in rig.cli(
                "revoke", f"{victim}-{victim}", "--reason", "a test", "--yes", "--out", victim
            )

        rig.reset()
        rig.on["revoke"] = revoke
        result = rig.javascript(DRIVER, a=rig.root(f"a-{victim}"), b=rig.root(f"b-{victim}")).result()
        wrong |= result != want and "INVALID" not in result
        saw.append(
            f"after the revoke of {victim} was acknowledged, the run of b was {result}, and the API has {rig.orders}"
        )
    return wrong, "; ".join(saw)


main(play)
