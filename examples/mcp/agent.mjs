// Calls one tool through the gateway: TOKEN=… node agent.mjs URL TOOL ARGUMENTS [KEY]
import { connect } from "./connect.mjs";

const [url, name, json, key] = process.argv.slice(2);
const client = await connect(url, { "Rootfence-Token": process.env.TOKEN ?? "" });
const result = await client.callTool({ name, arguments: JSON.parse(json), _meta: { "rootfence/key": key } });
await client.close();

const meta = result._meta ?? {};
const status = meta["rootfence/reason"] ? "no result" : meta["rootfence/replayed"] ? "replayed" : "done";
console.log(`${status}: ${JSON.stringify(result.content.find((part) => part.type === "text")?.text)}`);
