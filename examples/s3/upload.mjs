// An agent on AWS's own S3 client. It uploads in parts of 5 MiB. Usage: node upload.mjs PROXY_URL TOKEN BUCKET PARTS
import { Readable } from "node:stream";
import { GetObjectCommand, PutObjectCommand, S3Client } from "@aws-sdk/client-s3";
import { Upload } from "@aws-sdk/lib-storage";

const [endpoint, sessionToken, Bucket, parts] = process.argv.slice(2);
const credentials = { accessKeyId: "dummy", secretAccessKey: "dummy", sessionToken };
const client = new S3Client({ endpoint, credentials, region: "us-east-1", forcePathStyle: true });

const note = { Bucket, Key: "rootfence-demo/a note.txt" };
await client.send(new PutObjectCommand({ ...note, Body: Readable.from(["hello"]), ContentLength: 5 }));
console.log(await (await client.send(new GetObjectCommand(note))).Body.transformToString());

const Body = Readable.from(Array(Number(parts)).fill(Buffer.alloc(5 << 20)));
const upload = new Upload({ client, params: { Bucket, Key: `rootfence-demo/${parts}-parts`, Body } });
upload.on("httpUploadProgress", ({ part }) => console.log("part", part));
await upload.done().then(
  () => console.log("uploaded"),
  (error) => console.log("stopped:", error.name, error.message),
);
