// The job "buy" orders tea twice and adds "wrap", which orders paper and adds "post", which orders a stamp.
import { Queue, Worker } from "bullmq";
import { fencedProcessor, fencedQueue } from "rootfence/bullmq";
import { env, inRun, main, order, report, runs, variant } from "./rig.js";

const connection = { path: env.REDIS };
const queue = fencedQueue(new Queue<{ item: string; fails?: boolean }>("shop", { connection }));

if (variant === "send") {
  const attempts = env.MODE === "no retries" ? 1 : 5;
  const jobId = `buy-${env.TEST.split("/").at(-1)}`;
  await main(() =>
    inRun(() =>
      queue.add("buy", { item: "tea", fails: env.MODE === "fails once" }, { attempts, jobId }).then(() => "sent"),
    ),
  );
  await queue.close();
} else {
  const process = fencedProcessor<{ item: string; fails?: boolean }, void, string>(runs, async (job) => {
    if ("rootfence" in job.data) throw new Error("the processor sees the token");
    await report(`began ${job.name}`);
    await order(job.data.item);
    // A finished job is removed, so that the retry of its sender queues it again.
    const opts = { jobId: `after-${job.id}`, removeOnComplete: true };
    if (job.name === "wrap") await queue.addBulk([{ name: "post", data: { item: "stamp" }, opts }]);
    if (job.name !== "buy") return;
    await order(`${job.data.item}/2`);
    await queue.add("wrap", { item: "paper" }, opts);
    if (job.data.fails) {
      await job.updateData({ item: job.data.item });
      throw new Error("a passing fault");
    }
  });
  const options = { connection, lockDuration: 5000, stalledInterval: 1000, maxStalledCount: 100 };
  new Worker("shop", process, env.MODE === "killed" ? options : { connection })
    .on("failed", (job, error) => job?.finishedOn && void report(`failed ${error.message.split(":")[0]}`))
    .on("error", console.log);
}
