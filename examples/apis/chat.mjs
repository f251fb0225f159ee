// An agent on OpenAI's own client. Usage: node chat.mjs PROXY_URL TOKEN
import OpenAI from "openai";

const [baseURL, apiKey] = process.argv.slice(2);
const client = new OpenAI({ baseURL, apiKey, organization: "org-acme", project: "proj-support" });
try {
  const messages = [{ role: "user", content: "Count slowly." }];
  for await (const chunk of await client.chat.completions.create({ model: "slow", messages, stream: true })) {
    console.log(chunk.choices[0].delta.content);
  }
} catch (error) {
  console.log(error.message);
  process.exitCode = 1;
}
