// What a write's key depends on: the content of its request, and whether its whole answer has come.
import { createHash } from "node:crypto";

/** Returns the same for equal bodies. A form gets a new boundary each time that it is sent, so that is left out. */
export function contentOf(body: Uint8Array | string, contentType: string | null = null): string {
  const boundary = /^multipart\/.*boundary="?([^";]+)/i.exec(contentType ?? "")?.[1];
  const hash = createHash("sha256");
  let rest = typeof body === "string" ? Buffer.from(body) : Buffer.from(body.buffer, body.byteOffset, body.byteLength);
  while (boundary && rest.includes(boundary)) {
    const at = rest.indexOf(boundary);
    hash.update(rest.subarray(0, at));
    rest = rest.subarray(at + boundary.length);
  }
  return hash.update(rest).digest("hex");
}

/** Returns the same answer, and calls `broken` before its reader learns that the body cannot be read to its end. */
export function watched(response: Response, broken: () => void): Response {
  if (!response.body) return response;
  let reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
  // The body stays unlocked until it is read, so that fetch still frees the connection of an answer that is dropped.
  const body = new ReadableStream(
    {
      type: "bytes",
      async pull(controller) {
        reader ??= response.body?.getReader();
        const chunk = await reader?.read().catch((error) => {
          broken();
          throw error;
        });
        if (chunk?.value) return controller.enqueue(new Uint8Array(chunk.value));
        controller.close();
        controller.byobRequest?.respond(0);
      },
      cancel: (reason) => (reader ?? response.body)?.cancel(reason),
    },
    { highWaterMark: 0 },
  );
  const { url, redirected, type } = response;
  return Object.defineProperties(new Response(body, response), {
    url: { value: url },
    redirected: { value: redirected },
    type: { value: type },
  });
}
