// An agent on Meilisearch's own client. It does not wait for its job. Usage: node index.mjs PROXY_URL TOKEN
import { Meilisearch } from "meilisearch";

const [host, apiKey] = process.argv.slice(2);
const notes = Array.from({ length: 50_000 }, (_, id) => ({ id, text: `note ${id} about order ${id * 7}` }));
const task = await new Meilisearch({ host, apiKey }).index("notes").addDocuments(notes);
console.log(task.status);
