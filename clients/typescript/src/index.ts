export { Client, type Settings } from "./client.js";
export type { Balance, Code, Hold, HoldState, LocalBalance, PartialBalance, Problem, Result, Yes } from "./results.js";
export { tokenFile, type TokenSource } from "./tokens.js";
