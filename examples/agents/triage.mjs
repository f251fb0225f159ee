import { Agent, run, tool } from "@openai/agents";
import { Client, current, Runs } from "rootfence";
import { fenced } from "rootfence/openai-agents";
import { model, parameters } from "./model.mjs";

const execute = async ({ mail, text }) => (await current().commit("tickets", text, { key: `mail-${mail}` })).outcome;
const file = tool({ name: "file", description: "Files a ticket", parameters, execute });
const agent = fenced(new Agent({ name: "triage", model, tools: [file] }));
const runs = new Runs(new Client(process.env.ROOTFENCE_URL));
const inbox = { token: process.env.ROOTFENCE_TOKEN, name: "inbox", services: ["tickets"] };
await runs.run(inbox, () => run(agent, "Triage the inbox.", { maxTurns: null }));
