// A node of release 0.5.0 lists no adapter, so there the void scope has to tell.
const adaptersScopes = [
  /^postgres\/-?\d+\/[0-9A-F]{8}\/\d+(\/[A-Z2-7]+)?$/,
  /^(no key|job only|mcp\/(call|check|helpers))?(~moved)?(@[0-9a-f]{16})?$/,
];

/** Tells a service's own permits from those of pgguard, the proxy and the gateway, which only they can stop. */
export function isOwn({ adapter, voidScope = "" }: { adapter?: string; voidScope?: string }): boolean {
  if (adapter) return adapter === "own";
  const [shown = ""] = voidScope.split(" private:");
  return voidScope === "" || !adaptersScopes.some((pattern) => pattern.test(shown));
}
