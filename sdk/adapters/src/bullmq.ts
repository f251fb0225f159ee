// The adapter for BullMQ. A job's carrier is spawned when the job is added, so a certificate lists queued jobs too.
import { DelayedError, type Processor, type Queue, UnrecoverableError } from "bullmq";
import { current, RootfenceError, type Runs } from "rootfence";

const suspendedDelayMs = 2000;

type NewJob = Parameters<Queue["addBulk"]>[0][number];

/** Makes `add` and `addBulk` give each job a carrier under the current work. It changes and returns the queue. */
export function fencedQueue<Q extends Pick<Queue, "qualifiedName" | "add" | "addBulk">>(queue: Q): Q {
  const [add, addBulk] = [queue.add.bind(queue), queue.addBulk.bind(queue)];
  queue.add = async (name, data, opts) =>
    add(name, (await withCarrier(queue.qualifiedName, { name, data, opts })).data, opts);
  queue.addBulk = async (jobs) => {
    const carried = [];
    for (const job of jobs) carried.push(await withCarrier(queue.qualifiedName, job));
    return addBulk(carried);
  };
  return queue;
}

/** Runs each job under its carrier. A revoked job fails for good, and a suspended one is delayed at no attempt's cost. */
export function fencedProcessor<Data, Result, Name extends string>(
  runs: Runs,
  process: Processor<Data, Result, Name>,
): Processor<Data, Result, Name> {
  return async (job, lock, signal) => {
    // The processor may send its data on, so the token is taken out.
    const { rootfence, ...data } = (job.data ?? {}) as { rootfence?: string };
    const updateData = job.updateData.bind(job);
    job.data = data as Data;
    job.updateData = async (next) => {
      await updateData({ ...next, rootfence });
      job.data = next;
    };
    try {
      return await runs.runJob(rootfence, () => process(job, lock, signal));
    } catch (error) {
      if (!(error instanceof RootfenceError)) throw error;
      if (error.reason === "REVOKED") throw new UnrecoverableError(error.message);
      if (error.reason !== "SUSPENDED") throw error;
      await job.moveToDelayed(Date.now() + suspendedDelayMs, lock);
      throw new DelayedError();
    }
  };
}

async function withCarrier(queue: string, job: NewJob): Promise<NewJob> {
  const data = job.data ?? {};
  if (Object.prototype.toString.call(data) !== "[object Object]" || "toJSON" in data || "rootfence" in data) {
    throw new RootfenceError("INVALID", "a job's data must be a plain object, without the field rootfence");
  }
  // A job's id is unique only in its queue.
  const id = job.opts?.jobId ? JSON.stringify([queue, job.opts.jobId]) : undefined;
  return { ...job, data: { ...data, rootfence: await current().job(job.name, id) } };
}
