// An agent on Meilisearch's own client. It does not wait for its job. Usage: node index.mjs PROXY_URL TOKEN
import { Meilisearch } from "meilisearch";

const [host, apiKey] = process.argv.slice(2);
const notes = Array.from({ length: 50_000 }, (_, id) => ({ id, text: `note ${id} about order ${id * 7}` }));
const client = new Meilisearch({ host, apiKey });
const task = await client.index("notes").addDocuments(notes);
console.log(task.status);

// With a key of its own, it could write after its revoke.
console.log(await client.getKeys().catch((error) => `no keys: ${error.cause.code}`));
