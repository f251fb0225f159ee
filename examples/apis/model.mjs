// A stand-in for a model's API. It prints its URL, and streams one word a second for 75 s.
import { createServer } from "node:http";
import { setTimeout } from "node:timers/promises";

const words = 75;

const server = createServer(async (request, response) => {
  if (request.headers.authorization !== `Bearer ${process.env.API_KEY}`) {
    response.writeHead(401).end();
    return;
  }
  response.writeHead(200, { "Content-Type": "text/event-stream" });
  for (let word = 1; word <= words; word++) {
    const choice = { index: 0, delta: { content: `word ${word}` }, finish_reason: word === words ? "stop" : null };
    response.write(`data: ${JSON.stringify({ object: "chat.completion.chunk", choices: [choice] })}\n\n`);
    await setTimeout(1000);
  }
  response.end("data: [DONE]\n\n");
});
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}/v1`));
